package serve

import (
	"net/http"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// NameSigningID puts the node's signing id on each of a service's answers, once the node knows it.
func NameSigningID(service http.Handler, signingID func() (id frame.ChainID, known bool)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if id, known := signingID(); known {
			w.Header().Set(call.SigningHeader, id.String())
		}
		service.ServeHTTP(w, r)
	})
}

package reads

import (
	"net/http"

	"github.com/klauspost/compress/gzhttp"

	"github.com/tidewell/quayside/api/apiconnect"
)

// compressingCatalog compresses GetChain's answer for browsers, which show nothing until they have it.
// It is the one long answer that is mostly text. Only browsers send an Origin, and gRPC has no such encoding.
func compressingCatalog(next http.Handler) http.Handler {
	compressing := gzhttp.GzipHandler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == apiconnect.VerifierServiceGetChainProcedure && r.Header.Get("Origin") != "" {
			compressing.ServeHTTP(w, r)
			return
		}
		next.ServeHTTP(w, r)
	})
}

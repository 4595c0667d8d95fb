package serve

import (
	"net/http"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// NameSigningID puts the node's signing id on each of a service's answers, once the node knows it.
// A call can wait for a node that is starting, so it looks again when the answer begins.
func NameSigningID(service http.Handler, signingID func() (id frame.ChainID, known bool)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		named := &namedAnswer{ResponseWriter: w, signingID: signingID}
		named.id, named.known = signingID()
		service.ServeHTTP(named, r)
		named.begin()
	})
}

type namedAnswer struct {
	http.ResponseWriter
	signingID    func() (frame.ChainID, bool)
	id           frame.ChainID
	known, begun bool
}

func (a *namedAnswer) begin() {
	if a.begun {
		return
	}
	a.begun = true
	if id, known := a.signingID(); known {
		a.id, a.known = id, true
	}
	if a.known {
		a.Header().Set(call.SigningHeader, a.id.String())
	}
}

func (a *namedAnswer) WriteHeader(status int) {
	a.begin()
	a.ResponseWriter.WriteHeader(status)
}

func (a *namedAnswer) Write(p []byte) (int, error) {
	a.begin()
	return a.ResponseWriter.Write(p)
}

func (a *namedAnswer) Flush() {
	a.begin()
	_ = http.NewResponseController(a.ResponseWriter).Flush() // the next write fails too
}

func (a *namedAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

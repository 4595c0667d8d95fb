package serve

import (
	"net/http"
	"sync"
)

// handlers are the calls in progress. Closing an [http.Server] cuts their connections, but does not wait for them.
type handlers struct {
	mu sync.RWMutex // each call holds it for reading
}

func (h *handlers) track(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !h.mu.TryRLock() {
			panic(http.ErrAbortHandler) // its connection is closed already
		}
		defer h.mu.RUnlock()
		next.ServeHTTP(w, r)
	})
}

// await returns once every call has, and lets no more begin.
func (h *handlers) await() { h.mu.Lock() }

package serve

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/sys/clock"
)

// [http.Server.Shutdown] closes an HTTP/1 connection at once if it is between calls, and drops a request that it has
// just read. A client cannot tell that from a call that was taken. So a server first tells those who call to hang up.

const lingerPoll = 5 * time.Millisecond

// lastCall ends a connection with the answer to any call that begins once the server is stopping.
func lastCall(stopping context.Context, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if stopping.Err() != nil {
			w.Header().Set("Connection", "close") // HTTP/2 sends GOAWAY for it
		}
		next.ServeHTTP(w, r)
	})
}

// connections counts those that are open.
type connections struct{ open atomic.Int64 }

func (c *connections) count(_ net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		c.open.Add(1)
	case http.StateClosed, http.StateHijacked:
		c.open.Add(-1)
	case http.StateActive, http.StateIdle:
	}
}

// await returns once none is open, or after patience.
func (c *connections) await(ctx context.Context, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for c.open.Load() > 0 && ctx.Err() == nil {
		clock.Sleep(ctx, lingerPoll)
	}
}

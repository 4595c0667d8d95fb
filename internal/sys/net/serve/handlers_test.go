package serve_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/net/serve"
)

func TestNoHandlerOutlivesRun(t *testing.T) {
	address, err := serve.FreeAddress()
	require.NoError(t, err)
	n := &node{Server: serve.New(chain, func() error { return nil }), t: t, address: address}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var finished atomic.Bool
	n.Mux.HandleFunc("/write", func(_ http.ResponseWriter, r *http.Request) {
		stop()
		<-r.Context().Done()
		time.Sleep(200 * time.Millisecond) // a write to the disk, which heeds no context
		finished.Store(true)
	})
	go func() {
		for ctx.Err() == nil {
			n.get(t.Context(), "/write", "")
			time.Sleep(poll)
		}
	}()
	require.NoError(t, n.Run(ctx, serve.Config{Listen: address}))
	require.True(t, finished.Load(), "Run returned while a handler ran")
}

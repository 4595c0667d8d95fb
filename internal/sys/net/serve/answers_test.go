package serve_test

import (
	"context"
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

type deepBooks struct {
	apiconnect.UnimplementedVerifierServiceHandler
}

func (deepBooks) GetBook(_ context.Context, r *api.GetBookRequest) (*api.GetBookResponse, error) {
	return &api.GetBookResponse{Bids: slices.Repeat([]*api.Level{{Price: 1 << 20, Lots: 1 << 20}}, int(r.Depth))}, nil
}

func TestLargeAnswersAreChargedWhileTheyWaitToBeEncoded(t *testing.T) { // LV102
	turns := budget.NewTurns(1)
	held, release := make(chan struct{}), make(chan struct{})
	n := start(t, func(s *serve.Server) {
		s.Service(apiconnect.NewVerifierServiceHandler(deepBooks{}, serve.HandlerOptions(1<<10), connect.WithInterceptors(turns.Answers())))
		s.Mux.HandleFunc("/hold", func(_ http.ResponseWriter, r *http.Request) {
			done, _ := turns.Take(r.Context())
			defer done()
			close(held)
			select {
			case <-release:
			case <-r.Context().Done():
			}
		})
	})
	go n.get(t.Context(), "/hold", "")
	<-held
	client := call.NewClient()
	defer client.CloseIdleConnections()
	ask := func(depth uint32) error {
		_, err := apiconnect.NewVerifierServiceClient(client, call.URL(n.address)).GetBook(t.Context(), &api.GetBookRequest{Depth: depth})
		return err
	}
	answers := make(chan error, 2)
	for range cap(answers) {
		go func() { answers <- ask(80_000) }()
	}
	require.Eventually(t, func() bool { return n.metric("bytes", "stranger") > 12<<20 }, patience, poll)
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(ask(80_000)), "a third would fill over half of the pool")
	require.NoError(t, ask(50), "a small one waits for no turn")
	close(release)
	require.NoError(t, <-answers)
	require.NoError(t, <-answers)
	require.Eventually(t, func() bool { return n.metric("bytes", "stranger") < 1<<20 }, patience, poll)
}

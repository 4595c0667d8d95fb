package serve_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// oneCall is more than a call of small messages is charged.
const oneCall = 48 << 10

type echo struct {
	apiconnect.UnimplementedSequencerServiceHandler
}

func (echo) SubmitStream(_ context.Context, stream *connect.BidiStream[api.SubmitRequest, api.SubmitResponse]) error {
	for {
		if _, err := stream.Receive(); err != nil {
			return err
		} else if err := stream.Send(new(api.SubmitResponse)); err != nil {
			return err
		}
	}
}

func (n *node) chargesAtMost(bytes int) {
	n.t.Log("charged:", n.metric("bytes", "stranger"))
	require.Eventually(n.t, func() bool { return n.metric("bytes", "stranger") <= float64(bytes) }, patience/6, poll)
}

func TestALongStreamIsNotChargedForWhatItOnceSent(t *testing.T) {
	for count := 1; count <= 2; count++ {
		t.Run(fmt.Sprint(count, " on a connection"), func(t *testing.T) {
			n := start(t, func(s *serve.Server) {
				s.Service(apiconnect.NewSequencerServiceHandler(echo{}, serve.HandlerOptions(1<<20)))
			})
			client := call.NewClient()
			defer client.CloseIdleConnections()
			for range count {
				stream, err := apiconnect.NewSequencerServiceClient(client, call.URL(n.address)).SubmitStream(t.Context())
				require.NoError(t, err)
				defer func() { _ = stream.CloseRequest() }()
				for range 4000 {
					require.NoError(t, stream.Send(&api.SubmitRequest{Transactions: [][]byte{make([]byte, 100)}}))
					_, err := stream.Receive()
					require.NoError(t, err)
				}
			}
			n.chargesAtMost(count * oneCall)
		})
	}
}

func TestALongAnswerIsNotChargedForItsAcknowledgements(t *testing.T) {
	const pieces, size = 4000, 8 << 10
	taken := make(chan struct{}, 1)
	n := start(t, func(s *serve.Server) {
		s.Mux.HandleFunc("/feed", func(w http.ResponseWriter, r *http.Request) {
			for r.Context().Err() == nil {
				_, _ = w.Write(make([]byte, size))
				_ = http.NewResponseController(w).Flush()
				select {
				case <-taken:
				case <-r.Context().Done():
				}
			}
		})
	})
	client := call.NewClient()
	defer client.CloseIdleConnections()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, call.URL(n.address)+"/feed", nil)
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	for range pieces {
		_, err := io.ReadFull(response.Body, make([]byte, size))
		require.NoError(t, err)
		taken <- struct{}{}
	}
	n.chargesAtMost(oneCall)
}

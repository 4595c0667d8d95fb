package jobs

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/pass"
)

func TestACommandShowsTheSequencersItsKeysPass(t *testing.T) {
	t.Parallel()
	w, shown := smallChain(t, exchange.Edition), make(chan string, 100)
	const procedure = apiconnect.SequencerServiceSubmitProcedure
	sequencer := apiconnect.NewSequencerServiceClient(call.NewClient(), call.URL(w.cluster.Sequencers[0]))
	proxy := w.lagging(t, func(n *client.Network) *[]string { return &n.Sequencers }, map[string]http.Handler{
		procedure: connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
			incoming, _ := connect.CallInfoForHandlerContext(ctx)
			shown <- incoming.RequestHeader().Get(pass.Header)
			return sequencer.Submit(w.ctx, r)
		}),
	})
	w.run(t, 0, "transfer --key 3.key --to 20 1 USD"+proxy)
	key, valid := pass.Check(<-shown, w.Genesis().ID(), pass.Sequencers)
	require.True(t, valid)
	require.EqualValues(t, client.AddressOf(keyOf(house)), key)
}

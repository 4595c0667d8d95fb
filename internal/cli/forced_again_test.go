package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
)

func TestAForcedCancelIsSentAgainIfAnOrderWaitsBehindTheFirst(t *testing.T) {
	cancel, order := []client.Op{client.CancelAll(client.AllMarkets)}, []client.Op{{Kind: frame.PlaceOrder, Price: 1, Lots: 1}}
	require.Equal(t, -1, standIn([]client.Waiting{{Ops: cancel}, {Ops: order}}, cancel))
	require.Equal(t, 2, standIn([]client.Waiting{{Ops: cancel}, {Ops: order}, {Ops: cancel}}, cancel))
	require.Equal(t, 0, standIn([]client.Waiting{{Ops: order}, {Ops: cancel}}, order), "it could trade twice")
}

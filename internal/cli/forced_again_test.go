package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
)

func TestAForcedCancelIsSentAgainIfAnOrderWaitsBehindTheFirst(t *testing.T) {
	all := []client.Op{client.CancelAll(client.AllMarkets)}
	require.Equal(t, -1, standIn([]client.Waiting{{Ops: all}}, all), "another key's order may wait behind it")
	cancel, order := []client.Op{client.Cancel(0, 1)}, []client.Op{{Kind: frame.PlaceOrder, Price: 1, Lots: 1}}
	require.Equal(t, -1, standIn([]client.Waiting{{Ops: cancel}, {Ops: order}}, cancel))
	require.Equal(t, 2, standIn([]client.Waiting{{Ops: cancel}, {Ops: order}, {Ops: cancel}}, cancel))
	require.Equal(t, 0, standIn([]client.Waiting{{Ops: order}, {Ops: cancel}}, order), "it could trade twice")
}

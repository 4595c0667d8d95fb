package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
)

func TestWhatPaysNothingIsForcedAgainIfAnotherWaitsBehindIt(t *testing.T) {
	revoke, order := []client.Op{{Kind: frame.RevokeKey}}, []client.Op{{Kind: frame.PlaceOrder, Price: 1, Lots: 1}}
	require.Equal(t, -1, madeUp{}.standIn([]client.Waiting{{Ops: revoke}, {Ops: order}}, revoke))
	require.Equal(t, 2, madeUp{}.standIn([]client.Waiting{{Ops: revoke}, {Ops: order}, {Ops: revoke}}, revoke))
	require.Equal(t, 0, madeUp{}.standIn([]client.Waiting{{Ops: order}, {Ops: revoke}}, order), "it could trade twice")
}

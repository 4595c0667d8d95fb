package validator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/net/budget"
)

func TestAPassGoesFirstWithAFewTransactionsInEachBlock(t *testing.T) {
	own, shown := budget.Pass{Key: [32]byte{1}, Host: "own"}, budget.Pass{Key: [32]byte{1}, Host: "faulty"}
	var a allowances
	for height := range uint64(2) {
		require.False(t, a.spend(height, shown, maxSubmitTxs))
		require.True(t, a.spend(height, shown, spareTxs))
		require.False(t, a.spend(height, shown, 1))
		require.True(t, a.spend(height, own, spareTxs))
		require.False(t, a.spend(height, own, 1))
		require.True(t, a.spend(height, own, 0), "moves are not counted")
	}
}

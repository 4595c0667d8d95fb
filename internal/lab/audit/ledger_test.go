package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
)

func TestABundleOfMovesTakesOneSlot(t *testing.T) {
	limits := genesis.DefaultLimits()
	moves := &ledger.Effects{Txs: slices.Repeat([]*ledger.Tx{{}}, 2*limits.BlockTxs)}
	for slots, want := range map[int]Verdict{limits.BlockTxs: Held, limits.BlockTxs + 1: Broken} {
		j := &judge{Report: newReport()}
		j.checkBlock(Block{Effects: moves, Slots: slots, Limits: limits})
		require.Equal(t, want, j.Of(BlocksCapped).Verdict, "%d slots", slots)
	}
}

package game_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

// offered returns the batches that hal would back, on a ledger that is at tip.
func (g *table) offered(tip uint64) (batches []uint64) {
	roots := g.truth.(cast.Truth).Roots
	back, err := player.Backing(g.State, hal, bond, roots)
	require.NoError(g.t, err)
	if back = player.AtTip(g.State, back, roots, tip); back != nil {
		for _, e := range back.Entries {
			batches = append(batches, e.Batch)
		}
	}
	return batches
}

// backAs works in either game.
func (g *table) backAs(key game.Key, roots ...merkle.Hash) {
	back := g.chainOf(0, roots...)
	if g.Params().Ranked() {
		back.Until = 0
	}
	g.apply(key, back)
}

func TestAPlayerStakesNothingOnALostParent(t *testing.T) {
	for name, p := range map[string]game.Params{"ranked": small, "open": smallOpen} {
		t.Run(name, func(t *testing.T) {
			// Two liars hold batch 1 undecided after its window.
			g := newTable(t, p, 2)
			g.backAs(lia, falseA)
			g.endThrough(5)
			require.Equal(t, []uint64{1, 2}, g.offered(g.Height()))
			require.NotContains(t, g.offered(40), uint64(2), "by that tip the window may have closed")
			g.endThrough(30)
			g.backAs(mia, falseB)
			g.endThrough(32)
			require.Zero(t, g.Final().Batch)
			require.Empty(t, g.offered(g.Height()))

			// While another backs the true root, later batches must be defended.
			g = newTable(t, p, 2)
			g.backAs(lia, truth)
			g.endThrough(30)
			g.backAs(mia, falseB)
			g.endThrough(32)
			require.Zero(t, g.Final().Batch)
			require.Contains(t, g.offered(g.Height()), uint64(2))
		})
	}
}

// A chain that has parted can have a fork on the true parent, whose window closes long before the true chain's.
func TestALiarsForkDoesNotMakeAPlayerGiveUp(t *testing.T) {
	g := newTable(t, smallOpen, 4)
	g.backAs(lia, falseA, truth, falseB)
	g.endThrough(30)
	g.backAs(mia, truth)
	g.endThrough(32)
	require.Equal(t, []uint64{1, 2, 3, 4}, g.offered(g.Height()))
}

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

func (g *table) backAs(key game.Key, roots ...merkle.Hash) { g.apply(key, g.chainOf(0, roots...)) }

func TestAPlayerStakesNothingOnALostParent(t *testing.T) {
	// Two liars hold batch 1 undecided after its window.
	g := newTable(t, smallOpen, 2)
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
	g = newTable(t, smallOpen, 2)
	g.backAs(lia, truth)
	g.endThrough(30)
	g.backAs(mia, falseB)
	g.endThrough(32)
	require.Zero(t, g.Final().Batch)
	require.Contains(t, g.offered(g.Height()), uint64(2))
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

// Liars can give a closed batch up, and its window then restarts. A later window does not wait for that.
func TestAPlayerDefendsAWindowThatRunsBehindALostParent(t *testing.T) {
	p := smallOpen
	p.Clock = 2 * p.Window
	g := newTable(t, p, 3)
	late := g.lie(3, 1)
	lie, _ := late.Claim(1)
	g.backAs(lia, falseA)
	g.endThrough(30)
	g.backAs(mia, lie.Root)
	g.endThrough(32)
	require.Empty(t, g.offered(g.Height()), "the player comes too late for batch 1")
	g.backAs(cal, truth, falseB)
	g.end()

	for g.Final().Batch < 2 && g.Height() < 20*p.Window {
		back, err := player.Backing(g.State, hal, bond, g.truth.(cast.Truth).Roots)
		require.NoError(t, err)
		if back != nil {
			g.apply(hal, back)
		}
		for _, d := range player.Due(g.State, hal) {
			g.apply(hal, g.answer(d.ID, g.truth))
		}
		if len(eventsOf[game.Restarted](g)) == 0 { // the late liar outlasts the early one, and then gives up too
			for _, d := range player.Due(g.State, mia) {
				g.apply(mia, g.answer(d.ID, late))
			}
		}
		g.end()
	}
	require.NotEmpty(t, eventsOf[game.Restarted](g))
	decided := eventsOf[game.Finalized](g)
	require.Equal(t, g.toy.Root(1), decided[0].Root)
	require.Equal(t, g.toy.Root(2), decided[1].Root, "the player was up for the whole window of batch 2")
}

func TestAPlayerStakesOnALostParentOnlyAsFarAsWindowsRun(t *testing.T) {
	g := newTable(t, smallOpen, 3)
	g.backAs(lia, falseA)
	g.endThrough(30)
	g.backAs(mia, falseB)
	g.endThrough(32)
	g.backAs(cal, truth, falseB)
	g.end()
	require.Contains(t, g.offered(g.Height()), uint64(2))
	require.NotContains(t, g.offered(g.Height()), uint64(3))
}

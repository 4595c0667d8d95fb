package game_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// These are about the ranked game, where the player's one stake is all that it has.

// claim backs one root on its true parent, with a stake of so many bonds.
func (g *table) claim(key game.Key, tag uint32, bonds, batch uint64, root merkle.Hash) {
	g.t.Helper()
	g.apply(key, &game.Back{Tag: tag, Amount: bonds * g.Params().MinBond, Entries: []game.Entry{{Batch: batch, Parent: g.toy.Root(batch - 1), Root: root}}})
}

// defendThrough has hal play the honest strategy until a block has ended, with a stake of so many bonds if it needs one.
func (g *table) defendThrough(height, bonds uint64) {
	for g.Height() < height && g.Final().Root == g.toy.Root(g.Final().Batch) {
		back, err := player.Backing(g.State, hal, bonds*g.Params().MinBond, g.truth.(cast.Truth).Roots)
		require.NoError(g.t, err)
		if back != nil {
			g.apply(hal, back)
		}
		for _, d := range player.Due(g.State, hal) {
			g.apply(hal, g.answer(d.ID, g.truth))
		}
		g.end()
	}
}

// bait backs a false root with more stakes than are heard, each of which outranks one bond.
func (g *table) bait(batch uint64) {
	for tag := range uint32(g.Params().Heard) {
		g.claim(mia, 100+tag, 2, batch, falseB)
	}
}

func (g *table) lostBy(key game.Key) (amount uint64) {
	for _, e := range eventsOf[game.Forfeited](g) {
		if e.Stake.Owner == key {
			amount += e.Stake.Amount
		}
	}
	return amount
}

// lostToBaitAt returns what a player with an old stake forfeits, if it misses a batch that is decided in block 84.
func lostToBaitAt(t *testing.T, baitAt uint64) uint64 {
	g := newTable(t, small, 3)
	g.claim(hal, 0, 100, 1, g.toy.Root(1))
	g.wantFinal(1, 32)
	// The player is down while two liars take batch 2, whose window closes after block 62.
	g.claim(lia, 0, 3, 2, falseA)
	for g.Final().Batch == 1 {
		if g.Height()+1 == 62 {
			g.claim(lia, 1, 3, 2, falseB)
		}
		if g.Height()+1 == baitAt {
			g.bait(3)
		}
		if g.Height() < 62 {
			g.end()
		} else {
			g.defendThrough(g.Height()+1, 0)
		}
	}
	require.NotEqual(t, g.toy.Root(2), g.Final().Root)
	return g.lostBy(hal)
}

func TestAnOldStakeIsNotRiskedOnAWindowThatOutlastsALostParent(t *testing.T) {
	for baitAt := uint64(61); baitAt < 72; baitAt++ {
		require.Zero(t, lostToBaitAt(t, baitAt), "with the bait in block %d", baitAt)
	}
}

func TestAnOldStakeIsNotRiskedOnAWindowThatClosesSooner(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "DF10", Symptom: "it lost its stake"}, func(t *testing.T) {
		for baitAt := uint64(34); baitAt < 61; baitAt++ {
			require.Zero(t, lostToBaitAt(t, baitAt), "it lost its stake, with the bait in block %d", baitAt)
		}
	})
}

func TestAPlayerThatWaitedForALostParentDefendsWithItsRankIfItReopens(t *testing.T) {
	g := newTable(t, small, 3)
	g.claim(lia, 0, 5, 1, falseA)
	g.endThrough(30)
	// Two liars hold batch 1, and both lose on the clock in block 41.
	g.claim(lia, 1, 4, 1, falseB)
	g.claim(lia, 1, 4, 3, falseB)
	g.claim(lia, 2, 3, 3, falseA)
	g.endThrough(32)
	g.bait(2)
	g.defendThrough(200, 100)
	require.Equal(t, game.Final{Batch: 3, Root: g.toy.Root(3), Height: 72}, g.Final())
}

// holdBehindAnOpenBatch has a liar take batch 2 before the player starts, and bait batch 3. Batch 1 keeps
// both undecided until the bait's window has closed. Only then does the liar make a move, or give up.
func holdBehindAnOpenBatch(t *testing.T, bonds uint64, givesUp bool) *table {
	g := newTable(t, small, 4)
	story := g.lie(3, 1)
	last, _ := story.Claim(4)
	g.claim(lia, 0, 4, 2, falseA)
	g.endThrough(32)
	g.bait(3)
	g.defendThrough(52, bonds)
	g.apply(lia, &game.Back{Amount: 4 * small.MinBond, Entries: []game.Entry{{Batch: 4, Root: last.Root}}})
	g.apply(lia, &game.Back{Tag: 1, Amount: 3 * small.MinBond, Entries: []game.Entry{{Batch: 4, Root: falseB}}})
	g.defendThrough(62, bonds)
	if !givesUp {
		g.apply(lia, g.answer(player.Due(g.State, lia)[0].ID, story))
	}
	g.defendThrough(200, bonds)
	return g
}

func TestOnlyAWholeStakeDefendsAWindowThatClosesBeforeALostParentIsDecided(t *testing.T) {
	for bonds, wins := range map[uint64]bool{100: true, 1: false} {
		g := holdBehindAnOpenBatch(t, bonds, true)
		require.Equal(t, wins, eventsOf[game.Finalized](g)[2].Root == g.toy.Root(3), "with %d bonds", bonds)
	}
}

// No player can pass both this and the test above: the two games are the same until the window has closed.
func TestAStakeRisksOneBondOnALostParent(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "DF10", Symptom: "it lost more than a bond"}, func(t *testing.T) {
		require.LessOrEqual(t, holdBehindAnOpenBatch(t, 100, false).lostBy(hal), small.MinBond, "it lost more than a bond")
	})
}

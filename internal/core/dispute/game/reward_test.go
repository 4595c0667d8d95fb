package game_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

// beatenByMia has Mia, who is right about batch 1, beat Lia there. Hal backs nothing yet.
func beatenByMia(t *testing.T, miasChain func(*table) *game.Back) *table {
	g := newTable(t, small, 2)
	lie := g.lie(9, 0)
	g.apply(mia, miasChain(g))
	g.apply(lia, backing(0, lie, 1))
	g.end()
	g.fight(map[game.Key]cast.Story{mia: g.truth, lia: lie})
	g.wantBalance(mia, -bond)
	require.EqualValues(t, bond+bond/2, g.Held())
	return g
}

func TestAWinnerThatHasLiedAboutALaterBatchGetsNothing(t *testing.T) { // R9
	g := beatenByMia(t, func(g *table) *game.Back {
		back := backing(0, g.truth, 1, 2)
		back.Entries[1].Root[0]++
		return back
	})
	g.apply(hal, backing(0, g.truth, 1, 2))
	g.end()
	g.fight(map[game.Key]cast.Story{hal: g.truth})
	for g.Final().Batch < 2 {
		g.end()
	}
	g.wantBalance(mia, -bond)
	g.wantBalance(hal, 0) // its stake is still locked
	require.EqualValues(t, bond, g.Held())
}

func TestARewardWaitsForEveryBatchThatItsWinnerHadBacked(t *testing.T) { // R9
	g := beatenByMia(t, func(g *table) *game.Back { return backing(0, g.truth, 1) })
	g.apply(mia, backing(0, g.truth, 2)) // later backings do not hold it up
	for g.Final().Batch < 1 {
		g.wantBalance(mia, -bond)
		g.end()
	}
	g.wantBalance(mia, bond/2-bond)
}

func TestALossOnTimeRewardsItsWinnerAndNotTheOldestStake(t *testing.T) { // R9
	g := newTable(t, small, 1)
	g.apply(hal, backing(0, g.truth, 1))
	g.apply(mia, backing(0, g.truth, 1))
	g.apply(lia, backing(0, g.lie(9, 0), 1))
	g.end()
	g.apply(mia, g.answer(2, g.truth))
	g.endThrough(4)
	g.apply(hal, g.answer(1, g.truth))
	g.fight(nil)
	g.wantFinal(1, 32)
	g.wantBalance(mia, bond/2-bond)
	g.wantBalance(hal, -bond)
}

func TestRewardsAreSavedAndARestoreBurnsThem(t *testing.T) {
	g := beatenByMia(t, func(g *table) *game.Back { return backing(0, g.truth, 1) })
	saved := g.Marshal()
	require.LessOrEqual(t, len(saved), g.MaxSize())
	loaded, err := game.Unmarshal(g.config, saved)
	require.NoError(t, err)
	require.Equal(t, []any{g.Hash(), g.Held()}, []any{loaded.Hash(), loaded.Held()})

	g.take(g.Void())
	require.Equal(t, []game.Voided{{Burned: bond / 2}}, eventsOf[game.Voided](g))
	require.Zero(t, g.Held())
	g.wantBalance(mia, 0)
}

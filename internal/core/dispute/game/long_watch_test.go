package game_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
)

// watchOneWindow reports whether the true root is final, if Hal keeps pace until its window closes and then leaves.
// Mia's two stakes duel first, so that Hal and Lia wait out a round. Lia then moves as late as she can.
func watchOneWindow(t *testing.T, p game.Params) bool {
	p.MinBond = bond
	g := newTable(t, p, 1)
	lie := g.lie(3, 0)
	g.apply(mia, backing(0, g.lie(3, 1), 1))
	g.apply(mia, backing(1, g.lie(3, 2), 1))
	g.end()
	g.apply(lia, backing(0, lie, 1))
	g.apply(hal, backing(0, g.truth, 1))
	for g.end(); g.Final().Batch == 0; g.end() {
		fork, _ := g.Fork(1, g.toy.Root(0))
		for _, key := range []game.Key{hal, lia, mia} {
			for _, d := range player.Due(g.State, key) {
				if _, running := g.Duel(d.ID); !running {
					continue
				}
				if key == hal && !fork.Closed {
					g.apply(hal, g.answer(d.ID, g.truth))
				} else if key != hal && d.Span > 1 && g.Height()+1 >= player.LandBy(p, d) {
					g.apply(key, g.answer(d.ID, (&brawl{table: g}).story(1, d.Mover().Root)))
				}
			}
		}
	}
	return g.Final().Root == g.toy.Root(1)
}

func TestALongWindowOutlastsItsEarlyLiars(t *testing.T) { // R3, GAME-4
	var lost int
	for _, window := range []uint64{700, 900, 1800, 2100, 3600, 5400, 6600, 15_120} {
		p := game.ForWindow(window, sevenValidators)
		if !watchOneWindow(t, p) {
			lost++
			require.GreaterOrEqual(t, p.EarlyLiarsLast(), window, "a false root is final, though the whole window was watched")
		}
	}
	require.NotZero(t, lost, "the attack wins nowhere, so it shows nothing")
	for window := uint64(6600); window < 365*43_200; window += window / 50 {
		require.Less(t, game.ForWindow(window, sevenValidators).EarlyLiarsLast(), window)
	}
}

func TestTheShortestLongWindowThatIsWatchedIsWon(t *testing.T) { // R3, GAME-4, GAME-5
	p := game.Params{Clock: 14, Long: game.Long{Period: 15, Batches: 1, Allowance: 20, Early: 25, Round: 48}}
	countBrawls(t, *brawls/2, func(t *testing.T, seed uint64) bool { return brawlUnder(t, seed, p.EarlyLiarsLast()+1, p.Long) })
}

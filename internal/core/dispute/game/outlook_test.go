package game_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// knowing returns the true roots through a batch.
func (g *table) knowing(last uint64) player.Roots {
	return func(n uint64) (merkle.Hash, bool) { return g.toy.Root(n), n <= last }
}

func (g *table) safeUntil(own *game.Key) uint64 {
	return g.Outlook(own, g.knowing(g.Sealed())).SafeUntil(g.knowing(g.Sealed()))
}

func TestALiarCanStillJoinAnOpenWindow(t *testing.T) { // GM101
	g := newTable(t, smallOpen, 1)
	g.apply(mia, g.chainOf(0, truth))
	g.endThrough(1 + smallOpen.Early())
	require.Equal(t, 2+smallOpen.Window, g.safeUntil(nil))
	g.end()
	require.Equal(t, g.Height()+smallOpen.Window, g.safeUntil(nil), "one who comes now needs a new window")

	unchecked := g.Outlook(nil, g.knowing(0))
	require.Equal(t, 2+smallOpen.Window, unchecked.SafeUntil(g.knowing(0)))
	require.Equal(t, g.safeUntil(nil), unchecked.SafeUntil(g.knowing(1)), "replay needs no new block to count")
}

func TestSafetyCountsDownWithTheDefendersClocks(t *testing.T) {
	g := newTable(t, smallOpen, 1)
	g.apply(lia, backing(0, g.lie(3, 0), 1))
	g.endThrough(23)
	g.apply(hal, g.chainOf(0, truth))
	g.endThrough(25)
	require.EqualValues(t, 32, g.safeUntil(nil), "a stranger can throw its duel")
	require.EqualValues(t, 35, g.safeUntil(&hal), "the liar's time is not its own")

	g.apply(lia, g.answer(1, g.lie(3, 0)))
	g.endThrough(28)
	require.EqualValues(t, 36, g.safeUntil(&hal), "it is to move, and does not")
	g.apply(mia, backing(0, g.lie(3, 0), 1))
	g.end()
	require.EqualValues(t, 36, g.safeUntil(&hal), "it falls with its older turn")
	g.apply(hal, g.answer(1, g.truth))
	g.end()
	require.EqualValues(t, 36, g.safeUntil(&hal), "it has moved, with 6 blocks left")
	g.apply(hal, g.chainOf(1, truth))
	g.end()
	require.EqualValues(t, 41, g.safeUntil(&hal), "a second stake has a whole clock")
}

func TestAShorterWindowCountsOnceTheOpenPeriodsCanBeFinal(t *testing.T) { // GM101
	g, next := newTable(t, smallOpen, 1), game.Params{Window: 5}
	until := func(from uint64) uint64 { return g.Outlook(nil, g.knowing(1)).Then(next, from).SafeUntil(g.knowing(1)) }
	require.EqualValues(t, 15, until(10))
	g.apply(mia, g.chainOf(0, truth))
	g.endThrough(20)
	require.EqualValues(t, 37, until(10))
	require.EqualValues(t, 50, until(100))
}

// foretell notes what a watcher and the verifier say of their safety, with any part of the chain replayed.
func (b *brawl) foretell() {
	for replayed := b.Final().Batch; replayed <= b.Sealed(); replayed++ {
		for _, own := range []*game.Key{nil, &hal} {
			outlook := b.Outlook(own, b.knowing(replayed))
			b.foretold = max(b.foretold, outlook.SafeUntil(b.knowing(replayed)), outlook.SafeUntil(b.knowing(b.Sealed())))
		}
	}
}

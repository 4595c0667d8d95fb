package game_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// fewSeats is a game whose window outlasts its early duels, and in which a few stakes are a crowd.
func fewSeats(seats int) game.Params {
	p := smallOpen
	p.Window, p.Clock, p.Tables.Stakes, p.Tables.Moves, p.Tables.Backings = 36, 14, 256, 256, 200
	p.Tables.Seats, p.Tables.Duels = seats, max(2, seats-1)
	return p
}

func TestAVerifierThatIsUpOnlyInWindowsBeatsMoreLiarsThanOneTableSeats(t *testing.T) { // R3, GAME-4
	visits := make([]visit, 300)
	for i := range visits {
		visits[i] = visit{batch: 1, after: 60, lie: uint64(i)}
	}
	w := newWatch(t, game.DefaultParams(), 1, visits...)
	w.edition3 = true
	t.Logf("decided in %d blocks", w.play())
	require.Equal(t, 1, w.restarts(1))
}

func TestAVerifierThatIsUpOnlyInWindowsBeatsMoreLateLiarsInARowThanOneTableSeats(t *testing.T) { // R3, GAME-4
	p := fewSeats(5)
	visits := make([]visit, 4*p.Tables.Seats)
	for i := range visits {
		visits[i] = visit{batch: 1, after: p.Window - 1, window: i, lie: uint64(i)}
	}
	w := newWatch(t, p, 1, visits...)
	w.edition3 = true
	w.play()
	require.Equal(t, len(visits), w.restarts(1))
}

func TestAVerifierThatIsUpOnlyInWindowsBeatsAnyCrowd(t *testing.T) { // R3, GAME-4
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 3))
			p := fewSeats(2 + r.IntN(7))
			batches, lies, visits := 1+r.IntN(3), 1+r.Uint64N(20), make([]visit, 1+r.IntN(60))
			for i := range visits {
				visits[i] = visit{batch: 1 + r.Uint64N(uint64(batches)), after: r.Uint64N(p.Window >> r.IntN(3)), window: r.IntN(2) * r.IntN(4), lie: r.Uint64N(lies)}
			}
			w := newWatch(t, p, batches, visits...)
			w.edition3, w.lag = true, r.Uint64N(p.Early()+1)
			w.play()
		})
	}
}

func TestBeforeEdition3AVerifierThatIsUpOnlyInWindowsBeatsACrowd(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "GM200", Symptom: "a false root of batch 1 is final"}, func(t *testing.T) {
		visits := make([]visit, 150)
		for i := range visits {
			visits[i] = visit{batch: 1, lie: uint64(i)}
		}
		newWatch(t, shortestLong(3), 1, visits...).play()
	})
}

// shortestLong is fewSeats under the shortest long window that outlasts its early liars, while all of them meet.
func shortestLong(seats int) game.Params {
	p := fewSeats(seats)
	p.Long = game.Long{Period: 15, Batches: 1, Allowance: 20, Early: 25, Round: 48}
	p.Window = p.EarlyLiarsLast() + 1
	return p
}

func TestAVerifierThatIsUpOnlyInALongWindowBeatsMoreLiarsThanOneTableSeats(t *testing.T) { // R15, GAME-4, GM200
	visits := make([]visit, 150)
	for i := range visits {
		visits[i] = visit{batch: 1, lie: uint64(i)}
	}
	w := newWatch(t, shortestLong(3), 1, visits...)
	w.edition3 = true
	w.play()
	require.Equal(t, 1, w.restarts(1))
}

func TestAVerifierThatIsUpOnlyInLongWindowsBeatsAnyCrowd(t *testing.T) { // R15, GAME-4
	retrials := countBrawls(t, *brawls/4, func(t *testing.T, seed uint64) bool {
		r := rand.New(rand.NewPCG(seed, 4))
		p := shortestLong(2 + r.IntN(7))
		batches, lies, visits := 1+r.IntN(3), 1+r.Uint64N(100), make([]visit, 1+r.IntN(200))
		for i := range visits {
			visits[i] = visit{batch: 1 + r.Uint64N(uint64(batches)), after: r.Uint64N(p.Window >> r.IntN(6)), window: r.IntN(2) * r.IntN(3), lie: r.Uint64N(lies)}
		}
		w := newWatch(t, p, batches, visits...)
		w.edition3, w.lag = true, r.Uint64N(p.Long.Early-p.Long.Allowance)
		w.play()
		return slices.ContainsFunc(eventsOf[game.Restarted](w.table), func(e game.Restarted) bool { return e.Retrial })
	})
	require.NotZero(t, retrials)
}

func TestALongWindowThatIsWatchedIsWonAgainstAnyNumberOfStakes(t *testing.T) { // R15, GAME-4, GAME-5
	p := shortestLong(3)
	require.Zero(t, countBrawls(t, *brawls/4, func(t *testing.T, seed uint64) bool { return brawlIn(t, seed, p.Window, p.Long, true) }))
}

// tightLong returns a table under a long window that closes while an early duel can still run.
func tightLong(t *testing.T) (*table, game.Params) {
	p := shortestLong(16)
	p.Window = p.Long.Early + 5
	g := newTable(t, p, 1)
	g.edition3 = true
	return g, p
}

func TestAVerifierThatWasLateForOneLongWindowIsHeardInTheNext(t *testing.T) { // R15, GAME-4
	g, p := tightLong(t)
	g.apply(lia, backing(0, g.lie(3, 0), 1))
	g.endThrough(2 + p.Long.Early)
	g.apply(hal, backing(0, g.truth, 1))
	g.end()
	g.fight(map[game.Key]cast.Story{hal: g.truth})
	require.Len(t, eventsOf[game.Restarted](g), 1)

	g.endThrough(g.Height() + p.Long.Early - 1)
	g.apply(mia, backing(0, g.lie(3, 1), 1))
	g.end()
	g.fight(map[game.Key]cast.Story{mia: g.lie(3, 1)})
	require.Zero(t, g.Final().Batch)
	require.True(t, eventsOf[game.Restarted](g)[1].Retrial)
}

func TestALongWindowsRetrialRefillsAllowances(t *testing.T) { // R15, A9
	g, p := tightLong(t)
	g.apply(lia, backing(0, g.lie(3, 0), 1))
	g.endThrough(p.Long.Early)
	g.apply(hal, backing(0, g.truth, 1))
	g.end()
	allowance := func() uint64 {
		stake, _ := g.StakeByTag(hal, 0)
		left, _ := g.LeastAllowance(stake.ID)
		return left
	}
	require.EqualValues(t, 1, allowance())
	g.fight(map[game.Key]cast.Story{hal: g.truth})
	require.True(t, eventsOf[game.Restarted](g)[0].Retrial)
	require.Equal(t, p.Long.Allowance, allowance())
}

// shield plays a verifier that stays against two liars in each window, who hide from it behind idle stakes on the true root.
// If the idle stakes yield, they let a liar beat its whole table. Otherwise they keep its duels going, and a late liar comes to break up the tables.
func shield(t *testing.T, p game.Params, idle int, yield, edition3 bool) *table {
	g := newTable(t, p, 1)
	g.edition3, g.balances[hal], g.balances[lia], g.balances[mia] = edition3, 1<<40, 1<<40, 1<<40
	g.apply(hal, g.chainOf(0, truth))
	for tag := range uint32(idle) {
		g.apply(mia, g.chainOf(tag, truth))
	}
	stories := map[game.StakeID]cast.Story{}
	for g.end(); g.Final().Batch == 0; g.end() {
		fork, _ := g.Fork(1, g.toy.Root(0))
		if age := g.Height() + 1 - fork.Opened; age == p.Early()-1 || age == p.Early() || !yield && age == p.Early()+p.Clock-1 {
			tag := uint32(len(stories))
			story := g.lie(3, uint64(tag))
			entry, _ := story.Claim(1)
			g.apply(lia, g.chainOf(tag, entry.Root))
			stake, _ := g.StakeByTag(lia, tag)
			stories[stake.ID] = story
		}
		for _, key := range []game.Key{hal, lia, mia} {
			for _, d := range player.Due(g.State, key) {
				_, running := g.Duel(d.ID)
				switch urgent := g.Height()+1 >= player.LandBy(p, d); {
				case !running:
				case key == hal, key == mia && urgent && !yield:
					g.apply(key, g.answer(d.ID, g.truth))
				case key == lia && urgent && d.Span > 1 && d.Splitter().Owner == mia:
					g.apply(key, g.answer(d.ID, stories[d.Mover().Stake]))
				}
			}
		}
	}
	require.Equal(t, g.toy.Root(1), g.Final().Root)
	t.Logf("decided in %d blocks, with %d restarts and %d stakes out", g.Final().Height-2, len(eventsOf[game.Restarted](g)), len(eventsOf[game.Out](g)))
	return g
}

func TestEachRetrialAgainstAVerifierThatStaysCostsHalfATable(t *testing.T) { // R3, R4, GAME-5
	p := fewSeats(16)
	g := shield(t, p, 100, true, true)
	retrials := len(eventsOf[game.Restarted](g))
	require.Greater(t, retrials, 1)
	require.GreaterOrEqual(t, len(eventsOf[game.Out](g)), retrials*p.Tables.RetrialCost())
	defended, _ := g.Bounds()
	require.Less(t, g.Final().Height, defended)
}

func TestALateLiarBreaksUpNoEarlyTable(t *testing.T) { // R4, GAME-5
	p := fewSeats(4)
	g := newTable(t, p, 1)
	g.edition3 = true
	for tag := range uint32(8) {
		g.apply(mia, g.chainOf(tag, truth))
	}
	g.apply(lia, g.chainOf(0, falseA))
	g.endThrough(2 + p.Early())
	g.apply(lia, g.chainOf(1, falseB))
	g.end()
	require.Empty(t, eventsOf[game.DuelEnded](g))
	require.Empty(t, eventsOf[game.Restarted](shield(t, fewSeats(16), 100, false, true)))
}

func TestTheBoundsWithRetrials(t *testing.T) { // GAME-5
	g := newTable(t, game.DefaultParams(), 1)
	g.edition3 = true
	defended, anyway := g.Bounds()
	require.Equal(t, []uint64{409_302, 29_535_690}, []uint64{defended, anyway})
}

func TestRetrialsKeepTheBoundsOfEdition2(t *testing.T) {
	const symptom = "the bound has grown"
	knownbug.Expect(t, knownbug.Bug{ID: "PR4", Symptom: symptom}, func(t *testing.T) {
		g := newTable(t, game.DefaultParams(), 1)
		g.edition3 = true
		defended, anyway := g.Bounds()
		require.LessOrEqual(t, defended, uint64(60_748), symptom)
		require.LessOrEqual(t, anyway, uint64(6_408_914), symptom)
	})
}

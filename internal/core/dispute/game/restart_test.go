package game_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// A visit is a liar that backs a false root of a batch, so many blocks into the nth window of that batch.
type visit struct {
	batch, after uint64
	window       int
	lie          uint64 // liars with the same one agree
}

// A watch plays liars against a verifier that is up only while some batch's window is open, or has yet to open.
// The liars keep each move against it until it has gone, or their clock is nearly out.
type watch struct {
	*table
	visits   []visit
	lag      uint64 // blocks into a batch's first window at which the verifier has its root
	oneVisit bool   // the verifier never comes back

	gone    bool
	stories map[game.StakeID]cast.Story
}

func newWatch(t *testing.T, p game.Params, batches int, visits ...visit) *watch {
	g := newTable(t, p, batches)
	g.balances[hal], g.balances[lia] = 1<<40, 1<<40
	return &watch{table: g, visits: visits, stories: map[game.StakeID]cast.Story{}}
}

func (w *watch) restarts(batch uint64) (n int) {
	for _, e := range eventsOf[game.Restarted](w.table) {
		if e.Batch == batch && e.Parent == w.toy.Root(batch-1) {
			n++
		}
	}
	return n
}

func (w *watch) verifierIsUp() (up bool) {
	for n := w.Final().Batch + 1; n <= w.LastOpen(); n++ {
		fork, _ := w.Fork(n, w.toy.Root(n-1))
		up = up || fork.Live == 0 || !fork.Closed
	}
	w.gone = w.gone || w.oneVisit && !up
	return up && !w.gone
}

func (w *watch) admitLiars() {
	for tag, v := range w.visits {
		fork, open := w.Fork(v.batch, w.toy.Root(v.batch-1))
		due := open && w.Height()+1 == fork.Opened+v.after || v.after == 0 && w.Height() == 1
		if _, locked := w.StakeByTag(lia, uint32(tag)); locked || !due || w.restarts(v.batch) != v.window {
			continue
		}
		story, roots := w.lie(3, v.lie), make([]merkle.Hash, v.batch-w.Final().Batch)
		entry, _ := story.Claim(v.batch)
		roots[len(roots)-1] = entry.Root
		w.apply(lia, w.chainOf(uint32(tag), roots...))
		stake, _ := w.StakeByTag(lia, uint32(tag))
		w.stories[stake.ID] = story
	}
}

func (w *watch) moveLiars(up bool) {
	for _, d := range player.Due(w.State, lia) {
		_, running := w.Duel(d.ID)
		movesLeft := uint64(w.Params().Splits-d.Depth) / 2
		if !running || d.Span == 1 || d.Splitter().Owner == lia || up && w.Height()+1+movesLeft < d.Deadline(w.Params()) {
			continue
		}
		story := w.stories[d.Mover().Stake]
		if truth, _ := w.truth.Claim(d.Batch); d.Mover().Root == truth.Root {
			story = w.truth
		}
		w.apply(lia, w.answer(d.ID, story))
	}
}

func (w *watch) moveVerifier() {
	roots := func(n uint64) (merkle.Hash, bool) {
		return w.toy.Root(n), n <= w.Final().Batch || w.Height() > w.lag || w.lag == 0
	}
	back, err := player.Backing(w.State, hal, w.balances[hal], roots)
	require.NoError(w.t, err)
	if back != nil {
		w.apply(hal, back)
	}
	for _, d := range player.Due(w.State, hal) {
		if _, running := w.Duel(d.ID); running && w.Height()+1 >= d.Since+game.Reaction {
			w.apply(hal, w.answer(d.ID, w.truth))
		}
	}
}

// play goes on until every batch is final, and returns the blocks that took. A node restarts after each restart of a window.
func (w *watch) play() uint64 {
	for w.Final().Batch < w.Sealed() {
		up, restarts := w.verifierIsUp(), len(eventsOf[game.Restarted](w.table))
		w.admitLiars()
		if up {
			w.moveVerifier()
		}
		w.moveLiars(up)
		w.end()
		if final := w.Final(); final.Root != w.toy.Root(final.Batch) {
			w.t.Fatalf("a false root of batch %d is final in block %d", final.Batch, final.Height)
		}
		require.Less(w.t, w.Height(), uint64(len(w.visits)+1)*w.Params().Bound())
		if len(eventsOf[game.Restarted](w.table)) > restarts {
			loaded, err := game.Unmarshal(w.config, w.Marshal())
			require.NoError(w.t, err)
			require.Equal(w.t, w.Hash(), loaded.Hash())
			w.State = loaded
		}
	}
	return w.Final().Height - 2
}

func TestAVerifierThatIsUpOnlyInWindowsBeatsLateLiars(t *testing.T) { // R3
	var inEachWindow, onEachBatch []visit
	for i := range 5 {
		inEachWindow = append(inEachWindow, visit{batch: 1, after: 299, window: i, lie: uint64(i)})
	}
	for batch := range uint64(20) {
		onEachBatch = append(onEachBatch, visit{batch: batch + 1, after: 299})
	}
	for name, c := range map[string]struct {
		batches, restarts int
		visits            []visit
	}{
		"one in the last block":             {1, 1, []visit{{batch: 1, after: 299}}},
		"one first, and one late behind it": {1, 1, []visit{{batch: 1}, {batch: 1, after: 299}}},
		"one in each of five windows":       {1, 5, inEachWindow},
		"one on each of twenty batches":     {20, 1, onEachBatch},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWatch(t, game.DefaultParams(), c.batches, c.visits...)
			t.Logf("decided in %d blocks", w.play())
			require.Equal(t, c.restarts, w.restarts(1))
		})
	}
}

func TestAVerifierThatIsUpOnlyInWindowsBeatsAnyLiarsWhoShareItsTable(t *testing.T) {
	p := smallOpen
	p.Window, p.Clock, p.Tables.Seats, p.Tables.Duels, p.Tables.Stakes, p.Tables.Moves = 36, 14, 16, 15, 32, 256
	for seed := range uint64(500) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			batches, visits := 1+r.IntN(3), make([]visit, 1+r.IntN(6))
			for i := range visits {
				visits[i] = visit{batch: 1 + r.Uint64N(uint64(batches)), after: r.Uint64N(p.Window), window: r.IntN(2) * r.IntN(3), lie: r.Uint64N(3)}
			}
			w := newWatch(t, p, batches, visits...)
			w.lag = r.Uint64N(p.Early() + 1)
			w.play()
		})
	}
}

func TestAWindowRestartsOnlyWhenNoEarlyBackerIsLeft(t *testing.T) { // R3, R10
	p := game.DefaultParams()
	for validators := 1; validators <= 9; validators++ {
		need := p.ClockNeeded(game.Ledger{Validators: validators})
		require.Less(t, p.Early()+p.Clock+need, p.Window, "an early liar must be out before the window closes")
	}
	for after, decided := range map[uint64]uint64{72: 302, 73: 2 + 73 + 159 + 300, 299: 2 + 299 + 159 + 300} {
		g := newTable(t, p, 1)
		g.apply(lia, g.chainOf(0, falseA))
		g.endThrough(1 + after)
		g.apply(hal, g.chainOf(0, truth))
		g.endThrough(2 + after + 159) // the liar is silent; after 299, its fall would also decide the batch
		if fork, overtime := g.Overtime(); after == 299 {
			require.True(t, overtime && !fork.Closed && fork.First == 2 && fork.Opened == g.Height())
			checkEveryByteIsHashed(t, g)
		}
		g.endThrough(decided - 1)
		g.wantFinal(1, decided)
	}
}

func TestALinkIsSentAgainWhenItsWindowRestarts(t *testing.T) { // R2, R3
	g := newTable(t, smallOpen, 2)
	g.apply(mia, g.chainOf(0, falseA))
	g.endThrough(30)
	g.apply(lia, g.chainOf(0, falseB))
	g.endThrough(33)
	g.apply(hal, g.chainOf(0, truth, truth))
	require.True(t, g.BackingsOf(3)[0].Late)
	for len(eventsOf[game.Restarted](g)) == 0 {
		g.end()
		require.Zero(t, g.Final().Batch)
	}
	again, err := player.Backing(g.State, hal, 0, g.truth.(cast.Truth).Roots)
	require.NoError(t, err)
	g.apply(hal, again)
	g.end()
	g.fight(map[game.Key]cast.Story{hal: g.truth})
	g.wantFinal(2, 41+30)
}

// No rule can mend this and still end every dispute: the ledger cannot tell it from a silent liar and a late verifier.
func TestATrueRootOutlastsAVerifierThatLeavesForGood(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "GM1", Symptom: "a false root of batch 1 is final"}, func(t *testing.T) {
		w := newWatch(t, game.DefaultParams(), 1, visit{batch: 1, after: 299})
		w.oneVisit, w.edition3 = true, true
		w.play()
	})
}

func TestADisputeEndsWithinTheBoundThoughNoVerifierStays(t *testing.T) { // R3, GAME-5
	p := game.DefaultParams()
	g := newTable(t, p, 2)
	g.balances[lia] = uint64(p.Tables.Stakes) * p.MinBond
	for tag := uint32(0); g.Final().Batch == 0; g.end() {
		if fork, open := g.Fork(1, g.Final().Root); !open || g.Height()+2 == fork.Opened+p.Window {
			g.apply(lia, g.chainOf(tag, merkle.Leaf(fmt.Append(nil, tag))))
			tag++
		}
		if g.Height() > 2+p.LongestDispute() || tag > 212 {
			t.Fatalf("undecided in block %d, with %d false roots", g.Height(), tag)
		}
	}
	require.Len(t, eventsOf[game.Restarted](g), 210)
	require.EqualValues(t, 210, g.RestartsLeft(), "the next batch has its own")
}

// In each window two stakes disagree past its close, and then both throw a duel over the next batch.
func TestLiarsWhoLeaveABatchWithNoBackerCannotReopenItForEver(t *testing.T) { // R3, R4, GAME-5
	p := smallOpen
	g := newTable(t, p, 2)
	root := func(n uint32) merkle.Hash { return merkle.Leaf(fmt.Append(nil, n)) }
	var windows uint64
	for tag := uint32(0); g.Final().Batch == 0; tag += 4 {
		require.LessOrEqual(t, windows, p.MaxRestarts(), "the batch is open for one more window")
		windows++
		opened := g.Height() + 1
		g.apply(lia, g.chainOf(tag, root(tag)))
		g.endThrough(opened + p.Window - 2)
		story := g.lie(3, uint64(tag))
		entry, _ := story.Claim(1)
		g.apply(mia, g.chainOf(tag+1, entry.Root))
		g.endThrough(opened + p.Window)
		g.apply(lia, g.chainOf(tag, root(tag), falseA))
		g.apply(mia, g.chainOf(tag+1, entry.Root, falseA))
		g.apply(hal, g.chainOf(tag+2, root(tag), falseB))
		g.apply(hal, g.chainOf(tag+3, entry.Root, falseB))
		g.endThrough(opened + p.Window + 4)

		loaded, err := game.Unmarshal(g.config, g.Marshal())
		require.NoError(t, err)
		require.Equal(t, g.Hash(), loaded.Hash())
		g.State = loaded

		hashes := make([]merkle.Hash, p.Parts)
		hashes[p.Parts-1] = root(tag)
		g.apply(lia, &game.Move{Duel: player.Due(g.State, lia)[0].ID, Hashes: hashes})
		for g.end(); g.Counts().Duels > 0; {
			g.end()
		}
	}
	require.Equal(t, p.MaxRestarts()+1, windows)
}

func TestTheStakesOfOneTableCannotUseUpTheRestarts(t *testing.T) { // R3
	p := smallOpen
	p.Window, p.Clock, p.Tables.Seats, p.Tables.Duels, p.Tables.Stakes, p.Tables.Moves = 36, 14, 16, 15, 32, 256
	g := newTable(t, p, 1)
	g.apply(lia, g.chainOf(0, falseA))
	for tag := uint32(1); tag < uint32(p.Tables.Seats); tag++ {
		fork, _ := g.Fork(1, g.Final().Root)
		g.endThrough(fork.Opened + p.Window - 2)
		g.apply(lia, g.chainOf(tag, merkle.Leaf(fmt.Append(nil, tag))))
		g.endThrough(g.Height() + 1 + p.Clock)
		require.Len(t, eventsOf[game.Restarted](g), int(tag), "each late root gets a window")
	}
	checkEveryByteIsHashed(t, g)
}

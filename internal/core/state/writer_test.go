package state

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLanesAndTheirWavesEqualWritingInOrder(t *testing.T) {
	const count = 4
	model := New()
	for i := range Index(chunkCells + 5) {
		model.Set(At(1, 0)+i, &Cell{byte(i), 1})
	}
	start, follower := model.Root(), model.Clone()
	store := model.Clone()
	edit := func(w *Writer, lane, wave int) {
		random := rand.New(rand.NewPCG(uint64(lane), uint64(wave)))
		for range []int{40_000, 0, 30, 3000}[wave] { // the first is more than a writer remembers
			region := []uint64{1, 1, 3, OutboxRegion}[random.IntN(4)]
			i := At(region, random.Uint64N(1<<random.IntN(17))*count+uint64(lane))
			w.Edit(i)[random.IntN(CellBytes)] += w.Get(i)[0] + byte(random.Uint32())
		}
	}
	var lanes [count]*Writer
	for n := range lanes {
		lanes[n] = store.Lane()
	}
	var journals []Journal
	for wave := range 4 {
		var cut [count]*Wave
		for n, lane := range lanes {
			edit(lane, n, wave)
			cut[n] = lane.Cut()
			edit(model.Writer(), n, wave)
		}
		var journal Journal
		for _, w := range cut {
			journal = w.AppendTo(journal)
		}
		require.NoError(t, follower.Patch(journal))
		journals = append(journals, journal)
		for _, s := range []*Store{store, follower, store.Clone()} {
			require.Equal(t, model.Root(), s.Root())
		}
	}
	require.NoError(t, store.Patch(journals...))
	require.Equal(t, start, store.Root())
	require.Equal(t, Cell{}, *lanes[0].Get(At(3, 0)))
}

func TestALaneFreesTheOutboxAsItIsCleared(t *testing.T) {
	store := New()
	lane := store.Lane()
	for _, value := range []Cell{{1}, {}} {
		for i := range Index(pageCells) {
			lane.Set(Outbox+i, &value)
		}
	}
	require.Empty(t, lane.Cut().AppendTo(nil))
	require.Same(t, &zeroPage, store.chunkAt(Outbox).pages[0])
}

func TestFoldsLeaveAWavesJournalAsItWas(t *testing.T) {
	journals := func(foldEvery int) (all []Journal) {
		lane, random := New().Lane(), rand.New(rand.NewPCG(1, 2))
		for _, edits := range []int{40_000, 0, 30, 6000} { // the last ends with a fold
			lane.ExpectLong()
			for n := 1; n <= edits; n++ {
				lane.Edit(At(1, random.Uint64N(1<<random.IntN(15))))[random.IntN(2)] ^= 1 // so that many cancel out
				if n%foldEvery == 0 {
					lane.Fold()
				}
			}
			all = append(all, lane.Cut().AppendTo(nil))
		}
		return all
	}
	unfolded := journals(1 << 30)
	for _, every := range []int{1, 10, 6000} { // in the longest folds, the writer forgets cells and keeps them twice
		require.Equal(t, unfolded, journals(every), "with a fold after every %d edits", every)
	}
}

func TestALongWaveAfterShortOnesUsesItsBufferAgain(t *testing.T) {
	lane := New().Lane()
	cut := func(cells int) *Wave {
		for i := range uint64(cells) {
			lane.Edit(At(1, i))[0]++
		}
		return lane.Cut()
	}
	var waves []*Wave
	for range 64 {
		waves = append(waves, cut(1))
	}
	waves = append(waves, cut(2*frameCells))
	long := waves[64].edits
	for _, w := range waves {
		w.Discard()
	}
	lane.ExpectLong()
	require.Same(t, long, lane.edits)
}

func TestACellIsKeptAgainWhenTheCountOfFoldsComesRound(t *testing.T) {
	follower, lane := New(), New().Lane()
	lane.Edit(0)[0] = 1
	lane.Fold()
	lane.era = 1<<64 - Cells // as after 2^24 - 2 more
	for _, i := range []Index{At(1, 0), 0} {
		lane.Edit(i)[1] = 2
		lane.Fold()
	}
	require.NoError(t, follower.Patch(lane.Cut().AppendTo(nil)))
	require.Equal(t, Cell{1, 2}, *follower.Get(0))
}

func TestALaneReadsAndFetchesAnyCellWithoutTakingMemory(t *testing.T) {
	store := New()
	lane := store.Lane()
	lane.Edit(At(2, 1<<32-1))[0] = 1
	far := []uint64{0, uint64(At(2, 1<<32-1)), uint64(At(9, 1<<RegionBits-1)), Cells - 1}
	lane.Directory().Prefetch(append(far, 1<<64-1))
	lane.Directory().Prefetch(nil)
	for n, i := range far {
		require.Equal(t, n == 1, *lane.Get(Index(i)) != Cell{})
	}
	require.Equal(t, slabBytes, store.Bytes())
}

func TestAStoresRecordersShareOneDirectoryAndSeeOnlyItsOwnSlabs(t *testing.T) {
	store := New()
	for i := range Index(3 * chunkPages) { // a chunk that follows a full one has a slab
		store.Set(At(1, 0)+i*pageCells, &Cell{1})
	}
	first, shared := store.Recorder(), At(1, chunkCells)
	require.NotNil(t, first.Directory().Find(shared))
	twin := store.Clone()
	for i := range Index(chunkPages + 1) {
		store.Set(At(2, 0)+i*pageCells, &Cell{1})
	}
	second := store.Recorder()
	require.Equal(t, first.Directory(), second.Directory())
	second.Edit(shared)[0] = 2
	require.Equal(t, Cell{1}, *twin.Get(shared))
}

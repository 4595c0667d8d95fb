package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// frameJournals returns some like those of heavy frames, which change cells at random among the first few.
func frameJournals(random *rand.Rand, bytes int, cells uint64) (journals []Journal) {
	const cellsEach = 4000
	for bytes > 0 {
		var w journalWriter
		indexes := make([]uint64, cellsEach)
		for i := range indexes {
			indexes[i] = random.Uint64N(cells)
		}
		slices.Sort(indexes)
		for _, i := range slices.Compact(indexes) {
			var xor Cell
			for range 1 + random.IntN(8) {
				xor[random.IntN(CellBytes)] = byte(1 + random.IntN(255))
			}
			w.add(Index(i), &xor)
		}
		journals, bytes = append(journals, w.close()), bytes-len(w.out)
	}
	return journals
}

func TestAPileGivesTheStateOfItsJournalsOneByOne(t *testing.T) {
	for _, cells := range []uint64{1000, chunkCells + 100, 16 * chunkCells} {
		journals, pile, each := frameJournals(rand.New(rand.NewPCG(cells, 0)), 4*busyBytes, cells), New(), New()
		for _, j := range journals {
			require.NoError(t, each.Patch(j))
		}
		require.NoError(t, pile.Patch(journals...))
		require.Equal(t, each.Root(), pile.Root(), "on new chunks")
		require.NoError(t, pile.Patch(journals...))
		require.Equal(t, EmptyRoot(), pile.Root(), "on the store's own")
		clone := each.Clone()
		require.NoError(t, each.Patch(journals...))
		require.Equal(t, EmptyRoot(), each.Root(), "on shared pages")
		require.NoError(t, clone.Patch(journals...))
		require.Equal(t, EmptyRoot(), clone.Root(), "on their other holder")
	}
}

func TestManyCoresPatchOneBusyChunk(t *testing.T) { // GM986
	s, journals := New(), frameJournals(rand.New(rand.NewPCG(1, 0)), 8*busyBytes, chunkCells)
	var steps []int
	s.Throttle(func(n int, task func(int)) {
		steps = append(steps, n)
		for i := range n {
			task(i)
		}
	})
	require.NoError(t, s.Patch(journals...))
	require.GreaterOrEqual(t, steps[1], 6, "tasks, after the sorting")
}

func TestADamagedPileSpoilsNoOtherStore(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	sound, want := frameJournals(random, 3*busyBytes, 3000), New()
	sound = append(sound, frameJournals(random, busyBytes, 64*chunkCells)...)
	require.NoError(t, want.Patch(sound...))
	for range 4 {
		damaged := slices.Clone(sound)
		for range 20 {
			j := &damaged[random.IntN(len(damaged))]
			*j = slices.Clone(*j)
			_, entries, _, _ := j.cutSection()
			entries[random.IntN(len(entries))] = byte(random.Uint32())
		}
		spoilt, other := want.CopyCells(), New()
		require.True(t, spoilt.Patch(damaged...) != nil || spoilt.Root() != EmptyRoot())
		require.NoError(t, other.Patch(sound...))
		require.Equal(t, want.Root(), other.Root())
	}
}

// BenchmarkPatch crosses a pile of journals that change one chunk, or many. The longest task bounds what any number of cores can do.
func BenchmarkPatch(b *testing.B) {
	const bytes = 256 << 20
	for _, chunks := range []uint64{1, 256, 1024} {
		b.Run(fmt.Sprint("chunks=", chunks), func(b *testing.B) {
			s, journals := New(), frameJournals(rand.New(rand.NewPCG(1, 0)), bytes, chunks*chunkCells)
			for i := range Index(chunks * chunkPages) {
				s.Set(i*pageCells, &Cell{1})
			}
			require.NoError(b, s.Patch(journals...))
			b.SetBytes(bytes)
			began := cpuTime(b)
			for b.Loop() {
				require.NoError(b, s.Patch(journals...))
			}
			b.ReportMetric(float64(cpuTime(b)-began)/float64(b.N)/bytes, "cpu-ns/B")
			b.ReportMetric(bytes/float64(serialTime(b, s, journals)), "most-GB/s")
		})
	}
}

// serialTime returns how long a patch would take if each task had a core.
func serialTime(b *testing.B, s *Store, journals []Journal) time.Duration {
	var saved time.Duration
	s.Throttle(func(n int, task func(int)) {
		var longest time.Duration
		for i := range n {
			began := cpuTime(b)
			task(i)
			took := cpuTime(b) - began
			saved, longest = saved+took, max(longest, took)
		}
		saved -= longest
	})
	began := cpuTime(b)
	require.NoError(b, s.Patch(journals...))
	return cpuTime(b) - began - saved
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

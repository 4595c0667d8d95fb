package state

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/merkle"
)

func TestMarkingLanesGiveTheRootsOfAPlainStore(t *testing.T) {
	laned, plain, rng := New(), New(), rand.New(rand.NewPCG(1, 0))
	for _, s := range []*Store{laned, plain} {
		s.Set(7, &Cell{7})
		s.Root()
	}
	lanes := []*Writer{laned.MarkingLane(), laned.MarkingLane()}
	for range 50 {
		for _, lane := range lanes {
			for range rng.IntN(8) {
				i, cell := At([]uint64{0, 1, OutboxRegion}[rng.IntN(3)], rng.Uint64N(2*chunkCells)), Cell{byte(rng.Uint32())}
				lane.Set(i, &cell)
				plain.Set(i, &cell)
			}
			lane.Cut().Discard()
		}
		require.Equal(t, plain.Root(), laned.Root())
	}
}

func TestJournalsThatSeveralCoresSortGiveTheRootAfterEach(t *testing.T) {
	written, rng := New(), rand.NewChaCha8([32]byte{})
	var journals []Journal
	var roots []merkle.Hash
	for bytes := 0; bytes < 3*sortingBytes; bytes += len(journals[len(journals)-1]) {
		w := written.Recorder()
		for range 8000 {
			_, _ = rng.Read(w.Edit(At(rng.Uint64()%3, rng.Uint64()%8000))[:])
		}
		journals = append(journals, w.Cut().AppendTo(nil))
		roots = append(roots, written.Root())
	}
	found, err := New().PatchRoots(journals)
	require.NoError(t, err)
	require.Equal(t, roots, found)
}

package machine

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/merkle"
)

func TestBookmarksChangeNoHash(t *testing.T) {
	full, _ := heavy(t, lastUnpriced, "cancels")
	write := firstCall(t, full.run, abi.StoreCell, 3)
	write.Cell[40]++
	for _, lies := range [][]Patch{
		nil,
		{SetRegister(bookmarkSteps-1, 31, 5), SetRegister(2*bookmarkSteps, 3, 6)},
		{WriteCell(full.end.Steps+2*bookmarkSteps, write.Index, write.Cell)},
	} {
		rng := rand.New(rand.NewPCG(5, 0))
		steps := []uint32{0, full.end.Steps - 1, full.end.Steps, lastStep, FrameSteps}
		for mark := uint32(bookmarkSteps); mark < full.end.Steps+4*bookmarkSteps; mark += bookmarkSteps {
			steps = append(steps, mark-1, mark, mark+1, rng.Uint32N(mark))
		}
		want := must(full.run.Tampered(lies...).Hashes(steps)) // in one pass, from the start

		run := full.run.Tampered(lies...)
		var callers errgroup.Group
		callers.SetLimit(3)
		got := make([]merkle.Hash, len(want))
		for _, i := range rng.Perm(len(steps)) {
			callers.Go(func() error {
				hashes, err := run.Hashes(steps[i : i+1])
				copy(got[i:], hashes)
				return err
			})
		}
		require.NoError(t, callers.Wait())
		require.Equal(t, want, got)
		require.Len(t, run.bookmarks.all(), int(full.end.Steps/bookmarkSteps)+1)
	}
}

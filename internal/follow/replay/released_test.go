package replay

import (
	"maps"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

// The released engine wrote testdata/released: three undecided batches, and a snapshot of the second.
func TestAReleasedFolderOpensAndDuels(t *testing.T) {
	files, saved := readDirectory("testdata/released"), map[uint64][]merkle.Hash{}
	for _, surveyed := range []bool{true, false} {
		if !surveyed {
			maps.DeleteFunc(files, func(name string, _ []byte) bool { return filepath.Ext(name) == ".roots" })
		}
		dir := files.write(t)
		cfg := small(dir)
		cfg.Held = true
		e := must(Open(cfg))
		require.Equal(t, blobOf(3), e.Resumed().Blob)
		for batch := uint64(1); batch <= 3; batch++ {
			require.Equal(t, surveyed, e.Unsurveyed(0) == 0)
			roots := must(e.allRoots(batch))
			if surveyed {
				saved[batch] = roots
			}
			require.Equal(t, saved[batch], roots)
			for f := range uint32(len(roots) - 1) {
				w := must(e.Witnesses(batch, []uint32{f}))[0]
				require.Equal(t, roots[f], w.State.Root())
				require.True(t, merkle.Verify(w.Frames, w.Frame.Leaf(), int(f), int(w.Count), w.Path))
			}
		}
		e.Hold(false)
		check(t, e.Apply(e.Prepare(7, shared().blocks[0]), nil, nil))
		root := must(e.Seal(4))
		check(t, e.Checkpoint(4, nil))
		check(t, e.Close())

		e = must(Open(small(dir)))
		require.Equal(t, root, e.Resumed().Root)
		check(t, e.ReadFinal(func(_ Checkpoint, store *state.Store) { require.Equal(t, saved[1][0], store.Root()) }))
		eventually(t, "the old files to go", func() bool { return readDirectory(dir).bytes(".part") == 0 })
		check(t, e.Close())
	}
}

func TestAPowerLossAtAnyWriteOfAConversionLosesNothing(t *testing.T) {
	t.Parallel()
	files := readDirectory("testdata/released")
	for changes, converted := 0, false; !converted; changes++ {
		t.Run(strconv.Itoa(changes), func(t *testing.T) {
			cfg := small(files.write(t))
			d, log := disktest.Mount(t, cfg.Dir), logTo(&cfg)
			d.PowerOffAfter(changes)
			if e, err := Open(cfg); err == nil {
				converted, _ = true, e.Close()
			}
			d.PowerOff()
			d.PowerOn(rand.New(rand.NewPCG(uint64(changes), 0)))
			e := must(Open(cfg))
			defer e.Close()
			for batch := uint64(1); batch <= 3; batch++ {
				must(e.allRoots(batch))
			}
			require.Empty(t, log())
		})
	}
}

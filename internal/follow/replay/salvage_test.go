package replay

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

func TestSalvageGivesAFinalStateOrNothing(t *testing.T) {
	for _, final := range []uint64{1, 4} { // before the image of batch 3, and after it
		s, dir := shared(), t.TempDir()
		e := s.create(t, small(dir))
		s.playSlowly(t, e, 1, 4)
		s.finalize(t, e, final)
		s.playSlowly(t, e, 5, 6)
		check(t, e.Close())
		sound := readDirectory(dir)
		for name, content := range sound {
			files := maps.Clone(sound)
			files[name] = content[:len(content)/2]
			store, at, err := Salvage(small(files.write(t)))
			require.NoError(t, err, name)
			require.LessOrEqual(t, at.Batch, final, name)
			require.Equal(t, s.root(at.Batch), store.Root(), name)
			require.Equal(t, blobOf(at.Batch), at.Blob, name)
		}
		check(t, os.RemoveAll(e.disk.imagesDir()))
		_, _, err := Salvage(small(dir))
		require.ErrorIs(t, err, disk.ErrDamaged)

		check(t, os.RemoveAll(dir))
		store, at, err := e.Salvage()
		require.NoError(t, err)
		require.Equal(t, final, at.Batch)
		require.Equal(t, s.root(final), store.Root())
	}
}

func TestSalvageOutlivesTheOnlyCheckpointThatKnewWhatIsFinal(t *testing.T) {
	s, dir := shared(), t.TempDir()
	e := s.create(t, small(dir))
	s.playSlowly(t, e, 1, 4)
	s.finalize(t, e, 4)
	s.play(t, e, 5, 5, true)
	eventually(t, "old batches to go", func() bool { return readDirectory(dir)["0000000000/0000000002.batch"] == nil })
	check(t, e.Close())
	check(t, os.WriteFile(e.disk.batchFile(5).path, nil, 0o600))
	store, at, err := Salvage(small(dir))
	require.NoError(t, err)
	require.EqualValues(t, 4, at.Batch)
	require.Equal(t, s.root(4), store.Root())
}

func TestALargeBlobCostsItsChanges(t *testing.T) {
	s, dir := shared(), t.TempDir()
	blob := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(blob) // it cannot fail
	cfg := small(dir)
	cfg.shelfBatches = 0
	e := must(Create(cfg, s.opening.Clone(), Checkpoint{Root: s.root(0), Blob: blob}))
	written := map[string]int{}
	for batch := uint64(1); batch <= 20; batch++ {
		s.play(t, e, batch, batch, false)
		settle(t, e)
		blob = slices.Clone(blob)
		blob[batch*40_000]++
		check(t, e.Checkpoint(batch, blob))
		e.Finalize(batch - 1)
		for name, content := range readDirectory(dir) {
			if kind := filepath.Ext(name); kind == ".batch" || kind == ".base" {
				written[name] = len(content)
			}
		}
		if batch%10 == 0 {
			settle(t, e)
			check(t, e.Close())
			e = must(Open(cfg))
			require.True(t, bytes.Equal(blob, e.Resumed().Blob))
			check(t, e.ReadFinal(func(at Checkpoint, _ *state.Store) { require.Len(t, at.Blob, len(blob)) }))
		}
	}
	defer e.Close()
	total := 0
	for _, size := range written {
		total += size
	}
	require.Less(t, total, 3*len(blob), "20 batches, and one restart")
	eventually(t, "the old base to go", func() bool { return len(must(filepath.Glob(filepath.Join(dir, "*", "*.base")))) == 1 })
}

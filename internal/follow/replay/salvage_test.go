package replay

import (
	"bytes"
	"fmt"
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
	for _, final := range []uint64{1, 4} { // before the snapshot of batch 3, and after it
		s, dir := shared(), t.TempDir()
		e := s.create(t, small(dir))
		s.play(t, e, 1, 4, true)
		s.finalize(t, e, final)
		s.play(t, e, 5, 5, true)
		settle(t, e)
		check(t, e.Close())
		sound := readDirectory(dir)
		for name, content := range sound {
			files := maps.Clone(sound)
			files[name] = content[:len(content)/2]
			var batch uint64
			_, _ = fmt.Sscanf(name, "%d", &batch)
			kind := filepath.Ext(name)
			needed := name == snapshotName || kind == ".batch" && batch == min(final, 3) && final <= 3 || kind != ".roots" && final < batch && batch <= 3

			store, at, err := Salvage(small(files.write(t)))
			if needed {
				require.ErrorIs(t, err, disk.ErrDamaged, name)
				continue
			}
			require.NoError(t, err, name)
			require.LessOrEqual(t, at.Batch, final, name)
			require.Equal(t, s.root(at.Batch), store.Root(), name)
			require.Equal(t, blobOf(at.Batch), at.Blob, name)
		}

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
	s.play(t, e, 1, 4, true)
	s.finalize(t, e, 4)
	s.play(t, e, 5, 5, true)
	eventually(t, "old batches to go", func() bool { return readDirectory(dir)["0000000002.batch"] == nil })
	check(t, e.Close())
	check(t, os.WriteFile(e.disk.batchPath(5), nil, 0o600))
	store, at, err := Salvage(small(dir))
	require.NoError(t, err)
	require.EqualValues(t, 3, at.Batch)
	require.Equal(t, s.root(3), store.Root())
}

func TestALargeBlobCostsItsChanges(t *testing.T) {
	s, dir := shared(), t.TempDir()
	blob := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(blob) // it cannot fail
	e := must(Create(small(dir), s.opening.Clone(), Checkpoint{Root: s.root(0), Blob: blob}))
	written := map[string]int{}
	for batch := uint64(1); batch <= 20; batch++ {
		s.play(t, e, batch, batch, false)
		blob = slices.Clone(blob)
		blob[batch*40_000]++
		check(t, e.Checkpoint(batch, blob))
		e.Finalize(batch - 1)
		for name, content := range readDirectory(dir) {
			if kind := filepath.Ext(name); kind == ".batch" || kind == baseExtension {
				written[name] = len(content)
			}
		}
		if batch%10 == 0 {
			settle(t, e)
			check(t, e.Close())
			e = must(Open(small(dir)))
			require.True(t, bytes.Equal(blob, e.Resumed().Blob))
			check(t, e.ReadFinal(func(at Checkpoint, _ *state.Store) { require.Len(t, at.Blob, len(blob)) }))
		}
	}
	check(t, e.Close())
	total := 0
	for _, size := range written {
		total += size
	}
	require.Less(t, total, 3*len(blob), "20 batches, and one restart")
	require.Len(t, must(filepath.Glob(filepath.Join(dir, "*"+baseExtension))), 1)
}

func TestABusyWatcherDropsFramesAndAChallengerGetsThemAgain(t *testing.T) {
	s, cfg := shared(), small(t.TempDir())
	cfg.Watcher, cfg.watcherBytes = true, 1
	e := s.create(t, cfg)
	s.play(t, e, 1, 4, true)
	s.finalize(t, e, 2)
	s.play(t, e, 5, 5, true)
	require.ErrorIs(t, s.dispute(e, 4), ErrLean)
	check(t, e.Close())
	last := s.batches[4].frames[len(s.batches[4].frames)-1].Bytes
	for name, content := range readDirectory(cfg.Dir) {
		require.False(t, bytes.Contains(content, last), name)
	}
	e = must(Open(cfg))
	s.finalize(t, e, 2)
	check(t, e.Close())

	cfg.Watcher = false
	_, err := Open(cfg)
	require.ErrorIs(t, err, ErrLean)
	store, at, err := Salvage(cfg)
	require.NoError(t, err)
	require.EqualValues(t, 2, at.Batch)
	check(t, Remove(cfg))
	e = must(Create(cfg, store, at))
	defer e.Close()
	s.play(t, e, 3, 5, true)
	check(t, s.dispute(e, 4))
}

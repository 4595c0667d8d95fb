package replay

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

// leaveSix leaves a directory with six batches, of which those through final became so after the fourth.
func (s *story) leaveSix(t *testing.T, dir string, final uint64) {
	e := s.create(t, small(dir))
	s.playSlowly(t, e, 1, 4)
	s.finalize(t, e, final)
	s.playSlowly(t, e, 5, 6)
	if final >= 3 {
		eventually(t, "old batches to go", func() bool { return readDirectory(dir)["0000000000/0000000002.batch"] == nil })
	}
	check(t, e.Close())
}

func (s *story) goOnFrom(t *testing.T, dir string, batch uint64) {
	cfg := small(dir)
	cfg.Refetch = s.refetch // batch 1 is no longer final, and its frames have gone
	log := logTo(&cfg)
	e := must(Open(cfg))
	defer e.Close()
	require.Equal(t, batch, e.Resumed().Batch)
	s.play(t, e, batch+1, 6, true)
	for n := uint64(1); n <= 6; n++ {
		require.Equal(t, s.batches[n].roots, must(e.allRoots(n)))
	}
	require.NotContains(t, log(), "ERROR")
}

func TestARewoundEngineDefendsItsEarlierBatches(t *testing.T) {
	s, dir := shared(), t.TempDir()
	s.leaveSix(t, dir, 1)
	check(t, Rewind(small(dir), 2))
	s.goOnFrom(t, dir, 2)
}

func TestNoEngineGoesBackToBatchesThatItHasDeleted(t *testing.T) {
	s, dir := shared(), t.TempDir()
	s.leaveSix(t, dir, 3)
	_, _, err := Earlier(small(dir), 2)
	require.ErrorIs(t, err, ErrNotHeld)
	at, final, err := Earlier(small(dir), 4)
	require.NoError(t, err)
	require.Equal(t, blobOf(4), at.Blob)
	require.EqualValues(t, 3, final, "though none was at the time")
}

func TestAnInheritanceIsWholeOrEmptyAfterAPowerLoss(t *testing.T) {
	s, root := shared(), t.TempDir()
	old := filepath.Join(root, "old")
	s.leaveSix(t, old, 1)
	before, d, heir := readDirectory(old), disktest.Mount(t, root), small(filepath.Join(root, "new"))
	for changes := 0; ; changes += 3 {
		d.PowerOffAfter(changes)
		failure := Inherit(heir, old, 4)
		d.PowerOff()
		d.PowerOn(rand.New(rand.NewPCG(uint64(changes), 0)))
		if _, _, err := Earlier(heir, 4); err == nil {
			break
		}
		require.Error(t, failure)
		require.ErrorIs(t, second(Open(heir)), ErrEmpty)
	}
	s.goOnFrom(t, heir.Dir, 4)
	require.Equal(t, before, readDirectory(old))
}

func TestARecentExportIsOfTheLastImage(t *testing.T) {
	s := shared()
	e := s.create(t, small(t.TempDir()))
	defer e.Close()
	s.playSlowly(t, e, 1, 4)
	for _, want := range []struct{ final, exported uint64 }{{1, 3}, {4, 4}} {
		s.finalize(t, e, want.final)
		var sent bytes.Buffer
		check(t, must(e.CopyRecent())(&sent))
		store, at, err := ReadExport(&sent, testChain, func(Checkpoint) error { return nil })
		require.NoError(t, err)
		require.Equal(t, s.root(want.exported), store.Root())
		require.Equal(t, blobOf(want.exported), at.Blob)
	}
}

package replay

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

func TestARemovedFolderStaysEmptyThroughAPowerLoss(t *testing.T) {
	s, dir := shared(), t.TempDir()
	d := disktest.Mount(t, dir)
	check(t, s.create(t, small(dir)).Close())
	check(t, Remove(small(dir)))
	d.PowerOff()
	d.PowerOn(nil)
	_, err := Open(small(dir))
	require.ErrorIs(t, err, ErrEmpty)
}

// A kill leaves the last checkpoint renamed and not synced. The restart deletes what that one does not need.
func TestARestartSyncsTheCheckpointThatItDeletesBy(t *testing.T) {
	s, played := shared(), t.TempDir()
	first := small(played)
	first.finalRest = time.Hour
	e := s.create(t, first)
	s.play(t, e, 1, 4, true)
	settle(t, e)
	e.Hold(true) // so that it deletes nothing itself
	e.Finalize(3)
	s.play(t, e, 5, 5, true)
	check(t, e.Close())
	for seed := range uint64(8) {
		files := readDirectory(played)
		files["0000000005.batch.tmp"] = files["0000000005.batch"]
		delete(files, "0000000005.batch")
		cfg := small(files.write(t))
		d, path := disktest.Mount(t, cfg.Dir), folder(cfg).batchPath(5)
		check(t, disk.Rename(path+".tmp", path))
		cfg.Held, cfg.finalRest = true, time.Hour
		check(t, must(Open(cfg)).Close())
		d.PowerOff()
		d.PowerOn(rand.New(rand.NewPCG(seed, 0)))

		e, err := Open(small(cfg.Dir))
		require.NoError(t, err, "seed %d", seed)
		check(t, e.ReadFinal(func(Checkpoint, *state.Store) {}))
		check(t, e.Close())
	}
}

package replay

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

func TestARestartDeletesWhatAKillLeftHalfWritten(t *testing.T) {
	s, cfg := shared(), small(t.TempDir())
	e := s.create(t, cfg)
	s.playSlowly(t, e, 1, 5)
	check(t, e.Close())
	check(t, os.WriteFile(e.disk.imageFile(4).path+".tmp", []byte("half"), 0o600))
	check(t, must(Open(cfg)).Close())
	require.Empty(t, batchesWith(cfg.Dir, ".tmp"))
}

// A restore can lose a batch that had answers and no checkpoint. Nothing else then shows that the node has seen it.
func TestAnswersDoNotServeAnotherBatchOfTheSameNumber(t *testing.T) {
	s, cfg := shared(), small(t.TempDir())
	e := s.create(t, cfg)
	s.play(t, e, 1, 1, true)
	check(t, e.Apply(e.Prepare(batchBlocks+1, s.blocks[batchBlocks+1]), nil, nil))
	must(e.Seal(2))
	must(e.allRoots(2))
	must(e.Witnesses(2, []uint32{0, 2, 5}))
	settle(t, e)
	check(t, e.Close())

	e = must(Open(cfg))
	defer e.Close()
	s.play(t, e, 2, 2, true)
	check(t, s.dispute(e, 2))
}

func TestADuelGoesOnWhenTheOnlyImageIsDamaged(t *testing.T) {
	s, cfg := shared(), small(t.TempDir())
	cfg.imageBatches, cfg.Held = 0, true
	e := s.create(t, cfg)
	s.play(t, e, 1, 4, true)
	s.finalize(t, e, 1)
	check(t, os.Truncate(e.disk.imageFile(0).path, 100))
	for _, batch := range []uint64{3, 2, 4} {
		check(t, s.dispute(e, batch))
	}
	s.finalize(t, e, 4)
	check(t, e.Close())
}

func TestAFinalStateThatIsLentOutlivesTheOnlyImage(t *testing.T) { // VE32
	s, cfg := shared(), small(t.TempDir())
	cfg.imageBatches, cfg.Held = 0, true
	cfg.Spare = func() (uint64, error) { return 0, nil }
	e := s.create(t, cfg)
	s.play(t, e, 1, 4, true)
	s.finalize(t, e, 0)
	check(t, os.Truncate(e.disk.imageFile(0).path, 100))
	for _, batch := range []uint64{4, 1, 3, 2} {
		check(t, s.dispute(e, batch))
	}
	s.finalize(t, e, 4)
	check(t, e.Close())
}

func TestAChallengerDuelsOnWhileAnImageWaitsForRoom(t *testing.T) { // VE33
	s, cfg := shared(), small(t.TempDir())
	cfg.Patience = disk.NewPatience(t.Context(), slog.New(slog.DiscardHandler))
	images := disktest.Freezable(t, folder(cfg).imagesDir())
	e := s.create(t, cfg)
	images.Full.Store(true)
	s.play(t, e, 1, 4, true)
	eventually(t, "the image is begun", func() bool { return len(batchesWith(folder(cfg).imagesDir(), ".tmp")) > 0 })
	check(t, s.dispute(e, 4))

	images.Full.Store(false)
	eventually(t, "the image is written", func() bool { m, _ := e.catalog.imageBy(4); return m.batch == 3 })
	check(t, e.loadImage(state.New(), 3))
	check(t, e.Close())
}

func TestAReaderNeedNotWaitForAFinalStateThatIsLent(t *testing.T) {
	e := shared().create(t, small(t.TempDir()))
	read := func() bool { return e.TryReadFinal(func(Checkpoint, *state.Store) {}) }
	_, giveBack := e.final.lend()
	require.False(t, read())
	giveBack()
	eventually(t, "its return", read)
}

package replay

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/state"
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

func TestAReaderNeedNotWaitForAFinalStateThatIsLent(t *testing.T) {
	e := shared().create(t, small(t.TempDir()))
	read := func() bool { return e.TryReadFinal(func(Checkpoint, *state.Store) {}) }
	_, giveBack := e.final.lend()
	require.False(t, read())
	giveBack()
	eventually(t, "its return", read)
}

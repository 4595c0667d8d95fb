package replay

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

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

// playUntilItFails returns the last batch that was confirmed as saved.
func (s *story) playUntilItFails(e *Engine, last uint64) (saved uint64) {
	for saved = e.Resumed().Batch; saved < last; saved++ {
		e.Finalize(max(saved, 2) - 2)
		for height := saved*batchBlocks + 1; height <= (saved+1)*batchBlocks; height++ {
			_ = e.Apply(e.Prepare(height, s.blocks[height-1]), nil, nil) // Seal fails too
		}
		if second(e.Seal(saved+1)) != nil || second(e.Witnesses(saved+1, []uint32{5})) != nil || e.Checkpoint(saved+1, blobOf(saved+1)) != nil {
			break
		}
	}
	return saved
}

// The first failure is a kill, which keeps all that was written but syncs nothing. The power goes during the next life.
func TestAKillAndAPowerLossAtAnyWriteLoseNothingAndDamageNothing(t *testing.T) { // faults R1 and R2
	t.Parallel()
	const last, lanes = 6, 8
	for lane := range lanes {
		t.Run(strconv.Itoa(lane), func(t *testing.T) {
			t.Parallel()
			for changes, saved := lane, uint64(0); saved < last && !t.Failed(); changes += lanes {
				t.Run(strconv.Itoa(changes), func(t *testing.T) { saved = shared().killAfter(t, changes, last) })
			}
		})
	}
}

// killAfter returns the last batch that was saved before the kill.
func (s *story) killAfter(t *testing.T, changes int, last uint64) (saved uint64) {
	cfg, luck := small(t.TempDir()), rand.New(rand.NewPCG(uint64(changes), 0))
	d, log := disktest.Mount(t, cfg.Dir), logTo(&cfg)
	e := s.create(t, cfg)
	d.PowerOffAfter(changes)
	saved = s.playUntilItFails(e, last)
	_ = e.Close()
	confirmed := saved
	d.PowerOffAfter(luck.IntN(2) * luck.IntN(40))
	if e, err := Open(cfg); err == nil {
		confirmed = s.playUntilItFails(e, last)
		_ = e.Close()
	}
	d.PowerOff()
	d.PowerOn(luck)

	e = must(Open(cfg))
	defer e.Close()
	at := e.Resumed()
	require.GreaterOrEqual(t, at.Batch, confirmed)
	require.Equal(t, Checkpoint{at.Batch, at.Batch * batchBlocks, s.root(at.Batch), blobOf(at.Batch)}, at)
	s.play(t, e, at.Batch+1, at.Batch+1, true)
	for batch := e.catalog.marks().decided + 1; batch <= at.Batch; batch++ {
		require.Equal(t, s.batches[batch].roots, must(e.allRoots(batch)))
	}
	s.finalize(t, e, at.Batch+1)
	require.Empty(t, log())
	return saved
}

package replay

import (
	"cmp"

	"github.com/tidewell/quayside/internal/core/state"
)

const (
	// A snapshot is due when the batches since the last have twice its size and
	// at least minSnapshotGap, or number maxSnapshotBatches. That bounds a
	// restart's work, and keeps snapshots to a third of what is written.
	minSnapshotGap     = 64 << 20
	maxSnapshotBatches = 64
)

// snapshot is the cells at the end of a batch.
type snapshot struct {
	batch uint64
	cells *state.Store
}

func (e *Engine) takeSnapshotIfDue(b *batch) {
	e.mu.Lock()
	busy, gap := e.snapshot != nil, max(2*e.snapshotBytes, minSnapshotGap)
	e.mu.Unlock()
	if busy || e.sinceSnapshot < gap && b.Batch-e.snapshotAt < cmp.Or(e.disk.snapshotBatches, maxSnapshotBatches) {
		return
	}
	e.mirror.mu.Lock()
	s := &snapshot{batch: b.Batch, cells: e.mirror.store.BranchCells()}
	e.mirror.mu.Unlock()
	e.snapshotAt, e.sinceSnapshot = b.Batch, 0
	e.mu.Lock()
	e.snapshot = s
	e.mu.Unlock()
}

func (e *Engine) writeSnapshot(s *snapshot) error {
	size, err := e.disk.writeSnapshot(s)
	if s.cells.Release(); err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.onDisk, e.snapshotBytes, e.snapshot = s.batch, size, nil
	e.wakeArchivist()
	return nil
}

package replay

import "github.com/tidewell/quayside/internal/core/merkle"

// batch is what stays in memory of a sealed batch. Its frames and journal are
// on disk, in parts, and so is its checkpoint's blob.
type batch struct {
	Checkpoint
	parts   []partInfo
	final   uint64        // the last batch known to be final when this one was saved
	lean    bool          // see [ErrLean]
	written chan struct{} // closed once the parts are on disk

	// The engine's lock guards these two, once the batch is sealed.
	roots map[uint32]merkle.Hash // before some frames, and after the last
	gaps  []gap                  // rising
	// These are the archivist's, once the batch is sealed.
	leaves []merkle.Hash // of the frames; a watcher has none until they are needed
	tree   *merkle.Tree  // over them, from the first witness on
}

func newBatch(number uint64) *batch {
	return &batch{Batch: number, written: make(chan struct{}), roots: map[uint32]merkle.Hash{}}
}

func (b *batch) frames() (count int) {
	for _, p := range b.parts {
		count += int(p.Frames)
	}
	return count
}

func (b *batch) bytes() (count int) {
	for _, p := range b.parts {
		count += int(p.Bytes)
	}
	return count
}

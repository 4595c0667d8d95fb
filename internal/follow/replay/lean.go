package replay

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/core/frame"
)

// Frames are over half of a part, and only a duel reads them. A watcher keeps them all the same, so
// that it can be given a key and defend at once. But it stops once its undecided batches take
// maxWatcherBytes, which is over a window at 200,000 transactions a second. A batch that lacks some is lean.
const maxWatcherBytes = 10 << 30

// ErrLean means that the frames of an undecided batch were not kept. To duel, [Salvage] the directory and replay them again.
var ErrLean = errors.New("its frames were not kept, since this node was not to defend it")

func lean(b *batch) error { return fmt.Errorf("batch %d: %w", b.Batch, ErrLean) }

func (e *Engine) dropsFrames() bool {
	return e.disk.Watcher && e.open.bytes()+e.undecidedBytes() > cmp.Or(e.disk.watcherBytes, maxWatcherBytes)
}

// dropFrames leaves only their number.
func (w *wave) dropFrames() { w.frames = make([]frame.Placed, len(w.frames)) }

package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

// errReopen ends a node whose successor should start from the same files.
var errReopen = errors.New("the node is going back to its checkpoint")

// queueFrames finds room for a block's frames to wait for replay. A challenger that has none lets
// them go, to be fetched again: if it waited, it would see every turn of a duel as late as its replay is.
// The result is false if the caller must wait for the room: it is a watcher, or too far behind to queue all the way to the tip.
func (r *Replica) queueFrames(b *Block) bool {
	b.frameBytes = min(int64(b.Summary.Bytes), r.FrameRoomBytes)
	if r.frameRoom.TryAcquire(b.frameBytes) {
		return true
	}
	if r.Player == nil || b.Height+MaxQueuedBlocks < r.Up.Tip().Height {
		return false
	}
	b.frameBytes = 0
	if len(b.Frames) > 0 {
		b.hollow, b.Frames = new(ledger.HollowOf(b.Frames)), nil
		b.replayBytes += int64(b.hollow.Size())
	}
	return true
}

// refetch gives a block back the frames that there was no room for.
func (r *Replica) refetch(ctx context.Context, b *Block) error {
	if b.hollow == nil {
		return nil
	}
	signed, err := r.Up.Block(ctx, b.Height)
	if errors.Is(err, ledgerclient.ErrPruned) {
		return fmt.Errorf("%w: %w", errReopen, err)
	} else if err != nil {
		return err
	}
	r.refetchedBlocks.Inc()
	b.Frames, err = b.hollow.Fill(signed.Txs, signed.Data...)
	b.hollow = nil
	return err
}

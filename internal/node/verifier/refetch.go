package verifier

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
func (n *node) queueFrames(ctx context.Context, b *block) error {
	b.frameBytes = min(int64(b.Summary.Bytes), n.frameRoomBytes)
	if n.key == nil || b.Height+maxQueuedBlocks < n.up.Tip().Height {
		return n.frameRoom.Acquire(ctx, b.frameBytes)
	}
	if !n.frameRoom.TryAcquire(b.frameBytes) {
		b.frameBytes = 0
		if len(b.Frames) > 0 {
			b.hollow, b.Frames = new(ledger.HollowOf(b.Frames)), nil
			b.replayBytes += int64(b.hollow.Size())
		}
	}
	return nil
}

// refetch gives a block back the frames that there was no room for.
func (n *node) refetch(ctx context.Context, b *block) error {
	if b.hollow == nil {
		return nil
	}
	signed, err := n.up.Block(ctx, b.Height)
	if errors.Is(err, ledgerclient.ErrPruned) {
		return fmt.Errorf("%w: %w", errReopen, err)
	} else if err != nil {
		return err
	}
	n.metrics.refetchedBlocks.Inc()
	b.Frames, err = b.hollow.Fill(signed.Txs, signed.Data...)
	b.hollow = nil
	return err
}

package replica

import (
	"context"
	"fmt"

	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	// A keepsake is due after keepsakeWindows, or after maxKeepsakeBlocks if that is sooner. By default both are an hour.
	keepsakeWindows, maxKeepsakeBlocks = 6, 1800
	// keepsakeShare is the part of the disk's free room, one in so many, that one may take.
	keepsakeShare = 8
)

// makeKeepsakes saves the final state now and then, while the node keeps pace.
//
// A ledger that prunes may keep only a window of blocks before its final state. After a restore nothing older could follow it,
// so there one is also due whenever the final state has moved by half of that.
func (r *Replica) makeKeepsakes(ctx context.Context) error {
	height := follow.LastKeepsake(r.Data)
	var batch, sealedAt uint64 // the last that was kept, and the block of the last that was considered
	isOld := func(h *Head) bool {
		return h.Final.Batch > batch && h.Height >= height+min(keepsakeWindows*h.Params.Window, maxKeepsakeBlocks)
	}
	for {
		h := r.Head.Await(ctx, func(h *Head) bool {
			return (isOld(h) || r.finalHeight() > sealedAt+h.Params.Window/2) &&
				!h.Diverged() && !h.IsEarly() && !r.Contact.Freshness(h.Height).Stale && r.Pressed() == Pressure{}
		})
		if h == nil {
			return ctx.Err()
		}
		sealedAt = r.finalHeight()
		first := r.Up.Pruning(ctx, 1)
		if !isOld(h) && (first.Lasting || !first.Threatened) {
			continue
		}
		height, batch = h.Height, h.Final.Batch
		if err := r.makeKeepsake(height, !first.Lasting); err != nil && ctx.Err() == nil && r.Engine.Err() == nil {
			r.Log.Warn("cannot keep the final state, so a restore of the ledger would take this node longer", "error", err)
		}
	}
}

// finalHeight returns the block of the engine's final state, which trails the ledger's, or 0 while that is in use.
func (r *Replica) finalHeight() (height uint64) {
	r.Engine.TryReadFinal(func(at replay.Checkpoint, _ *state.Store) { height = at.Height })
	return height
}

func (r *Replica) makeKeepsake(height uint64, ledgerPrunes bool) error {
	free, err := disk.FreeBytes(r.Data)
	if err != nil {
		return err
	} else if free < keepsakeShare*int64(r.Engine.CopyBytes()) {
		return fmt.Errorf("the disk has only %d MiB free", free>>20)
	}
	return follow.WriteKeepsake(r.Data, height, ledgerPrunes, r.WriteSnapshot)
}

package replica

import (
	"context"
	"fmt"

	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	// A keepsake is due after keepsakeWindows, or after maxKeepsakeBlocks if that is sooner. By default both are an hour.
	keepsakeWindows, maxKeepsakeBlocks = 6, 1800
	// keepsakeShare is the part of the disk's free room, one in so many, that one may take.
	keepsakeShare = 8
)

// makeKeepsakes saves the final state now and then, while the node keeps pace.
func (r *Replica) makeKeepsakes(ctx context.Context) error {
	for height, batch := follow.LastKeepsake(r.Data), uint64(0); ; {
		h := r.Head.Await(ctx, func(h *Head) bool {
			return h.Final.Batch > batch && h.Height >= height+min(keepsakeWindows*h.Params.Window, maxKeepsakeBlocks) &&
				!h.Diverged() && !h.IsEarly() && !r.Contact.Freshness(h.Height).Stale && r.Pressed() == Pressure{}
		})
		if h == nil {
			return ctx.Err()
		}
		height, batch = h.Height, h.Final.Batch
		if err := r.makeKeepsake(height); err != nil && ctx.Err() == nil && r.Engine.Err() == nil {
			r.Log.Warn("cannot keep the final state, so a restore of the ledger would take this node longer", "error", err)
		}
	}
}

func (r *Replica) makeKeepsake(height uint64) error {
	free, err := disk.FreeBytes(r.Data)
	if err != nil {
		return err
	} else if free < keepsakeShare*int64(r.Engine.CopyBytes()) {
		return fmt.Errorf("the disk has only %d MiB free", free>>20)
	}
	return follow.WriteKeepsake(r.Data, height, r.WriteSnapshot)
}

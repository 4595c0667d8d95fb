package verifier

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
func (n *node) makeKeepsakes(ctx context.Context) error {
	for height, batch := follow.LastKeepsake(n.data), uint64(0); ; {
		h := n.head.await(ctx, func(h *head) bool {
			return h.final.Batch > batch && h.Height >= height+min(keepsakeWindows*h.params.Window, maxKeepsakeBlocks) &&
				!h.diverged() && !n.contact.freshness(h.Height).Stale && n.pressed() == pressure{}
		})
		if h == nil {
			return ctx.Err()
		}
		height, batch = h.Height, h.final.Batch
		if err := n.makeKeepsake(height); err != nil && ctx.Err() == nil && n.engine.Err() == nil {
			n.log.Warn("cannot keep the final state, so a restore of the ledger would take this node longer", "error", err)
		}
	}
}

func (n *node) makeKeepsake(height uint64) error {
	free, err := disk.FreeBytes(n.data)
	if err != nil {
		return err
	} else if free < keepsakeShare*int64(n.engine.CopyBytes()) {
		return fmt.Errorf("the disk has only %d MiB free", free>>20)
	}
	return follow.WriteKeepsake(n.data, height, n.writeSnapshot)
}

package reads

import (
	"cmp"
	"context"
	"errors"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

// anchorCheck stands in for the refill's check of the roots on trust, where the first blocks are pruned. Ledger nodes
// keep every block from a snapshot that their verifiers agreed with, so it computes the roots since that one.
type anchorCheck struct {
	follow.Source
	through uint64 // the last batch that it has covered
}

func (c *anchorCheck) run(ctx context.Context, r *refiller) {
	h, batch := r.historian, r.historian.trusted.Load()
	if batch <= c.through {
		return
	}
	start, err := c.Snapshot(ctx, 0)
	if err == nil && start.Batch < batch {
		h.Log.Info("checking the roots that were taken on trust", "from_batch", start.Batch+1, "to_batch", batch)
		err = r.checkRoots(ctx, start, batch)
	}
	if err == nil {
		c.through = batch
	} else if ctx.Err() == nil && !errors.Is(err, follow.ErrNoAnchor) {
		h.Log.Warn("the roots since the ledger's snapshot cannot be checked for now", "error", err)
	}
}

// checkRoots replays from a state until a batch is final.
func (r *refiller) checkRoots(ctx context.Context, start follow.Start, batch uint64) error {
	if err := r.Adopt(ctx, start); err != nil {
		return err
	}
	err := r.historian.Up.FollowState(ctx, start.Ledger, func(signed ledgerclient.Block, effects *ledger.Effects) error {
		_, err := r.replay(&follow.Block{Block: signed, Effects: effects, State: start.Ledger}, nil)
		if err == nil && start.Ledger.Final().Batch >= batch {
			return errFinal
		}
		return cmp.Or(err, r.giveWay(ctx, signed.Height))
	})
	if errors.Is(err, errFinal) {
		return nil
	}
	return err
}

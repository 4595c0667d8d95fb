package posted

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/sys/clock"
)

const lossInterval = time.Second

// Lost returns what this node remembers of blocks that the ledger no longer has, as after its restore
// from a backup, and what to do. It only explains: neither [View.Ran] nor a leader goes on from such blocks.
func (v *View) Lost() error {
	if why := v.lost.Load(); why != nil {
		return *why
	}
	return nil
}

// watchForLoss keeps [View.Lost] current. Its advice discards data, so it rests on a roll call that proves the ledger's height.
func (v *View) watchForLoss(ctx context.Context) {
	// The log knew this chunk to be posted before the roll call that gave this height.
	var chunk, height uint64
	for clock.Sleep(ctx, lossInterval) {
		head := v.Head()
		if head == nil {
			continue
		}
		switch posted := v.Replica.Log().Head.Number; {
		case v.Ran() == nil:
			if fresh, proven := v.provenHeight(ctx); proven && head.Height > fresh {
				v.lost.Store(new(fmt.Errorf("this node's checkpoint is of block %d, which the ledger no longer has: "+
					"if that was restored from a backup, rename this node's data/ and restart it", head.Height)))
			}
		case !v.Synced() || head.Chunk.Number >= posted:
			chunk = 0
			v.lost.Store(nil)
		case chunk <= head.Chunk.Number:
			if fresh, proven := v.provenHeight(ctx); proven {
				chunk, height = posted, fresh
			}
		case head.Height >= height:
			v.lost.Store(new(fmt.Errorf("the sequencers' log has posted chunk %d, which the ledger no longer has: "+
				"if that was restored from a backup, stop every sequencer, rename data/ on each, and only then start them", chunk)))
		}
	}
}

func (v *View) provenHeight(ctx context.Context) (height uint64, proven bool) {
	ctx, cancel := context.WithTimeout(ctx, lastRollCall)
	defer cancel()
	fresh, err := v.Ledger.FreshHeight(ctx)
	return fresh.Height, err == nil && fresh.Proven
}

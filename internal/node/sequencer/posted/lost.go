package posted

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Lost returns what this node remembers of blocks that the ledger no longer has, as after its restore
// from a backup, and what to do. The node must then vouch for nothing.
func (v *View) Lost() error {
	if v.Orphaned() {
		return fmt.Errorf("the ledger nodes that answer lack block %d, which this node has seen: start any that is down, with its own disk. "+
			"%s", v.Head().Height, follow.DeclareLoss)
	}
	if why := v.lost.Load(); why != nil {
		return *why
	}
	return nil
}

// Orphaned reports whether the ledger seems to have lost the head while this node ran. A restored ledger can stand
// still for hours and prove no height, so this rests on its nodes' word, and ends if the block turns up.
// Advanced fires when it changes.
func (v *View) Orphaned() bool {
	orphan := v.orphan.Load()
	return orphan != nil && orphan == v.Head()
}

// Suspect is [follow.Lookout.Suspects] at a head. A log that is being read again holds chunks that were posted long ago.
func (v *View) Suspect(head *Head) bool {
	lookout, ok := v.Ledger.(*follow.Lookout)
	return ok && lookout.Suspects(head.Height)
}

// lookForHead asks the ledger nodes for a head that no block has followed. With no answer, it knows no more than before.
func (v *View) lookForHead(ctx context.Context, head *Head) {
	if v.Ran() == nil || time.Since(head.Seen) < ledgerclient.QuietTime(v.Genesis.BlockTime()) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lastRollCall)
	defer cancel()
	var have, past, lack int
	for _, node := range v.Ledger.Statuses(ctx) {
		switch s := node.Status; {
		case node.Err != nil:
		case s.Height == head.Height && bytes.Equal(s.StateHash, head.hash[:]):
			have++
		case s.Height != head.Height && max(s.Height, s.Tip) >= head.Height:
			past++ // in which history, only the next block can show
		default:
			lack++
		}
	}
	switch {
	case lack >= head.quorum, lack > 0 && have+past == 0: // no liar's word outweighs a quorum's
	case have > 0:
		head = nil
	default:
		return
	}
	if v.orphan.Swap(head) != head {
		v.Advanced.Notify()
	}
}

// watchForLoss keeps [View.Lost] current. What it says for certain rests on a roll call that proves the ledger's height.
func (v *View) watchForLoss(ctx context.Context) {
	// The log knew this chunk to be posted before the roll call that gave this height.
	var chunk, height uint64
	for clock.Sleep(ctx, ledgerclient.LossInterval) {
		head := v.Head()
		if head == nil {
			continue
		}
		if lookout, ok := v.Ledger.(*follow.Lookout); ok && lookout.Trouble() != "" { // it has met a block of another history
			v.orphan.Store(head)
			v.Advanced.Notify()
			continue
		}
		v.lookForHead(ctx, head)
		switch posted := v.Replica.Log().Head.Number; {
		case v.Ran() == nil:
			if fresh, proven := v.provenHeight(ctx); proven && head.Height > fresh {
				v.lost.Store(new(fmt.Errorf("this node's checkpoint is of block %d, which the ledger no longer has. %s", head.Height, follow.DeclareLoss)))
			}
		case !v.Synced() || head.Chunk.Number >= posted:
			chunk = 0
			v.lost.Store(nil)
		case chunk <= head.Chunk.Number:
			if fresh, proven := v.provenHeight(ctx); proven {
				chunk, height = posted, fresh
			}
		case head.Height >= height:
			v.lost.Store(new(fmt.Errorf("the sequencers' log has posted chunk %d, which the ledger no longer has. %s", chunk, follow.DeclareLoss)))
		}
	}
}

func (v *View) provenHeight(ctx context.Context) (height uint64, proven bool) {
	ctx, cancel := context.WithTimeout(ctx, lastRollCall)
	defer cancel()
	fresh, err := v.Ledger.FreshHeight(ctx)
	return fresh.Height, err == nil && fresh.Proven
}

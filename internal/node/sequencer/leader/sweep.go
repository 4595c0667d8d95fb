package leader

import (
	"iter"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// The leader removes ended orders ahead of the takers who would meet them: at each block, and after a transaction that may have ended more
// than it removed. It also has the markets pay out their fees, once in each of the ledger's batches.

const (
	// sweepShare of a block's work may go on removals, so that a mass of orders that end together shuts out no cancel.
	sweepShare = 0.5
	// After a search the next waits for searchRest times its processor time, so that no books can keep the leader searching.
	searchRest = 7
	// maxSplits bounds how often a batch stops for removals, so that cheap grants cannot break it into single transactions.
	maxSplits = 3
)

// needsSweepBefore reports whether a transaction may meet orders that one before it in the batch has ended.
func (d *drafter) needsSweepBefore(k *sketch) bool {
	return d.drafts != nil && (d.drafts.ending || d.drafts.trips) && k.places && len(d.earlier) < maxSplits
}

// tripsSwitch reports whether a transaction gives its account a last block that the leader has swept for already.
func tripsSwitch(tx frame.Tx, swept uint64) bool {
	for ops, op := tx.OpReader(), (frame.Op{}); ops.Next(&op); {
		if op.Kind == frame.CancelAfter && op.LastBlock != 0 && op.LastBlock <= swept {
			return true
		}
	}
	return false
}

type sweeper struct {
	due       bool
	through   uint64 // the last block of the orders that it last had to remove
	left      int    // removals, until the next block
	restsTo   time.Time
	blockTime time.Duration

	batchBlocks uint64
	collected   uint64 // the height when fees last were
}

func (s *sweeper) newBlock(blockWork uint64) {
	s.due, s.left = true, max(1, int(sweepShare*float64(blockWork))/exchange.RemoveWork)
}

func (r *runner) sweep() {
	s, through := &r.sweeper, r.head.Height+1 // without the clock, either of two blocks may take the next frame
	if stamp := r.stamper.next(r.inbox); stamp.IsSet() {
		through = stamp.Clock() - 1
	}
	if s.due, s.through = s.due || through > s.through, through; s.due {
		r.own(s.removals(time.Now(), r.pen.Ended(through))...)
	}
}

// removals searches, unless the block's share is used or it must rest.
func (s *sweeper) removals(now time.Time, ended iter.Seq[exchange.EndedOrder]) (ops []frame.Op) {
	if s.left == 0 || now.Before(s.restsTo) {
		return nil
	}
	took := clock.Busy(func() {
		for o := range ended {
			ops = append(ops, frame.Op{Kind: frame.RemoveEnded, Market: o.Market, Account: o.Account, OrderID: o.ID})
			if len(ops) == s.left {
				break
			}
		}
	})
	// A rest starts no earlier than the last ended, less a block: so quick searches never wait.
	from := now.Add(-s.blockTime)
	if s.restsTo.After(from) {
		from = s.restsTo
	}
	s.due, s.left, s.restsTo = false, s.left-len(ops), from.Add((1+searchRest)*took)
	return ops
}

func (r *runner) collectFees() {
	s, v := &r.sweeper, r.pen.View()
	if r.head.Height < s.collected+s.batchBlocks {
		return
	}
	s.collected = r.head.Height
	var ops []frame.Op
	for market := range uint16(len(v.Setup().Markets)) {
		if v.MarketFees(market).Gathered > 0 {
			ops = append(ops, frame.Op{Kind: frame.CollectFees, Market: market})
		}
	}
	r.own(ops...)
}

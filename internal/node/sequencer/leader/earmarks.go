package leader

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// The leader returns earmarks that have run out. It goes round and round the ring of references, a stretch in each block, and
// keeps only its place. So a miss or a new leader loses nothing, and no number of earmarks takes it more time or memory.

const (
	// placesPerBlock gets round a full ring of the default room in 512 blocks.
	placesPerBlock = 1 << 15
	// Returns may take one part in returnShare of a block's work, so that millions that run out together shut nobody out.
	returnShare = 16
	maxReturns  = 4096
)

type returner struct {
	next uint64 // the number of a reference
	left int    // returns, until the next block
}

func (r *returner) newBlock(blockWork uint64) {
	r.left = int(min(max(1, blockWork/returnShare/exchange.ReferenceWork), maxReturns))
}

// returns searches once in a block, for what has run out at a height.
func (r *returner) returns(v exchange.View, height uint64) (ops []frame.Op) {
	if r.left == 0 || !v.HasHadEarmarks() {
		return nil
	}
	oldest, end := v.OldestReference(), v.NextReference()
	for places := min(end-oldest, placesPerBlock); places > 0 && len(ops) < r.left; places-- {
		if r.next < oldest || r.next >= end {
			r.next = oldest
		}
		if e := v.RunOut(r.next, height); e != nil {
			ops = append(ops, frame.Op{Kind: frame.ReturnEarmark, Account: e.Payer, Reference: e.Reference, Lots: e.Remaining})
		}
		r.next++
	}
	r.left = 0
	return ops
}

// returnEarmarks waits while cancels go first, so that releases which an outage has held up go first too.
func (r *runner) returnEarmarks() {
	if v := r.pen.View(); r.returner.left > 0 && !v.TradingHeld() {
		r.own(r.returner.returns(v, max(r.stamper.next(r.inbox).Clock(), r.head.Height+1))...)
	}
}

package hostile

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// A feint is a cancel-all in a lane where its signer has one bid, alone at a price whose path forks at every digit.
// It costs one unit and changes nothing, since its frame has no work to remove the bid. It aims at a prefetcher that fetches for the removal.

// baitClasses returns how many sets of dealers there are. Each bids in its own rows of lanes.
func (o *Operator) baitClasses() (classes, rows int) {
	bids := min(o.room()*len(o.books.markets)/o.lanes(), 1<<digits)
	rows = (o.lanes() - lanesEach) / exchange.Groups
	return min((len(o.dealers)-1+bids-1)/bids, rows), rows
}

// baitLanes returns how many lanes each dealer bids in, and how many dealers do.
func (o *Operator) baitLanes() (each, dealers int) {
	classes, rows := o.baitClasses()
	each = rows / classes * exchange.Groups
	return each, min(len(o.dealers)-1, o.room()*len(o.books.markets)/each)
}

func (o *Operator) baitLane(dealer, nth int) int {
	classes, _ := o.baitClasses()
	return lanesEach + (nth/exchange.Groups*classes+dealer%classes)*exchange.Groups + nth%exchange.Groups
}

func (p preparer) restBait() {
	classes, _ := p.baitClasses()
	each, dealers := p.baitLanes()
	p.block(dealers*each/exchange.Groups, func(i int) tx {
		dealer, nth, price := i%dealers, i/dealers*exchange.Groups, uint64(1)
		for digit := range digits {
			price += uint64(dealer / classes >> digit & 1 << (4 * digit))
		}
		t := p.repeat(p.dealers[1+dealer], exchange.Groups, func() frame.Op {
			nth++
			return frame.Op{Kind: frame.PlaceOrder, Market: uint16(p.baitLane(dealer, nth-1)), Side: frame.Buy, Price: price, Lots: 1}
		})
		t.far = len(t.ops)
		return t
	})
}

func (o *Operator) feintTx() tx {
	each, dealers := o.baitLanes()
	dealer := o.rng.IntN(dealers)
	return o.repeat(o.dealers[1+dealer], frame.MaxOps, func() frame.Op {
		return frame.Op{Kind: frame.CancelAll, Market: uint16(o.baitLane(dealer, o.rng.IntN(each)))}
	})
}

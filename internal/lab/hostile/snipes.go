package hostile

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
)

// snipes builds the combs of [Lanes], with only each one's deepest order at its lane's best price. A taker then buys one order
// in each of many lanes. No operation names those makers, so every cell on the way to them is a miss of its own.
type snipes struct {
	built  int
	queues map[int][]tooth // by lane, oldest first
	taken  [][]int         // by dealer: the combs that lack their deepest order
	due    []int           // dealers who have enough of those
	ready  int             // orders that can be bought and leave their price open
	warm   map[int]bool    // lanes whose first order, the taker's own, has gone
}

type tooth struct{ dealer, nth int }

func (o *Operator) snipeTx() tx {
	const refill, takes = 32, 128
	s := &o.snipes
	dealers, each := o.combShape()
	if s.queues == nil {
		s.queues, s.taken, s.warm = map[int][]tooth{}, make([][]int, dealers), map[int]bool{}
	}
	place := func(dealer, nth, step int) frame.Op {
		lane := o.laneOf(dealer, nth)
		op := inMarket(lane)
		op.Kind, op.OrderID, op.Price = frame.PlaceOrder, uint32(1)<<(4*(teeth-2))>>(4*step), lanePrices[1]
		if step == teeth-1 {
			s.ready += min(len(s.queues[lane]), 1)
			op.Price, s.queues[lane] = lanePrices[0], append(s.queues[lane], tooth{dealer, nth})
		}
		return op
	}
	n := -1
	if s.built < dealers*teeth {
		dealer, step := s.built%dealers, s.built/dealers
		s.built++
		return o.repeat(o.dealers[1+dealer], each, func() frame.Op { n++; return place(dealer, n, step) })
	}
	if len(s.due) == 0 && s.ready == 0 { // as in a small state
		dealer := slices.IndexFunc(s.taken, func(combs []int) bool { return len(combs) > 0 })
		if dealer < 0 {
			return tx{}
		}
		s.due = append(s.due, dealer)
	}
	if len(s.due) > 0 {
		dealer := s.due[0]
		combs := s.taken[dealer]
		s.due, s.taken[dealer] = s.due[1:], nil
		return o.repeat(o.dealers[1+dealer], len(combs), func() frame.Op { n++; return place(dealer, combs[n], teeth-1) })
	}
	fills := 0
	t := o.repeat(o.dealers[0], min(takes, s.ready), func() frame.Op {
		lane := 0
		for len(s.queues[lane]) < 2 { // the price stays open
			lane = lanesEach + o.rng.IntN(o.lanes()-lanesEach)
		}
		if fills++; !s.warm[lane] {
			fills, s.warm[lane] = fills+1, true
		}
		s.ready--
		met := s.queues[lane][0]
		s.queues[lane], s.taken[met.dealer] = s.queues[lane][1:], append(s.taken[met.dealer], met.nth)
		if len(s.taken[met.dealer]) == refill {
			s.due = append(s.due, met.dealer)
		}
		return frame.Op{Kind: frame.PlaceOrder, Market: uint16(lane), Side: frame.Buy, TimeInForce: frame.ImmediateOrCancel, OrderID: 99, Price: lanePrices[0], Lots: 1}
	})
	t.fills = fills
	return t
}

package model

import (
	"iter"
	"math"
)

const wholeSlippage = 10_000

// orderOptions is what edition 2 adds to an order.
type orderOptions struct {
	fillOrKill, atMarket bool
	slippage, lastBlock  uint64
}

// options reads any that an order has, and leaves the flags of a plain order: those of an ioc for one that cannot rest.
func (r *reader) options(o *op) {
	if o.flags&^sellFlag != iocFlag|postOnlyFlag {
		return
	}
	o.flags &= sellFlag
	switch options := r.take(1)[0]; options {
	case 0x04, 0x06:
		o.lastBlock = r.block()
		r.bad = r.bad || o.lastBlock == 0
		if options == 0x06 {
			o.flags |= postOnlyFlag
		}
	case 0x03, 0x09, 0x0b:
		o.flags, o.fillOrKill, o.atMarket = o.flags|iocFlag, options != 0x09, options != 0x03
		if o.atMarket {
			o.slippage = r.varint()
			r.bad = r.bad || o.slippage > wholeSlippage
		}
	default:
		r.bad = true
	}
}

func (r *reader) block() uint64 {
	height := r.varint()
	r.bad = r.bad || height > math.MaxUint32
	return height
}

// inReach yields the resting orders that an incoming one reaches, in the order in which it would meet them.
func (x *Exchange) inReach(o *Order) iter.Seq[*Order] {
	return func(yield func(*Order) bool) {
		for _, q := range *x.side(o.Market, !o.Sell) {
			for at := q.orders.Front(); at != nil; at = at.Next() {
				if o.Sell && q.Price < o.Price || !o.Sell && q.Price > o.Price || !yield(at.Value.(*Order)) {
					return
				}
			}
		}
	}
}

// limitSlippage gives a market order its price, and reports whether the work was enough.
func (x *Exchange) limitSlippage(o *Order, slippage uint64) bool {
	for maker := range x.inReach(o) {
		switch slip := maker.Price * slippage / wholeSlippage; {
		case !x.canTrade(o, maker):
			if !x.payForMeeting() {
				return false
			}
			continue
		case o.Sell:
			o.Price = max(o.Price, maker.Price-slip)
		default:
			o.Price = min(o.Price, maker.Price+slip)
		}
		break
	}
	return true
}

func (x *Exchange) fillOrKill(o *Order) string {
	var met []*Order
	wanted := o.Lots
	for maker := range x.inReach(o) {
		for range 2 {
			if !x.payForMeeting() {
				return "cut_short"
			}
		}
		met = append(met, maker)
		if x.canTrade(o, maker) {
			wanted -= min(wanted, maker.Lots)
		}
		if wanted == 0 {
			break
		}
	}
	if wanted > 0 {
		return "unfilled"
	}
	for _, maker := range met {
		x.meet(o, maker)
	}
	return outcomeOK
}

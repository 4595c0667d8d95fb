//go:build !guest

package rules

import (
	"iter"
	"slices"

	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Order returns one open order by its name.
func (v View) Order(account uint64, market uint16, id uint32) (Order, bool) {
	if market == frame.AllMarkets {
		return Order{}, false
	}
	orders := v.OrdersFrom(account, market, market, id, 1)
	if len(orders) == 0 || orders[0].ID != id {
		return Order{}, false
	}
	return orders[0], true
}

// OrdersFrom returns up to limit of an account's open orders in a market, or in [frame.AllMarkets], by market
// and then id. It starts from the order with a market and an id, or the next after it, and reads little more than it returns.
func (v View) OrdersFrom(account uint64, market, fromMarket uint16, fromID uint32, limit int) (orders []Order) {
	if account >= MaxAccountNumber || limit <= 0 {
		return nil
	}
	if market != frame.AllMarkets && market > fromMarket {
		fromMarket, fromID = market, 0
	}
	v.visitOrders(uint32(account), fromMarket, market, fromID, func(number uint16, o *restingCell) bool {
		orders = append(orders, o.view(number))
		return len(orders) < limit
	})
	return orders
}

// visitOrders yields an account's orders in the markets first to last, from an id in the first, until yield returns false.
func (v View) visitOrders(account uint32, first, last uint16, fromID uint32, yield func(market uint16, o *restingCell) bool) {
	more := true
	for number := range v.marketsOf(account, first, min(last, frame.MaxMarkets-1)) {
		s := v.site(number)
		if number != first {
			fromID = 0
		}
		v.visit(s, ordersOf(account), s.orderKey(account, fromID), func(index uint64) bool {
			o := read[restingCell](v, index)
			if o.holder != s.holder(account) {
				return false
			}
			more = yield(number, o)
			return more
		})
		if !more {
			return
		}
	}
}

// marketsOf yields the founding markets from first to last, and the listed ones in which an account has orders.
func (v View) marketsOf(account uint32, first, last uint16) iter.Seq[uint16] {
	listedFrom := func(number uint16) uint16 {
		s, found := v.site(number), uint16(frame.AllMarkets)
		if number <= last {
			v.visit(s, ordersOf(account), s.orderKey(account, 0), func(index uint64) bool {
				if o := read[restingCell](v, index); o.account() == account {
					found = s.marketOf(o.holder)
				}
				return false
			})
		}
		return found
	}
	return func(yield func(uint16) bool) {
		number := first
		for ; number > last || !v.site(number).isListed; number++ {
			if number > last || !yield(number) {
				return
			}
		}
		var next [Groups]uint16
		for n := number; n < number+Groups; n++ {
			next[n%Groups] = listedFrom(n)
		}
		for number = slices.Min(next[:]); number <= last && yield(number); number = slices.Min(next[:]) {
			next[number%Groups] = listedFrom(number + Groups)
		}
	}
}

func (v View) site(market uint16) (s site) {
	s.locate(market, uint16(read[params](v, paramsIndex).markets))
	return s
}

func (o *restingCell) view(market uint16) Order {
	return Order{
		Account: uint64(o.account()), Market: market, ID: o.id, Side: o.side, Price: uint64(o.price), Lots: o.lots, PlacedLots: o.placedLots,
		LastBlock: uint64(o.lastBlock), FeeRate: uint16(o.rate),
	}
}

// Level returns all that rests at a price, which must have an order.
func (v View) Level(market uint16, side frame.Side, price uint64) Level {
	return v.depthFrom(market, side, rank(side, uint32(price)), 1)[0]
}

// Depth returns up to limit levels of one side of a market, best first.
func (v View) Depth(market uint16, side frame.Side, limit int) []Level {
	return v.depthFrom(market, side, 0, limit)
}

// DepthFrom is [View.Depth] from a price on.
func (v View) DepthFrom(market uint16, side frame.Side, price uint32, limit int) []Level {
	return v.depthFrom(market, side, rank(side, price), limit)
}

func (v View) depthFrom(market uint16, side frame.Side, fromRank uint32, limit int) (levels []Level) {
	if limit <= 0 || market >= frame.MaxMarkets {
		return nil
	}
	s := v.site(market)
	v.visit(s, s.pricesOf(side), uint64(fromRank), func(index uint64) bool {
		queue := read[queueCell](v, index)
		levels = append(levels, Level{Price: uint64(rank(side&1, uint32(queue.rank))), Lots: queue.lots, Orders: int(queue.orders)})
		return len(levels) < limit
	})
	return levels
}

// visit yields the leaves of a trie whose keys are from or higher, in rising order, until yield returns false.
func (v View) visit(s site, root slot, from uint64, yield func(index uint64) bool) {
	base := s.first
	// Below a link that is past, every key is known to be high enough.
	var below func(l link, past bool) bool
	below = func(l link, past bool) bool {
		if !l.isFork() {
			return l == 0 || !past && *read[uint64](v, l.ref().in(base)) < from || yield(l.ref().in(base))
		}
		start := 0
		if !past && from != 0 {
			leaf := l
			for leaf.isFork() {
				leaf = read[fork](v, leaf.ref().in(base)).first()
			}
			shared, wanted := *read[uint64](v, leaf.ref().in(base))>>l.shift()>>4, from>>l.shift()>>4
			if shared < wanted {
				return true
			}
			if past = shared > wanted; !past {
				start = int(l.digit(from))
			}
		}
		for i, child := range read[fork](v, l.ref().in(base))[start:] {
			if !below(child, past || i > 0) {
				return false
			}
		}
		return true
	}
	below(read[fork](v, root.cell.in(base))[root.entry], false)
}

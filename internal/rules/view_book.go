//go:build !guest

package rules

import (
	"cmp"
	"slices"

	"github.com/tidewell/quayside/internal/frame"
)

// Order is an open order.
type Order struct {
	Account    uint64
	Market     uint8
	ID         uint32
	Side       frame.Side
	Price      uint64
	Lots       uint64 // not yet filled
	PlacedLots uint64
}

func (o *orderCell) view() Order {
	return Order{
		Account: uint64(o.account), Market: o.market, ID: o.id, Side: frame.Side(o.side),
		Price: uint64(o.price), Lots: o.lots, PlacedLots: o.placedLots,
	}
}

// Order returns one open order by its name.
func (v View) Order(account uint64, market uint8, id uint32) (Order, bool) {
	x := exchange{host: &Host{State: v.store}}
	var order orderCell
	if x.findOrder(v.account(account), market, id, &order).at == 0 {
		return Order{}, false
	}
	return order.view(), true
}

// Orders returns an account's open orders in a market, or in
// [frame.AllMarkets], by market and then id. There are at most [MaxOpenOrders].
func (v View) Orders(account uint64, market uint8) []Order {
	var orders []Order
	var visit func(at ref, depth int)
	visit = func(at ref, depth int) {
		if at == 0 {
			return
		}
		order := read[orderCell](v, at.in(orderRegion))
		if market == frame.AllMarkets || order.market == market {
			orders = append(orders, order.view())
		}
		for branch, child := range order.children {
			if market == frame.AllMarkets || depth >= marketDigits || branch == int(market>>(2*depth)&3) {
				visit(child, depth+1)
			}
		}
	}
	visit(v.account(account).orders, 0)
	slices.SortFunc(orders, func(a, b Order) int {
		return cmp.Or(cmp.Compare(a.Market, b.Market), cmp.Compare(a.ID, b.ID))
	})
	return orders
}

// Level is all the orders at one price.
type Level struct {
	Price  uint64
	Lots   uint64
	Orders int
}

// Depth returns up to limit levels of one side of a market, best first.
func (v View) Depth(market uint8, side frame.Side, limit int) []Level {
	var levels []Level
	var visit func(at ref, depth int)
	visit = func(at ref, depth int) {
		switch {
		case at == 0 || len(levels) >= limit:
		case depth == trieDepth:
			level := read[levelCell](v, at.in(bookRegion))
			levels = append(levels, Level{Price: uint64(level.price), Lots: level.lots, Orders: int(level.orders)})
		default:
			for _, child := range read[table](v, at.in(bookRegion)) {
				visit(child, depth+1)
			}
		}
	}
	visit(read[marketCell](v, marketsStart+uint64(market)).trie[side&1], 0)
	return levels
}

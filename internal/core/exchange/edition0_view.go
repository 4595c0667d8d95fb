//go:build !guest

package exchange

import (
	"cmp"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
)

func (o *orderCell) view() Order {
	return Order{
		Account: uint64(o.account), Market: o.market, ID: o.id, Side: frame.Side(o.side),
		Price: uint64(o.price), Lots: o.lots, PlacedLots: o.placedLots,
	}
}

func (v View) sharedOrder(account uint64, market uint8, id uint32) (Order, bool) {
	x := exchange{host: &Host{State: v.store}}
	var order orderCell
	if x.findOrder(v.account(account), market, id, &order).at == 0 {
		return Order{}, false
	}
	return order.view(), true
}

func (v View) sharedOrdersFrom(account uint64, market, fromMarket uint8, fromID uint32, limit int) []Order {
	var orders []Order
	var visit func(at ref, depth int)
	visit = func(at ref, depth int) {
		if at == 0 {
			return
		}
		order := read[orderCell](v, at.in(orderRegion))
		wanted := market == frame.AllMarkets || order.market == market
		if wanted && cmp.Or(cmp.Compare(order.market, fromMarket), cmp.Compare(order.id, fromID)) >= 0 {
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
	return orders[:max(0, min(limit, len(orders)))]
}

func (v View) sharedDepth(market uint8, side frame.Side, limit int) []Level {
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

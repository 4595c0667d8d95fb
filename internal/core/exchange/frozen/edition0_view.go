package frozen

import (
	"cmp"
	"slices"
	"unsafe"

	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/exchange/host"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// SharedBooks reads the books of edition 0. Every other cell of an old state is where the present rules keep it.
type SharedBooks struct{ Store *state.Store }

func read[T any](v SharedBooks, index uint64) *T {
	return (*T)(unsafe.Pointer(v.Store.Get(state.Index(index))))
}

func (v SharedBooks) account(number uint64) *accountCell {
	return read[accountCell](v, accountRegion|min(number, MaxAccounts))
}

// InUse reports whether the state's orders are in them, as they are until some way through the move to edition 1.
func (v SharedBooks) InUse() bool { return read[params](v, paramsIndex).version == sharedBooks }

// Room returns how full they are.
func (v SharedBooks) Room() (used, limit uint64) {
	x := exchange{counters: *read[counters](v, countersIndex)}
	return uint64(x.booksUsed()), uint64(read[params](v, paramsIndex).room.Orders)
}

// Extents returns where their cells can be.
func (v SharedBooks) Extents() []state.Extent {
	c := read[counters](v, countersIndex)
	return []state.Extent{
		{First: state.Index(orderRegion + 1), End: state.Index(c.orders.last.in(orderRegion) + 1)},
		{First: state.Index(bookRegion + 1), End: state.Index(c.book.last.in(bookRegion) + 1)},
	}
}

func (o *orderCell) view() Order {
	return Order{
		Account: uint64(o.account), Market: uint16(o.market), ID: o.id, Side: frame.Side(o.side),
		Price: uint64(o.price), Lots: o.lots, PlacedLots: o.placedLots,
	}
}

// Order returns one open order by its name.
func (v SharedBooks) Order(account uint64, market uint16, id uint32) (Order, bool) {
	x := exchange{host: NewHost(host.On(v.Store, nil))}
	var order orderCell
	if market >= allMarkets || x.findOrder(v.account(account), uint8(market), id, &order).at == 0 {
		return Order{}, false
	}
	return order.view(), true
}

// OrdersFrom returns up to limit of an account's orders, by market and then id, from a name on.
func (v SharedBooks) OrdersFrom(account uint64, market, fromMarket uint16, fromID uint32, limit int) []Order {
	var orders []Order
	var visit func(at ref, depth int)
	visit = func(at ref, depth int) {
		if at == 0 {
			return
		}
		order := read[orderCell](v, at.in(orderRegion))
		wanted := market == frame.AllMarkets || uint16(order.market) == market
		if wanted && cmp.Or(cmp.Compare(uint16(order.market), fromMarket), cmp.Compare(order.id, fromID)) >= 0 {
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

// Depth returns up to limit levels of one side of a market, best first.
func (v SharedBooks) Depth(market uint16, side frame.Side, limit int) []Level {
	return v.DepthFrom(market, side, rank(side&1, 0), limit)
}

// DepthFrom is [SharedBooks.Depth] from a price on.
func (v SharedBooks) DepthFrom(market uint16, side frame.Side, price uint32, limit int) []Level {
	var levels []Level
	var visit func(at ref, depth int, digits uint32)
	visit = func(at ref, depth int, digits uint32) {
		switch {
		case at == 0 || len(levels) >= limit || digits < rank(side&1, price)>>(4*(trieDepth-depth)):
		case depth == trieDepth:
			level := read[levelCell](v, at.in(bookRegion))
			levels = append(levels, Level{Price: uint64(level.price), Lots: level.lots, Orders: int(level.orders)})
		default:
			for i, child := range read[table](v, at.in(bookRegion)) {
				visit(child, depth+1, digits<<4|uint32(i))
			}
		}
	}
	visit(read[marketCell](v, marketsStart+uint64(market)).trie[side&1], 0, 0)
	return levels
}

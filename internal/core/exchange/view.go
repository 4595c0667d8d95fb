package exchange

import (
	"math"

	"github.com/tidewell/quayside/internal/core/exchange/frozen"
	"github.com/tidewell/quayside/internal/core/exchange/rules"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// View reads a state of any edition. Any number of goroutines may use one while nobody writes to its store.
//
// Each edition's layout extends that of the one before, so the present one's view reads them all. The methods here are
// the exceptions, which edition 0 needs.
type View struct {
	rules.View
	shared frozen.SharedBooks
}

// NewView returns a view of store.
func NewView(store *state.Store) View {
	return View{rules.NewView(store), frozen.SharedBooks{Store: store}}
}

type books interface {
	Order(account uint64, market uint16, id uint32) (Order, bool)
	OrdersFrom(account uint64, market, fromMarket uint16, fromID uint32, limit int) []Order
	Depth(market uint16, side frame.Side, limit int) []Level
	DepthFrom(market uint16, side frame.Side, price uint32, limit int) []Level
}

func (v View) books() books {
	if v.SharesBooks() {
		return v.shared
	}
	return v.View
}

// SharesBooks reports whether the markets share their cells, as in edition 0.
func (v View) SharesBooks() bool { return v.shared.InUse() }

// Order returns one open order by its name.
func (v View) Order(account uint64, market uint16, id uint32) (Order, bool) {
	return v.books().Order(account, market, id)
}

// Orders returns an account's open orders in a market, or in
// [frame.AllMarkets], by market and then id. There are at most [MaxOpenOrders].
func (v View) Orders(account uint64, market uint16) []Order {
	return v.OrdersFrom(account, market, 0, 0, math.MaxInt)
}

// OrdersFrom returns up to limit of [View.Orders], from the order with a market and an id, or
// the next after it. Unless the chain is of edition 0, it reads little more than it returns.
func (v View) OrdersFrom(account uint64, market, fromMarket uint16, fromID uint32, limit int) []Order {
	return v.books().OrdersFrom(account, market, fromMarket, fromID, limit)
}

// Depth returns up to limit levels of one side of a market, best first.
func (v View) Depth(market uint16, side frame.Side, limit int) []Level {
	return v.books().Depth(market, side, limit)
}

// DepthFrom is [View.Depth] from a price on.
func (v View) DepthFrom(market uint16, side frame.Side, price uint32, limit int) []Level {
	return v.books().DepthFrom(market, side, price, limit)
}

// Room returns how full the key table, the books and the outbox are. If each market has its own room, books is the fullest's.
func (v View) Room() (keys, books, outbox Usage) {
	keys, books, outbox = v.View.Room()
	if v.SharesBooks() {
		books.Used, books.Limit = v.shared.Room()
	}
	return keys, books, outbox
}

// KeyFee returns what the next add_key costs. Edition 0 has no spare keys to charge more for.
func (v View) KeyFee() uint64 {
	if v.Edition() == 0 {
		return v.Setup().Fees.AddKey
	}
	return v.View.KeyFee()
}

// Extents returns where a state can have cells that are not empty. It reads only the first 2^[HeadBits] cells.
func (v View) Extents() []state.Extent { return append(v.View.Extents(), v.shared.Extents()...) }

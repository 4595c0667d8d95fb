package exchange

import (
	"iter"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
)

// Ended is what a reader must leave out of one state's books: the orders that can no longer trade. It never changes.
type Ended struct {
	byAccount map[uint64][]EndedOrder
	names     map[orderName]bool
	levels    map[bookSide]map[uint64]Level // what is live at each price that has an ended order
}

type orderName struct {
	account uint64
	id      uint32
	market  uint16
}

type bookSide struct {
	market uint16
	side   frame.Side
}

// FindEnded returns the orders that can trade in no block after height.
func FindEnded(f *Finder, v View, height uint64) *Ended {
	e := &Ended{byAccount: map[uint64][]EndedOrder{}, names: map[orderName]bool{}, levels: map[bookSide]map[uint64]Level{}}
	for o := range f.Ended(v.View, height) {
		e.byAccount[o.Account] = append(e.byAccount[o.Account], o)
		e.names[orderName{o.Account, o.ID, o.Market}] = true
		side := bookSide{o.Market, o.Side}
		if e.levels[side] == nil {
			e.levels[side] = map[uint64]Level{}
		}
		level, seen := e.levels[side][o.Price]
		if !seen {
			level = v.Level(o.Market, o.Side, o.Price)
		}
		level.Lots -= o.Lots
		level.Orders--
		e.levels[side][o.Price] = level
	}
	return e
}

// Count returns how many orders have ended.
func (e *Ended) Count() int { return len(e.names) }

// Of returns an account's ended orders.
func (e *Ended) Of(account uint64) []EndedOrder { return e.byAccount[account] }

// All yields every account's.
func (e *Ended) All() iter.Seq[EndedOrder] {
	return func(yield func(EndedOrder) bool) {
		for _, orders := range e.byAccount {
			for _, o := range orders {
				if !yield(o) {
					return
				}
			}
		}
	}
}

// Levels returns what is live at each price of one side that has an ended order.
func (e *Ended) Levels(market uint16, side frame.Side) map[uint64]Level {
	return e.levels[bookSide{market, side}]
}

// LiveOrders returns the first limit of [View.Orders] that have not ended. The view is of the state that was searched.
func (e *Ended) LiveOrders(v View, account uint64, market uint16, limit int) []Order {
	orders := v.OrdersFrom(account, market, 0, 0, limit+len(e.Of(account)))
	orders = slices.DeleteFunc(orders, func(o Order) bool { return e.names[orderName{o.Account, o.ID, o.Market}] })
	return orders[:min(limit, len(orders))]
}

// LiveDepth is [View.Depth] without the ended orders.
func (e *Ended) LiveDepth(v View, market uint16, side frame.Side, limit int) []Level {
	changed := e.Levels(market, side)
	levels := v.Depth(market, side, limit+len(changed))
	for i := range levels {
		if live, ok := changed[levels[i].Price]; ok {
			levels[i] = live
		}
	}
	levels = slices.DeleteFunc(levels, func(l Level) bool { return l.Orders == 0 })
	return levels[:min(limit, len(levels))]
}

package leader

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

const (
	// maxCancelled is how many orders one transaction's work can remove.
	maxCancelled = frame.TxWork/exchange.CancelWork - 1
	// searchedOrders of an account's unposted ones are searched for each cancel-all.
	searchedOrders = 4 * maxCancelled
	// forGood is the last block of a transaction that names none.
	forGood = math.MaxUint64
)

// ordersToCancel returns how many orders a transaction's cancel-alls could find, up to what they could remove.
// It gets the work for those, since a stranger's order that took them in the preview may yet expire.
// So may an earlier cancel-all, whose work therefore covers an order only until its last block.
func (b *builder) ordersToCancel(tx *frame.Tx) uint32 {
	count, until := 0, cmp.Or(tx.LastBlock, forGood)
	b.view.Read(func(posted exchange.View) {
		b.unposted.count(posted)
		key, known := posted.Key(tx.Key)
		for ops, op := tx.OpReader(), (frame.Op{}); known && ops.Next(&op); {
			if op.Kind == frame.CancelAll {
				count += b.covered.extend(posted, ordersOf{key.Account, op.Market}, maxCancelled-count, until)
				count += b.unposted.cover(ordersOf{key.Account, op.Market}, maxCancelled-count, until)
			}
		}
	})
	return uint32(count)
}

// ordersOf is an account's orders in one market, or in all.
type ordersOf struct {
	account uint64
	market  uint16
}

// covered holds the last posted order that a cancel-all has had work for since the last block, so that none is counted twice.
type covered map[ordersOf]coverage

type coverage struct {
	last  exchange.Order
	until uint64
}

// extend covers up to limit more orders, and returns how many.
func (c covered) extend(posted exchange.View, of ordersOf, limit int, until uint64) int {
	last, repeated := exchange.Order{}, 0
	if c[of].until >= until {
		last, repeated = c[of].last, 1
	}
	orders := posted.OrdersFrom(of.account, of.market, last.Market, last.ID, limit+repeated)
	if len(orders) == 0 {
		return 0
	}
	c[of] = coverage{orders[len(orders)-1], until}
	return len(orders) - repeated
}

// placement is an order that may rest.
type placement struct {
	ticket, key uint64
	market      uint16
	covered     uint64 // until this block
}

// unposted holds the orders that are in the backlog, which bounds them, until a cancel-all that cannot expire has had work for them.
// Their accounts are looked up only once a cancel-all comes.
type unposted struct {
	recent    []placement
	byAccount map[uint64][]placement
}

func (u *unposted) add(tx *frame.Tx, ticket uint64) {
	for ops, op := tx.OpReader(), (frame.Op{}); ops.Next(&op); {
		if op.Kind == frame.PlaceOrder && (op.TimeInForce == frame.GoodTillCancelled || op.TimeInForce == frame.PostOnly) {
			u.recent = append(u.recent, placement{ticket: ticket, key: tx.Key, market: op.Market})
		}
	}
}

// count files the recent orders under their accounts.
func (u *unposted) count(posted exchange.View) {
	for _, order := range u.recent {
		if key, known := posted.Key(order.key); known {
			u.byAccount[key.Account] = append(u.byAccount[key.Account], order)
		}
	}
	u.recent = u.recent[:0]
}

// cover marks up to limit more orders, and returns how many. It looks at an account's newest only, so that no cancel-all takes long.
func (u *unposted) cover(of ordersOf, limit int, until uint64) (count int) {
	orders := u.byAccount[of.account]
	older := max(0, len(orders)-searchedOrders)
	for i := older; i < len(orders) && count < limit; i++ {
		if order := &orders[i]; order.covered < until && (of.market == frame.AllMarkets || of.market == order.market) {
			order.covered, count = until, count+1
		}
	}
	left := slices.DeleteFunc(orders[older:], func(order placement) bool { return order.covered == forGood })
	u.keep(of.account, orders[:older+len(left)])
	return count
}

// forget drops the orders that are posted, which are those up to a ticket.
func (u *unposted) forget(ticket uint64) {
	after := func(orders []placement) []placement {
		first, _ := slices.BinarySearchFunc(orders, ticket+1, func(order placement, next uint64) int { return cmp.Compare(order.ticket, next) })
		return slices.Delete(orders, 0, first)
	}
	u.recent = after(u.recent)
	for account, orders := range u.byAccount {
		u.keep(account, after(orders))
	}
}

func (u *unposted) keep(account uint64, orders []placement) {
	if len(orders) == 0 {
		delete(u.byAccount, account)
	} else {
		u.byAccount[account] = orders
	}
}

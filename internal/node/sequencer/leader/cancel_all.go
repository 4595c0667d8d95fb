package leader

import (
	"cmp"
	"math"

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
func (b *builder) ordersToCancel(posted exchange.View, tx *frame.Tx, account uint64) uint32 {
	count, until := 0, cmp.Or(tx.LastBlock, forGood)
	for ops, op := tx.OpReader(), (frame.Op{}); ops.Next(&op); {
		if op.Kind == frame.CancelAll {
			count += b.covered.extend(posted, ordersOf{account, op.Market}, maxCancelled-count, until)
			count += b.unposted.cover(ordersOf{account, op.Market}, maxCancelled-count, until)
		}
	}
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

// placementsPerPage are made and dropped together, and so are accountsPerPage.
const placementsPerPage, accountsPerPage = 1 << 12, keysPerPage

// placement is an order that may rest.
type placement struct {
	ticket  uint64
	before  uint64 // the account's last placement before it
	covered uint64 // until this block
	market  uint16
}

// unposted holds the orders that are in the backlog, which bounds them, until a cancel-all that cannot expire has had work for them.
// Each leads to its account's one before. So neither a block nor a rare cancel-all has to go through them all, while answers wait.
type unposted struct {
	pages []*[placementsPerPage]placement
	// Placements are numbered from 1. So many are in pages that were dropped, and so many have been added.
	dropped, added uint64
	newest         []*[accountsPerPage]uint64
	posted         uint64 // the last ticket that is
}

func (u *unposted) newestOf(account uint64) *uint64 {
	page := int(account / accountsPerPage)
	for len(u.newest) <= page {
		u.newest = append(u.newest, nil)
	}
	if u.newest[page] == nil {
		u.newest[page] = new([accountsPerPage]uint64)
	}
	return &u.newest[page][account%accountsPerPage]
}

func (u *unposted) at(number uint64) *placement {
	i := number - 1 - u.dropped
	return &u.pages[i/placementsPerPage][i%placementsPerPage]
}

func (u *unposted) add(tx *frame.Tx, account, ticket uint64) {
	for ops, op := tx.OpReader(), (frame.Op{}); ops.Next(&op); {
		if op.Kind != frame.PlaceOrder || !op.TimeInForce.Rests() {
			continue
		}
		if u.added%placementsPerPage == 0 {
			u.pages = append(u.pages, new([placementsPerPage]placement))
		}
		newest := u.newestOf(account)
		u.added++
		*u.at(u.added), *newest = placement{ticket: ticket, before: *newest, market: op.Market}, u.added
	}
}

// cover marks up to limit more orders, and returns how many. It looks at an account's newest only, so that no cancel-all takes long.
func (u *unposted) cover(of ordersOf, limit int, until uint64) (count int) {
	link := u.newestOf(of.account)
	for searched := 0; searched < searchedOrders && count < limit && *link > u.dropped && u.at(*link).ticket > u.posted; searched++ {
		order := u.at(*link)
		if order.covered < until && (of.market == frame.AllMarkets || of.market == order.market) {
			order.covered, count = until, count+1
		}
		if order.covered == forGood {
			*link = order.before
		} else {
			link = &order.before
		}
	}
	return count
}

// forget drops the orders that are posted, which are those up to a ticket.
func (u *unposted) forget(ticket uint64) {
	for u.posted = ticket; u.added-u.dropped >= placementsPerPage && u.pages[0][placementsPerPage-1].ticket <= ticket; {
		u.pages[0], u.pages, u.dropped = nil, u.pages[1:], u.dropped+placementsPerPage
	}
}

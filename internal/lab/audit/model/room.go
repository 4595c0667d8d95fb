package model

import (
	"math/bits"
	"slices"
)

const (
	// priceDigits is the depth of a side's trie: a table for each hex digit of a price.
	priceDigits = 8
	// clearedEach is the paid withdrawals that a new one takes out of the outbox.
	clearedEach = 2
)

// Room is the limits on the whole state.
type Room struct{ NewKeys, Orders, Outbox, CrowdFee, References uint64 }

// Crowded counts what was refused for each kind of room, and the crowd fees paid.
type Crowded struct {
	Keys     int64 `json:"keys"`
	Books    int64 `json:"books"`
	Outbox   int64 `json:"outbox"`
	Balances int64 `json:"balances"`
	Fees     int64 `json:"fees"`
}

// usage is how much room is taken.
type usage struct {
	newKeys, orders uint64
	cells           uint64         // of the books
	markets         []share        // nil while the books have their room in common
	listed          [groups]uint64 // the orders and grants in each group's listed markets
	grown           [groups]uint64 // each group's room, if it has ever taken from the reserve
	cleared, paid   uint64         // withdrawals
	mayPassOutbox   bool           // the running transaction is forced, and has made no withdrawal
}

// share is one market's room for orders.
type share struct{ orders, limit uint64 }

const maxShare = 1 << 25

// shareOut gives each market its own room.
func (x *Exchange) shareOut() {
	for _, book := range x.books {
		var orders uint64
		for _, q := range slices.Concat(book[0], book[1]) {
			orders += uint64(q.orders.Len())
		}
		limit := max(x.terms.Room.Orders/uint64(len(x.books)), 2*orders, 1)
		x.used.markets = append(x.used.markets, share{orders, min(limit, maxShare)})
	}
}

// bookRoom returns the room that a market's orders take from.
func (x *Exchange) bookRoom(market uint16) share {
	if int(market) >= x.foundingMarkets {
		return share{x.used.listed[market%groups], x.groupRoom(market % groups)}
	}
	if x.used.markets != nil {
		return x.used.markets[market]
	}
	return share{max(x.used.orders, x.used.cells), x.terms.Room.Orders}
}

func (x *Exchange) evenShare() uint64 { return max(min(x.terms.Room.Orders, maxShare)/groups, 1) }

func (x *Exchange) groupRoom(group uint16) uint64 {
	return max(x.used.grown[group], (3*x.evenShare()+3)/4)
}

// reserve is the listed markets' room that no group has.
func (x *Exchange) reserve() uint64 {
	left := groups * x.evenShare()
	for group := range uint16(groups) {
		left -= x.groupRoom(group)
	}
	return left
}

func (x *Exchange) countOrder(market uint16, change int) {
	x.used.orders += uint64(change)
	if int(market) >= x.foundingMarkets {
		x.used.listed[market%groups] += uint64(change)
		if room := x.bookRoom(market); room.orders > room.limit {
			x.used.grown[market%groups] = room.limit + min(max(x.evenShare()/16, 1), x.reserve())
		}
	} else if x.used.markets != nil {
		x.used.markets[market].orders += uint64(change)
	}
}

func fits(ok bool, refusals *int64) bool {
	if !ok {
		*refusals++
	}
	return ok
}

func (x *Exchange) roomForKey() bool {
	return fits(x.used.newKeys < x.terms.Room.NewKeys, &x.Crowded.Keys)
}

// keyFee returns what add_key costs, and whether it takes one of a full table's spare keys.
func (x *Exchange) keyFee() (fee uint64, spare bool) {
	if x.terms.Edition == 0 || x.used.newKeys < x.terms.Room.NewKeys {
		return x.terms.AddKeyFee, false
	}
	taken := x.used.newKeys - x.terms.Room.NewKeys
	lot := (uint64(len(x.Keys)) - taken) / 65_536 * 256
	if taken >= feeSteps*lot || x.terms.AddKeyFee >= 1<<48 {
		return 0, false
	}
	return max(x.terms.AddKeyFee, 1) << (taken / lot), true
}

func (x *Exchange) roomForOrder(market uint16) bool {
	room := x.bookRoom(market)
	grows := int(market) >= x.foundingMarkets && !x.inTurn() && x.reserve() > 0
	return fits(room.orders < room.limit || grows, &x.Crowded.Books)
}

// inOutbox counts the withdrawals that take room. Before edition 2, a paid one does until it is cleared.
func (x *Exchange) inOutbox() uint64 {
	made, gone := uint64(len(x.Withdrawals)), x.used.cleared
	if x.terms.Edition >= 2 {
		gone = max(gone, min(x.used.paid, made))
	}
	return made - gone
}

func (x *Exchange) roomForWithdrawal() bool {
	return fits(x.used.mayPassOutbox || x.inOutbox() < x.terms.Room.Outbox, &x.Crowded.Outbox)
}

func (x *Exchange) roomForWaiver() bool {
	return fits(x.terms.Edition < 2 || x.used.mayPassOutbox || 2*x.inOutbox() <= x.terms.Room.Outbox, &x.Crowded.Outbox)
}

func (x *Exchange) clearPaid() {
	x.used.cleared = max(x.used.cleared, min(x.used.cleared+clearedEach, x.used.paid, uint64(len(x.Withdrawals))))
}

// ownCells returns the cells that only the level at this place needs: its own, and a
// table for each leading part of its price that no other level has.
func (s side) ownCells(at int) uint64 {
	shared := 0 // tables
	for _, neighbour := range [...]int{at - 1, at + 1} {
		if neighbour >= 0 && neighbour < len(s) {
			shared = max(shared, 1+bits.LeadingZeros32(uint32(s[at].Price^s[neighbour].Price))/4)
		}
	}
	return uint64(1 + priceDigits - shared)
}

func (x *Exchange) crowdFee(market uint16, ioc bool) uint64 {
	room := x.bookRoom(market)
	if int(market) >= x.foundingMarkets {
		room.limit = x.evenShare()
	}
	if ioc || room.orders <= room.limit/2 {
		return 0
	}
	return x.terms.Room.CrowdFee
}

// checkFunds says whether an account has an amount available, and a fee beside it.
func (x *Exchange) checkFunds(account uint64, asset uint16, amount, fee uint64) string {
	if x.spendable(account, asset) < amount {
		return outcomeFunds
	}
	spare := x.spendable(account, feeAsset)
	if asset == feeAsset {
		spare -= amount
	}
	if spare < fee {
		return x.lacksFee()
	}
	return outcomeOK
}

func (x *Exchange) payCrowdFee(account, fee uint64) {
	if fee > 0 {
		x.Crowded.Fees++
		x.payForRoom(account, fee)
	}
}

// payForRoom burns a fee, or under edition 0 pays it to account 0.
func (x *Exchange) payForRoom(account, fee uint64) bool {
	if x.terms.Edition == 0 {
		return x.move(account, feeAccount, feeAsset, fee)
	}
	source := x.balance(account, feeAsset)
	if source.Available < fee {
		return false
	}
	source.Available -= fee
	return true
}

func (x *Exchange) inTurn() bool { return x.barred.amounts != nil }

package model

import "math/bits"

const (
	// priceDigits is the depth of a side's trie: a table for each hex digit of a price.
	priceDigits = 8
	// clearedEach is the paid withdrawals that a new one takes out of the outbox.
	clearedEach = 2
)

// Room is the limits on the whole state.
type Room struct{ NewKeys, Orders, Outbox, CrowdFee uint64 }

// Crowded counts what was refused for each kind of room, and the crowd fees paid.
type Crowded struct {
	Keys   int64 `json:"keys"`
	Books  int64 `json:"books"`
	Outbox int64 `json:"outbox"`
	Fees   int64 `json:"fees"`
}

// usage is how much room is taken.
type usage struct {
	newKeys, orders uint64
	cells           uint64 // of the books
	cleared, paid   uint64 // withdrawals
	mayPassOutbox   bool   // the running transaction is forced, and has made no withdrawal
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

func (x *Exchange) roomForOrder() bool {
	return fits(max(x.used.orders, x.used.cells) < x.terms.Room.Orders, &x.Crowded.Books)
}

func (x *Exchange) roomForWithdrawal() bool {
	return fits(x.used.mayPassOutbox || uint64(len(x.Withdrawals))-x.used.cleared < x.terms.Room.Outbox, &x.Crowded.Outbox)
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

func (x *Exchange) crowdFee(ioc bool) uint64 {
	if ioc || max(x.used.orders, x.used.cells) <= x.terms.Room.Orders/2 {
		return 0
	}
	return x.terms.Room.CrowdFee
}

// affords reports whether an account has an amount available, and a fee beside it.
func (x *Exchange) affords(account uint64, asset uint8, amount, fee uint64) bool {
	have := x.balance(account, asset).Available
	if asset == feeAsset {
		return have >= amount && have-amount >= fee
	}
	return have >= amount && x.balance(account, feeAsset).Available >= fee
}

func (x *Exchange) payCrowdFee(account, fee uint64) {
	if fee > 0 {
		x.Crowded.Fees++
		x.move(account, feeAccount, feeAsset, fee)
	}
}

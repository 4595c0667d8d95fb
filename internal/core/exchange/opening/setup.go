//go:build !guest

package opening

import (
	"cmp"
	"fmt"
)

// Setup is what the exchange is founded with.
type Setup struct {
	Assets  int // how many; they are numbered from 0
	Markets []Market
	Fees    Fees
	Room    Room   // the zero value means DefaultRoom
	Edition uint32 // of the rules, at first
	// DayBlocks is how many blocks make a day, and ReferenceRoom how many
	// references can be remembered at once. For either, 0 means the default.
	DayBlocks, ReferenceRoom uint32
	// Width is how many times its span a turn's work may be, from edition 2 on. With 0 or 1 there are no turns.
	Width uint32
}

// The defaults of a [Setup].
const (
	DefaultDayBlocks     = 43_200
	DefaultReferenceRoom = 1 << 24
)

// DefaultRoom returns the room of docs/operators/parameters.md.
func DefaultRoom() Room {
	return Room{NewKeys: 1 << 21, Orders: 1 << 22, CrowdFee: 100, Outbox: 1 << 20}
}

// Market is one order book. An order for n lots at price p trades n×Lot units
// of Base for n×p×Tick units of Quote, so nothing is ever rounded.
type Market struct {
	Base, Quote uint16
	Lot, Tick   uint64
}

// Validate says what is wrong with a setup, if anything.
func (s Setup) Validate() error {
	if s.Assets < 1 || s.Assets > MaxAssets {
		return fmt.Errorf("there are %d assets, and must be 1 to %d", s.Assets, MaxAssets)
	}
	if len(s.Markets) > MaxMarkets {
		return fmt.Errorf("there are %d markets, and the limit is %d", len(s.Markets), MaxMarkets)
	}
	if r := cmp.Or(s.Room, DefaultRoom()); min(r.Orders, r.Outbox) < 1 || max(r.NewKeys, r.Orders, r.Outbox) > MaxRoom {
		return fmt.Errorf("there is room for %d new keys, %d orders and %d withdrawals: the last two must be at least 1, and none over %d",
			r.NewKeys, r.Orders, r.Outbox, MaxRoom)
	}
	if s.Width > 1 && s.Edition < 2 {
		return fmt.Errorf("a width of %d needs edition 2 of the rules, and these are edition %d", s.Width, s.Edition)
	}
	if s.Width > MaxWidth {
		return fmt.Errorf("the width is %d, and the limit is %d", s.Width, MaxWidth)
	}
	if s.ReferenceRoom > MaxRoom {
		return fmt.Errorf("there is room for %d references, and the limit is %d", s.ReferenceRoom, MaxRoom)
	}
	for number, m := range s.Markets {
		switch {
		case int(max(m.Base, m.Quote)) >= s.Assets:
			return fmt.Errorf("market %d names asset %d, but there are only %d", number, max(m.Base, m.Quote), s.Assets)
		case m.Base == m.Quote:
			return fmt.Errorf("market %d trades asset %d for itself", number, m.Base)
		case m.Lot == 0 || m.Tick == 0:
			return fmt.Errorf("market %d has a lot of %d and a tick of %d, and neither may be zero", number, m.Lot, m.Tick)
		}
	}
	return nil
}

// Account is an account that exists from genesis. Account n has key n.
type Account struct {
	PublicKey [32]byte
	Holdings  []Holding // in rising order of asset
}

// Holding is an opening balance.
type Holding struct {
	Asset  uint16
	Amount uint64
}

// Summary is what a list of opening accounts adds up to.
type Summary struct {
	Accounts uint64
	Totals   []uint64 // by asset
}

// Add counts the next account, or says what is wrong with it.
func (s *Summary) Add(account Account) error {
	if s.Accounts == MaxAccounts {
		return fmt.Errorf("there are more than %d accounts", MaxAccounts)
	}
	for i, h := range account.Holdings {
		switch {
		case int(h.Asset) >= len(s.Totals):
			return fmt.Errorf("account %d holds asset %d, but there are only %d", s.Accounts, h.Asset, len(s.Totals))
		case i > 0 && h.Asset <= account.Holdings[i-1].Asset:
			return fmt.Errorf("account %d lists asset %d twice or out of order", s.Accounts, h.Asset)
		case s.Totals[h.Asset]+h.Amount < h.Amount:
			return fmt.Errorf("account %d takes the total of asset %d past 64 bits", s.Accounts, h.Asset)
		}
		s.Totals[h.Asset] += h.Amount
	}
	s.Accounts++
	return nil
}

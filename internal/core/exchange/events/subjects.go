//go:build !guest

package events

import "github.com/tidewell/quayside/internal/core/frame"

// Key is an entry of the key table.
type Key struct {
	Index        uint64
	PublicKey    [32]byte
	Account      uint64
	NextSequence uint64
	NextForced   uint64 // the next sequence number for a forced transaction
	TradeOnly    bool
	Limited      bool // it places orders only under grants
	Paying       bool // it only transfers, up to a daily amount
	Owner        bool // of a guarded account
	Revoked      bool
	First        bool // the account was opened with it
}

// HasFullRights is true of a guarded account's owners too, though they need each other's approval.
func (k Key) HasFullRights() bool { return !k.TradeOnly && !k.Paying }

// Withdrawal is an entry of the outbox.
type Withdrawal struct {
	Number uint64
	frame.Withdrawal
}

// Order is an open order.
type Order struct {
	Account    uint64
	Market     uint16
	ID         uint32
	Side       frame.Side
	Price      uint64
	Lots       uint64 // not yet filled
	PlacedLots uint64
	LastBlock  uint64 // 0 for none
	FeeRate    uint16 // that it pays, in parts of [frame.FeeScale]
}

// Level is all the orders at one price.
type Level struct {
	Price  uint64
	Lots   uint64
	Orders int
}

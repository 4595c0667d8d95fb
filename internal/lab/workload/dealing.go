package workload

import (
	"math/rand/v2"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Dealing draws the transactions of a few accounts that quote, replace and trade in the same narrow books,
// through trading keys that they add, limit and revoke. Evenly random operations seldom get that far.
type Dealing struct {
	Random    *rand.Rand
	View      exchange.View // its accounts' first keys have their numbers
	PublicKey [32]byte      // of every key that is added
	Height    uint64        // of the block that will take them, or 0 for no order or switch to have a last block
	Markets   []uint16      // three to deal in; by default, the first
}

// Next returns a usable key, and operations for it that the edition in force can read.
func (d Dealing) Next() (key uint64, ops []frame.Op) {
	account := d.Random.Uint64N(d.View.AccountCount())
	key = d.keyOf(account)
	if d.Random.IntN(3) == 0 {
		key = account
	}
	for range 1 + d.Random.IntN(6) {
		ops = append(ops, d.Op(account))
	}
	return key, ops
}

// keyOf draws one of an account's newest keys.
func (d Dealing) keyOf(account uint64) uint64 {
	keys := d.View.Keys(account, 3)
	if len(keys) == 0 {
		return account
	}
	key := keys[d.Random.IntN(len(keys))]
	if key.Index >= d.View.UsableKeys() {
		return account
	}
	return key.Index
}

// Op draws an operation for any key of an account.
func (d Dealing) Op(account uint64) frame.Op {
	n := d.Random.Uint64N
	op := frame.Op{
		Kind: frame.PlaceOrder, Market: uint16(n(min(uint64(len(d.View.Setup().Markets)), 3))), OrderID: uint32(n(6) << (4 * n(8))),
		Side: frame.Side(n(2)), TimeInForce: frame.TimeInForce(n(5) % 3), Lots: 1 + n(9),
	}
	if d.Markets != nil {
		op.Market = d.Markets[op.Market]
	}
	op.Price = 12 + 5*uint64(op.Side) + n(9)
	open, roll, modern := d.View.Orders(account, op.Market), n(100), d.View.Edition() >= 2
	if modern && n(8) == 0 {
		return d.tending(op)
	}
	if modern && d.Height > 0 && op.TimeInForce.Rests() && n(4) == 0 {
		op.LastBlock = max(2, d.Height+n(40)) - 1
	}
	switch {
	case roll < 2:
		return frame.Op{Kind: frame.AddKey, PublicKey: d.PublicKey, TradeOnly: true, NoLimit: modern && n(4) == 0}
	case roll < 3:
		return frame.Op{Kind: frame.RevokeKey, Key: d.keyOf(account)}
	case roll < 4:
		return frame.Op{Kind: frame.CancelAll, Market: op.Market | uint16(n(2))*frame.AllMarkets}
	case roll < 7 && modern:
		return frame.Op{Kind: frame.Sweep, Key: d.keyOf(account)}
	case roll < 14 && modern:
		return frame.Op{Kind: frame.Grant, Market: op.Market, Key: d.keyOf(account), Price: 15 + n(8), Lots: n(60), Amount: n(200), MaxFee: n(20)}
	case roll < 45 && len(open) > 0:
		old := open[d.Random.IntN(len(open))]
		op.Kind, op.OrderID, op.Side, op.TimeInForce = frame.Replace, old.ID, old.Side, op.TimeInForce&frame.PostOnly
		if n(2) == 0 {
			op.Price = old.Price
		}
		if roll < 20 || !modern {
			return frame.Op{Kind: frame.Cancel, Market: op.Market, OrderID: old.ID}
		}
	}
	return op
}

// tending turns an order into one that cannot rest, or into an operation that tends the books.
func (d Dealing) tending(op frame.Op) frame.Op {
	n := d.Random.Uint64N
	switch roll := n(10); {
	case roll < 2:
		return frame.Op{Kind: frame.CancelAfter, LastBlock: min(d.Height, n(4)/3) * (d.Height + n(20))}
	case roll < 5:
		return d.Operators()
	case roll < 7:
		op.TimeInForce = frame.FillOrKill
	default:
		op.TimeInForce, op.AtMarket, op.Slippage = frame.TimeInForce(1+2*n(2)), true, uint16(n(2000))
	}
	op.Price = 25 - 13*uint64(op.Side)
	return op
}

// Operators draws an operation that the operator may send.
func (d Dealing) Operators() frame.Op {
	n := d.Random.Uint64N
	open := d.View.Orders(n(d.View.AccountCount()), frame.AllMarkets)
	switch roll := n(12); {
	case roll < 8 && len(open) > 0:
		o := open[d.Random.IntN(len(open))]
		return frame.Op{Kind: frame.RemoveEnded, Account: o.Account, Market: o.Market, OrderID: o.ID}
	case roll < 9:
		return frame.Op{Kind: frame.CollectFees, Market: uint16(n(3))}
	case roll < 10:
		return frame.Op{Kind: frame.HoldTrading}
	}
	return frame.Op{Kind: frame.ResumeTrading}
}

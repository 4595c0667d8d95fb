package client

import (
	"cmp"
	"fmt"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/user/devkeys"
)

type (
	// Op is one operation of a transaction. Make one with the functions below.
	Op = frame.Op
	// Side says whether an order buys or sells its market's base asset.
	Side = frame.Side
	// TimeInForce says what becomes of the part of an order that does not trade at once.
	TimeInForce = frame.TimeInForce
)

// Sides, times in force and limits.
const (
	Buy  = frame.Buy
	Sell = frame.Sell

	GoodTillCancelled = frame.GoodTillCancelled
	ImmediateOrCancel = frame.ImmediateOrCancel
	PostOnly          = frame.PostOnly
	FillOrKill        = frame.FillOrKill

	AllMarkets = frame.AllMarkets
	MaxOps     = frame.MaxOps
)

// Order is a limit order.
type Order struct {
	Market      uint16
	ID          uint32 // your name for it, unique among your open orders in Market
	Side        Side
	Price       uint64 // in ticks
	Lots        uint64
	TimeInForce TimeInForce
	LastBlock   uint64 // in which it may trade if it rests, or 0 for any: see [Client.BlockIn]
}

// Transfer pays an account, in the asset's smallest unit. A payee's first balance of a listed asset may cost the payer [Fees.Crowd].
func Transfer(to uint64, asset uint16, amount uint64) Op {
	return Op{Kind: frame.Transfer, Account: to, Asset: asset, Amount: amount}
}

// Pay is a [Transfer] under a reference, such as an invoice's number. The chain makes it once,
// whichever key or program sends it again: see [ErrRepeated]. References are public, and
// both parties' statements show them. An empty one is none. It must be as from [TidyReference] and [ShortReference].
func Pay(to uint64, asset uint16, amount uint64, reference string) Op {
	op := Transfer(to, asset, amount)
	op.Reference, op.Hint = frame.NewReference(reference), HintOf(reference, to, false)
	if reference != TidyReference(reference) {
		op.Aliases.Count = untidyReference
	} else if reference != ShortReference(reference, to) { // shortening it here would pay twice for a retry that spans an upgrade
		op.Aliases.Count = longReference
	}
	return op
}

// CapFee makes a [Pay], a [PayUnlessSimilar] or an [Earmark] answer "state_full" if its reference would cost more than maxFee units of asset 0.
// Otherwise a signer names the fee that its client last read, as by [Client.References]. Both need edition 3 of the rules.
func CapFee(payment Op, maxFee uint64) Op {
	payment.Capped, payment.MaxFee = true, maxFee
	return payment
}

// ReferenceOf returns a reference as statements show it: the text if it is up to 36 ASCII characters, and otherwise a digest.
func ReferenceOf(text string) string { return frame.NewReference(text).String() }

// Nothing is an operation that only uses up a sequence number. It cancels no order, in no market.
func Nothing() Op { return Cancel(AllMarkets, 0) }

// Place places a limit order.
func Place(o Order) Op {
	return Op{Kind: frame.PlaceOrder, Market: o.Market, OrderID: o.ID, Side: o.Side, Price: o.Price, Lots: o.Lots, TimeInForce: o.TimeInForce, LastBlock: o.LastBlock}
}

// PlaceAtMarket places a market order. It trades within so many basis points of the best price that it finds, and never
// beyond its Price, which guards against a book that has emptied: see [Client.WorstPrice]. Unless it is [FillOrKill], the rest is dropped.
func PlaceAtMarket(o Order, slippage uint16) Op {
	op := Place(o)
	op.AtMarket, op.Slippage, op.TimeInForce = true, slippage, cmp.Or(o.TimeInForce, ImmediateOrCancel)
	return op
}

// Replace changes a resting order, and places nothing if that has been filled or cancelled. Its Lots include
// those that have traded, so a fill that you have not heard of makes it smaller. It keeps
// its place in the queue if only its size falls. It cannot change sides, and must be able to rest. With no LastBlock it keeps the old one.
func Replace(o Order) Op {
	op := Place(o)
	op.Kind = frame.Replace
	return op
}

// Cancel cancels one order.
func Cancel(market uint16, id uint32) Op { return Op{Kind: frame.Cancel, Market: market, OrderID: id} }

// CancelAll cancels the account's orders in a market, or in AllMarkets. If its
// outcome is "more", some remain: send it again.
func CancelAll(market uint16) Op { return Op{Kind: frame.CancelAll, Market: market} }

// Withdraw moves money to a ledger address. It arrives once a root that covers it is final.
func Withdraw(to Address, asset uint16, amount uint64) Op {
	return Op{Kind: frame.Withdraw, PublicKey: to, Asset: asset, Amount: amount}
}

// OpenAccount opens an account for a public key. The signer pays the fee.
func OpenAccount(public Address) Op { return Op{Kind: frame.OpenAccount, PublicKey: public} }

// AddKey lets another key sign for the account, or only place and cancel its orders.
// A trading key places orders only under a [Grant], once the chain has edition 2 of the rules.
func AddKey(public Address, tradeOnly bool) Op {
	return Op{Kind: frame.AddKey, PublicKey: public, TradeOnly: tradeOnly}
}

// AddKeyFor is [AddKey] for a fee of up to maxFee units of asset 0: see [Client.KeyFee].
// AddKey pays only the usual fee, and answers "state_full" once a full key table has raised it.
func AddKeyFor(public Address, tradeOnly bool, maxFee uint64) Op {
	op := AddKey(public, tradeOnly)
	op.MaxFee = maxFee
	return op
}

// AddUnlimitedKey adds a trading key that needs no [Grant]. Its thief can trade all of the account's funds away.
func AddUnlimitedKey(public Address) Op {
	op := AddKey(public, true)
	op.NoLimit = true
	return op
}

// Limit is what a trading key may lose in one market.
type Limit struct {
	Market  uint16
	Price   uint64 // in ticks; each trade is a loss or a gain against it
	MaxLoss uint64 // in the quote asset's smallest unit
	MaxLots uint64 // that it may buy more than it sells, or sell more than it buys
	MaxFees uint64 // for crowd fees, if the quote is not asset 0; otherwise they count as a loss
}

// Grant limits the account's trading key at this index of the key table, and lets it trade in
// a market. The count starts anew, and the key's orders there end: see [RevokeKey].
func Grant(index uint64, l Limit) Op {
	return Op{Kind: frame.Grant, Key: index, Market: l.Market, Price: l.Price, Lots: l.MaxLots, Amount: l.MaxLoss, MaxFee: l.MaxFees}
}

// Sweep goes on removing the ended orders that a [RevokeKey] or a [Grant] of this key had no work for.
func Sweep(index uint64) Op { return Op{Kind: frame.Sweep, Key: index} }

// RevokeKey ends the rights and the orders of the account's key at this index of the key table. If its outcome is "more",
// it is revoked and none of them can trade, but some still hold funds. [Signer.Cancel] sees to those, and to older rules.
func RevokeKey(index uint64) Op { return Op{Kind: frame.RevokeKey, Key: index} }

// RevokePublicKey is [RevokeKey] for every number that a public key has in the account when it runs. It is "ok" if there is none.
// In an account of over 2,000 keys it may answer "cut_short", having looked only at the newest. It needs edition 3 of the rules, as do those below.
func RevokePublicKey(public Address) Op { return Op{Kind: frame.RevokePublicKey, PublicKey: public} }

// RevokeGrants ends all of a trading key's grants and orders. It can then trade only under the grants that follow.
func RevokeGrants(index uint64) Op { return Op{Kind: frame.RevokeGrants, Key: index} }

// KeepKey names a key that a [RevokeOtherKeys] later in the transaction is to spare. It answers "no_such_key" unless
// that is the signer, the key at index, or one of the account's 16 newest.
func KeepKey(public Address, index uint64) Op {
	return Op{Kind: frame.KeepKey, PublicKey: public, Key: index}
}

// KeepOrAddKey is [KeepKey] for a key with full rights, which is added as by [AddKeyFor] if it is not found.
// An account that cannot pay the usual fee gets one such key for nothing.
func KeepOrAddKey(public Address, index, maxFee uint64) Op {
	op := KeepKey(public, index)
	op.OrAdd, op.MaxFee = true, maxFee
	return op
}

// RevokeOtherKeys revokes all of the account's keys that its transaction has not kept. If it names none, the signer stays.
// So it does if one could not be kept, or none has full rights: the outcome is then "own_key", and the others are still revoked.
func RevokeOtherKeys() Op { return Op{Kind: frame.RevokeOtherKeys} }

// checkOps refuses what is not a transaction, or would put money where anyone or no one can take it.
func (c *Client) checkOps(ops []Op) error {
	if len(ops) < 1 || len(ops) > MaxOps {
		return fmt.Errorf("%w: it has %d operations, and must have 1 to %d", frame.ErrMalformed, len(ops), MaxOps)
	}
	for i := range ops {
		if err := unsendable[ops[i].Aliases.Count]; err != nil {
			return err
		}
		if ops[i].Kind == frame.ReleaseEarmark && ops[i].Amount > ops[i].Lots {
			return fmt.Errorf("only %d units of the earmark remain, not %d", ops[i].Lots, ops[i].Amount)
		}
		if ops[i].Places() || ops[i].Kind == frame.Grant {
			if err := c.confirmMarket(ops[i].Market); err != nil {
				return err
			}
		}
		if kind := ops[i].Kind; kind == frame.Withdraw || kind == frame.OpenAccount || addsKey(ops[i]) {
			if err := c.checkOwner(ops[i].PublicKey); err != nil {
				return err
			}
		}
	}
	_, err := frame.ParseBody(frame.AppendBody(nil, 0, 0, ops))
	return err
}

func (c *Client) checkOwner(public Address) error {
	if !public.Usable() {
		return fmt.Errorf("%s is not a public key that can own money", public.Checksummed())
	}
	return devkeys.Check(c.genesis, public)
}

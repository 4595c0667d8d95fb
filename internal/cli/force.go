package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
)

// force sends ops through the inbox, unless they repeat what the key has on its way. An earlier try is either in the one look
// at the inbox, or has the same number as this one and overtakes it.
func (f signerFlags) force(ctx context.Context, out *Output, c *client.Client, key *heldKey, ops []client.Op) (*api.Transaction, error) {
	inbox, err := c.Inbox(ctx, key.entry)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrNotTaken, err)
	}
	if at := f.madeUp.standIn(inbox.Waiting, ops); at >= 0 {
		earlier := inbox.Waiting[at].Sent
		out.Progress("The ledger already has the same from this key, as %s. Waiting for that, and sending nothing more.", earlier.ID)
		tx, err := earlier.Outcome(ctx)
		if err != nil {
			return nil, err
		}
		return adopt(ctx, c, tx, ops)
	}
	sent, err := c.ForceNext(ctx, key.private, key.private, inbox, ops...)
	if err != nil {
		return nil, err
	}
	out.Progress("The ledger has %s, and will post it within %d blocks, or about %v.", sent.ID, c.Genesis().Limits.InboxBlocks, blocksTime(c, c.Genesis().Limits.InboxBlocks))
	tx, err := sent.Outcome(ctx)
	if !errors.Is(err, client.ErrOvertaken) || !slices.ContainsFunc(ops, pays) {
		return tx, err
	}
	first, unread := c.TransactionAt(ctx, &api.KeySequence{Key: sent.Key, Sequence: sent.Sequence, Forced: true})
	if unread != nil {
		return nil, fmt.Errorf("%w: another command has forced one ahead of it, which may be the same: %w", client.ErrUnknown, unread)
	} else if slices.EqualFunc(first.Transaction.GetOperations(), ops, f.madeUp.ranAs) {
		return adopt(ctx, c, first.Transaction, ops)
	}
	return nil, err
}

// madeUp is the terms of an order that its user left to the command. They differ each time that it is given.
type madeUp struct{ id, price bool }

// standIn returns the place of a waiting transaction that ops would only repeat, or -1.
// One that pays nothing counts only if it is the last, since one behind it may undo it.
func (m madeUp) standIn(waiting []client.Waiting, ops []client.Op) int {
	for at, earlier := range waiting {
		if slices.EqualFunc(earlier.Ops, ops, m.same) && (at == len(waiting)-1 || slices.ContainsFunc(ops, pays)) {
			return at
		}
	}
	return -1
}

// same disregards what was made up, and how far the chain had come when each was made.
func (m madeUp) same(a, b client.Op) bool {
	a.Aliases.After = b.Aliases.After
	if a.Kind == frame.Transfer || a.Kind == frame.Earmark {
		a.Capped, a.MaxFee, a.Hint = b.Capped, b.MaxFee, b.Hint
	}
	if (a.Kind == frame.PlaceOrder || a.Kind == frame.Earmark) && a.LastBlock != 0 && b.LastBlock != 0 {
		a.LastBlock = b.LastBlock
	}
	if m.id {
		a.OrderID = b.OrderID
	}
	if m.price {
		a.Price = b.Price
	}
	return a == b
}

// ranAs is [madeUp.same] for a verifier's record of an operation that pays.
func (m madeUp) ranAs(ran *api.Operation, op client.Op) bool {
	money := ran.Asset == uint32(op.Asset) && ran.Amount == op.Amount
	switch {
	case ran.Kind != op.Kind.String():
		return false
	case op.Kind == frame.Transfer:
		return money && ran.To == op.Account && ran.Reference == op.Reference.String()
	case op.Kind == frame.Withdraw:
		return money && ran.PublicKey == client.Address(op.PublicKey).String()
	}
	return ran.Market == uint32(op.Market) && (ran.Side == api.OrderSide_ORDER_SIDE_BUY) == (op.Side == client.Buy) &&
		ran.Lots == op.Lots && (m.price || ran.Price == op.Price) && (m.id || ran.OrderId == op.OrderID)
}

func pays(op client.Op) bool {
	return op.Kind == frame.Transfer || op.Kind == frame.Withdraw || op.Kind == frame.PlaceOrder
}

// adopt reports a transaction that another command forced. That may have been an interrupted try at this one,
// or another program's equal payment, which has been reported to its own user. So a payment is not called done.
func adopt(ctx context.Context, c *client.Client, tx *api.Transaction, ops []client.Op) (*api.Transaction, error) {
	if failure(ctx, c, tx) == nil && slices.ContainsFunc(ops, pays) {
		return nil, fmt.Errorf("%w: an equal transaction that an earlier command forced, %s, ran in block %d, and this command sent nothing that can run. "+
			"If that was your own first try, it is done; give the command again only for a second one", client.ErrUnknown, tx.Id, tx.Height)
	}
	return tx, nil
}

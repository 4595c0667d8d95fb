package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Cancelled is the result of [Client.ForceCancel].
type Cancelled struct {
	Transaction *api.Transaction // the last that was forced
	AsOf        uint64           // the block in which none of the orders was left, and no earlier one could come
}

// ForceCancel forces a [Cancel] or a [CancelAll], and sees it through. Sequencers can place a forced
// transaction early, and an order that they hold behind it. So it waits until every order that was
// signed before it with the default life has expired, and forces the cancel again if one rests.
//
// An outcome other than "ok" is an [*OutcomeError]. It passes each transaction that it waits for to progress, if not nil.
func (c *Client) ForceCancel(ctx context.Context, payer, key ed25519.PrivateKey, entry *api.Key, cancel Op, progress func(*Sent)) (Cancelled, error) {
	if cancel.Kind != frame.Cancel && cancel.Kind != frame.CancelAll {
		return Cancelled{}, fmt.Errorf("ForceCancel takes a cancel or a cancel_all, not a %s", cancel.Kind)
	}
	var tx *api.Transaction
	var lastBlock uint64 // of any earlier order
	for outlived := false; ; {
		sent, err := c.forceOrJoin(ctx, payer, key, entry, cancel)
		var posted *api.Transaction
		if err == nil {
			if lastBlock == 0 {
				lastBlock = c.height.Load() + c.genesis.Limits.InboxBlocks
			}
			if progress != nil {
				progress(sent)
			}
			posted, err = sent.Outcome(ctx)
		}
		switch {
		case errors.Is(err, ErrOvertaken):
			continue
		case err != nil && tx != nil:
			return Cancelled{}, ordersMayRemain(err)
		case err != nil:
			return Cancelled{}, err
		}
		tx = posted
		failed := Failure(tx)
		if Unfinished(failed) {
			continue
		}
		// An order that is not there may be yet to come.
		if outlived || failed != nil && tx.Operations[0].Outcome != "no_such_order" {
			return Cancelled{Transaction: tx, AsOf: tx.Height}, failed
		}
		list, err := c.ordersAfter(ctx, entry.Index, lastBlock)
		if err != nil {
			return Cancelled{}, ordersMayRemain(err)
		}
		if !list.More && !slices.ContainsFunc(list.Orders, func(order *api.Order) bool { return removes(cancel, order) }) {
			return Cancelled{Transaction: tx, AsOf: list.GetPosition().GetHeight()}, failed
		}
		outlived = true
	}
}

// forceOrJoin does not pay again for a cancel that already waits in the inbox.
func (c *Client) forceOrJoin(ctx context.Context, payer, key ed25519.PrivateKey, entry *api.Key, cancel Op) (*Sent, error) {
	waiting, err := c.Forcing(ctx, entry)
	if err != nil {
		return nil, notTaken(err)
	}
	if repeatsLast(waiting, cancel) {
		return waiting[len(waiting)-1].Sent, nil
	}
	return c.Force(ctx, payer, key, entry, cancel)
}

// repeatsLast is never true of a cancel-all, since another key's order may wait behind the first.
func repeatsLast(waiting []Waiting, cancel Op) bool {
	return cancel.Kind == frame.Cancel && len(waiting) > 0 && slices.Equal(waiting[len(waiting)-1].Ops, []Op{cancel})
}

// ordersAfter returns the orders of a key's account, once the ledger is past a block. The sequencers have no say in it.
func (c *Client) ordersAfter(ctx context.Context, key, block uint64) (*api.ListOrdersResponse, error) {
	for {
		found, err := read(ctx, c, verifier.GetKey, &api.GetKeyRequest{Index: key, AtLeast: c.atLeastSeen()})
		if err != nil {
			return nil, err
		}
		if found.GetPosition().GetHeight() > block {
			return read(ctx, c, verifier.ListOrders, &api.ListOrdersRequest{Account: found.GetKey().GetAccount(), Limit: allOrders, AtLeast: c.atLeastSeen()})
		}
		if !clock.Sleep(ctx, c.genesis.BlockTime()/2) {
			return nil, context.Cause(ctx)
		}
	}
}

func removes(cancel Op, order *api.Order) bool {
	if cancel.Kind == frame.CancelAll {
		return cancel.Market == AllMarkets || order.Market == uint32(cancel.Market)
	}
	return order.Market == uint32(cancel.Market) && order.Id == cancel.OrderID
}

func ordersMayRemain(err error) error {
	return fmt.Errorf("%w: some orders may remain: %s", ErrUnknown, err.Error())
}

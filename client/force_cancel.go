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
	AsOf        uint64           // the block in which none of the orders was left, and no earlier one that expires could come
}

// ForceCancel forces a [Cancel] or a [CancelAll], and sees it through. Sequencers can place a forced
// transaction early, and an order that they hold behind it. So it waits until every order that was
// signed before it with the default life has expired, and forces the cancel again if one rests.
// It does so twice, since a forced order lives twice as long as any other. Under the old rules none expires, so one can still land later.
//
// An outcome other than "ok" is an [*OutcomeError]. It passes each transaction that it waits for to progress, if not nil.
func (c *Client) ForceCancel(ctx context.Context, payer, key ed25519.PrivateKey, entry *api.Key, cancel Op, progress func(*Sent)) (Cancelled, error) {
	if cancel.Kind != frame.Cancel && cancel.Kind != frame.CancelAll {
		return Cancelled{}, fmt.Errorf("ForceCancel takes a cancel or a cancel_all, not a %s", cancel.Kind)
	}
	var tx *api.Transaction
	var lastBlocks []uint64 // of any earlier order, and of any earlier forced one
	for {
		sent, err := c.forceOrJoin(ctx, payer, key, entry, cancel)
		var posted *api.Transaction
		if err == nil {
			if lastBlocks == nil {
				now, life := c.height.Load(), c.genesis.Limits.InboxBlocks
				lastBlocks = []uint64{now + life, now + 2*life}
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
		if failed != nil && tx.Operations[0].Outcome != "no_such_order" {
			return Cancelled{Transaction: tx, AsOf: tx.Height}, failed
		}
		asOf, rests, err := c.outlast(ctx, entry.Index, cancel, tx.Height, lastBlocks)
		if err != nil {
			return Cancelled{}, ordersMayRemain(err)
		}
		if !rests {
			return Cancelled{Transaction: tx, AsOf: asOf}, failed
		}
	}
}

// outlast looks for an order that cancel covers, after each last block that the ledger had not passed when it was posted.
func (c *Client) outlast(ctx context.Context, key uint64, cancel Op, posted uint64, lastBlocks []uint64) (asOf uint64, rests bool, _ error) {
	asOf = posted
	for _, lastBlock := range lastBlocks {
		if asOf > lastBlock {
			continue
		}
		list, err := c.ordersAfter(ctx, key, lastBlock)
		if err != nil {
			return 0, false, err
		}
		if list.More || slices.ContainsFunc(list.Orders, func(order *api.Order) bool { return removes(cancel, order) }) {
			return 0, true, nil
		}
		asOf = list.GetPosition().GetHeight()
	}
	return asOf, false, nil
}

// forceOrJoin does not pay again for a cancel that already waits in the inbox.
func (c *Client) forceOrJoin(ctx context.Context, payer, key ed25519.PrivateKey, entry *api.Key, cancel Op) (*Sent, error) {
	waiting, err := c.Forcing(ctx, entry)
	if err != nil {
		return nil, notTaken(err)
	}
	if sent := repeated(waiting, cancel); sent != nil {
		return sent, nil
	}
	return c.Force(ctx, payer, key, entry, cancel)
}

// repeated returns the last waiting transaction if cancel equals it. Never a cancel-all, since another key's order may wait behind that.
func repeated(waiting []Waiting, cancel Op) *Sent {
	if last := len(waiting) - 1; cancel.Kind == frame.Cancel && last >= 0 && slices.Equal(waiting[last].Ops, []Op{cancel}) {
		return waiting[last].Sent
	}
	return nil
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

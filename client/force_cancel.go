package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// ForceCancel forces a [Cancel], a [CancelAll] or a [RevokeKey], and sees it through. Sequencers can place a forced
// cancel early, and an order that they hold behind it. So it waits until every order that was
// signed before it with the default life has expired, and forces the cancel again if one rests.
// It does so twice, since a forced order lives twice as long as any other. Under edition 0 none expires, so one can still land later.
// A [RevokePublicKey] outlasts an earlier addition of that key in the same way.
//
// Only that needs verifiers: see [ErrUnconfirmed]. Of entry it needs only the Index.
// With none, nobody can tell whether one transaction removed every order. So a [CancelAll] of [AllMarkets] then also
// trips the account's switch, which ends them all. No order can rest until the next [CancelAfter].
// An outcome other than "ok" is an [*OutcomeError]. It passes each transaction that it waits for to progress, if not nil.
func (c *Client) ForceCancel(ctx context.Context, payer, key ed25519.PrivateKey, entry *api.Key, cancel Op, progress func(*Sent)) (done Cancelled, _ error) {
	edition, err := c.ledgerEdition(ctx)
	if err != nil {
		return done, notTaken(err)
	}
	ops, more, err := steps(cancel, edition)
	if err != nil {
		return done, err
	}
	var lastBlocks []uint64 // of any earlier order, and of any earlier forced one or new key
	for {
		sent, err := c.forceOrJoin(ctx, payer, key, entry, ops)
		if err == nil {
			if lastBlocks == nil {
				now, life := c.height.Load(), c.genesis.Limits.InboxBlocks
				lastBlocks = []uint64{now + life, now + c.rightsBlocks()}
			}
			if progress != nil {
				progress(sent)
			}
			err = c.confirmForced(ctx, sent, &done)
		}
		if errors.Is(err, ErrUnconfirmed) && cancel == CancelAll(AllMarkets) && edition >= grantsEdition {
			return c.forceTrip(ctx, payer, key, entry, progress)
		} else if errors.Is(err, ErrUnconfirmed) {
			err = c.awaitInbox(ctx, sent, &done)
		}
		switch {
		case errors.Is(err, ErrOvertaken):
			continue
		case err != nil && done.Transaction != nil:
			return Cancelled{}, ordersMayRemain(err)
		case err != nil:
			return Cancelled{}, err
		}
		failed := Failure(done.Transaction)
		if Unfinished(failed) {
			ops = more
			continue
		}
		// An order that is not there may be yet to come.
		if failed != nil && done.Transaction.Operations[0].Outcome != "no_such_order" {
			return done, failed
		}
		var rests bool
		if done.AsOf, rests, err = c.outlast(ctx, entry.Index, cancel, done.AsOf, lastBlocks); err != nil {
			return Cancelled{}, err
		}
		if !rests {
			return done, failed
		}
	}
}

// forceTrip follows a cancel that no verifier confirms, which may still wait in the inbox.
func (c *Client) forceTrip(ctx context.Context, payer, key ed25519.PrivateKey, entry *api.Key, progress func(*Sent)) (Cancelled, error) {
	for {
		sent, err := c.Force(ctx, payer, key, entry, trip)
		if err != nil {
			return Cancelled{}, ordersMayRemain(err)
		} else if progress != nil {
			progress(sent)
		}
		var done Cancelled
		switch err = c.awaitInbox(ctx, sent, &done); {
		case errors.Is(err, ErrOvertaken):
		case errors.Is(err, ErrUnconfirmed):
			return Cancelled{Tripped: true}, err
		case err != nil:
			return Cancelled{}, ordersMayRemain(err)
		case Failure(done.Transaction) != nil && !Unfinished(Failure(done.Transaction)):
			return done, Failure(done.Transaction)
		default: // a verifier has come back, but the orders that sequencers hold were not watched for
			return Cancelled{Tripped: true}, sent.unconfirmed()
		}
	}
}

// confirmForced waits for a forced transaction's outcome, for as long as any verifier is up.
func (c *Client) confirmForced(ctx context.Context, sent *Sent, done *Cancelled) error {
	return c.confirming(ctx, sent, func(ctx context.Context) error {
		tx, err := sent.Outcome(ctx)
		if err == nil {
			done.add(ctx, c, tx)
		}
		return err
	})
}

// awaitInbox follows an [ErrUnconfirmed]. The ledger still shows when a transaction has left the inbox, and a verifier may come back before.
func (c *Client) awaitInbox(ctx context.Context, sent *Sent, done *Cancelled) error {
	for {
		inbox, failed := readLedger(ctx, c, func(ctx context.Context) (*api.LedgerListForcedResponse, error) {
			return c.ledger.Forced(ctx, sent.Key)
		})
		if failed != nil {
			return sent.unknown(failed)
		}
		if !slices.ContainsFunc(inbox.Transactions, sent.isTagged) {
			return sent.unconfirmed()
		} else if err := c.confirmForced(ctx, sent, done); !errors.Is(err, ErrUnconfirmed) {
			return err
		}
	}
}

// isTagged reports whether a transaction's signature starts as this one's does.
func (s *Sent) isTagged(tx []byte) bool {
	return len(tx) > frame.SignatureSize && bytes.HasPrefix(tx[len(tx)-frame.SignatureSize:], s.tag[:])
}

// outlast looks for an order or a key that cancel covers, after each last block that the ledger had not passed when it was posted.
func (c *Client) outlast(ctx context.Context, key uint64, cancel Op, posted uint64, lastBlocks []uint64) (asOf uint64, rests bool, _ error) {
	if cancel.Kind == frame.RevokePublicKey {
		works, err := c.outlastAdditions(ctx, key, cancel.PublicKey, slices.Max(lastBlocks))
		if err != nil {
			err = fmt.Errorf("%w: an earlier addition of the key may still land: %s", ErrUnknown, err.Error())
		}
		return posted, works, err
	} else if !isCancel(cancel) {
		return posted, false, nil
	}
	asOf = posted
	for _, lastBlock := range lastBlocks {
		if asOf > lastBlock {
			continue
		}
		list, err := c.ordersAfter(ctx, key, lastBlock)
		if err != nil {
			return 0, false, ordersMayRemain(err)
		}
		if list.More || slices.ContainsFunc(list.Orders, func(order *api.Order) bool { return removes(cancel, uint16(order.Market), order.Id) }) {
			return 0, true, nil
		}
		asOf = list.GetPosition().GetHeight()
	}
	return asOf, false, nil
}

// forceOrJoin does not pay again for a cancel that already waits in the inbox.
func (c *Client) forceOrJoin(ctx context.Context, payer, key ed25519.PrivateKey, entry *api.Key, ops []Op) (*Sent, error) {
	var waiting []Waiting
	_ = c.Briefly(ctx, func(ctx context.Context) (err error) { // without the list it only pays again
		waiting, err = c.Forcing(ctx, entry)
		return err
	})
	if sent := repeated(waiting, ops[0]); sent != nil {
		return sent, nil
	}
	return c.Force(ctx, payer, key, entry, ops...)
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

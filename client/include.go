package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/ledgerclient/light"
)

// passingRefusals are the ledger's codes that a later block can cure.
var passingRefusals = []string{"conflict", "pool_full", "block_full", "gap"}

// inclusion is a ledger transaction on its way into a block.
type inclusion struct {
	client   *Client
	tx       []byte
	signer   Address
	sequence uint64

	before *api.LedgerGetCursorsResponse // as it was signed

	height    uint64 // the last block read: once it is included, its own
	spentBy   uint64 // a block by which its number was spent
	refusedAt uint64 // the tip when the present run of refusals began
}

// include signs a ledger transaction with key's next number, and sends it each block until it finds
// it in a signed block. A ledger transaction never expires, so once it has left, only the loss
// of its number proves that it was not taken. The inclusion is nil if nothing was ever signed.
func (c *Client) include(ctx context.Context, key ed25519.PrivateKey, what ledgerCall) (*inclusion, error) {
	done, err := c.ledgerTurns.take(ctx, AddressOf(key))
	if err != nil {
		return nil, err
	}
	defer done()
	// From an old balance we would sign under a number that a payment just made has spent.
	c.saw(c.ledger.Tip(ctx))
	var last *inclusion
	for lost := 0; ; lost++ {
		p, err := c.prepare(ctx, key, what)
		if err == nil {
			last, err = p, p.await(ctx)
		} else {
			err = notTaken(err)
		}
		switch {
		case errors.Is(err, ErrOvertaken):
		case err != nil && lost > 0 && ctx.Err() != nil:
			return last, fmt.Errorf("%w. Another program is using key %s, and got ahead of this one %d times: stop it, or offer a tip",
				err, AddressOf(key).Short(), lost)
		default:
			return last, err
		}
	}
}

// prepare signs a transaction, unless the ledger would refuse it as things stand.
func (c *Client) prepare(ctx context.Context, key ed25519.PrivateKey, what ledgerCall) (*inclusion, error) {
	account, err := c.LedgerAccount(ctx, AddressOf(key))
	if err != nil {
		return nil, err
	}
	before, err := readLedger(ctx, c, c.ledger.Cursors)
	if err != nil {
		return nil, err
	}
	signingID, err := c.readPin.Take(before.SigningId)
	if err == nil && what.check != nil {
		err = what.check(ctx)
	}
	if err := cmp.Or(err, c.checkOpen(what, before), c.checkFunds(what, AddressOf(key), account.Balances, before)); err != nil {
		return nil, err
	}
	return &inclusion{
		client: c, tx: signLedgerTx(key, signingID, what.kind, what.body(account.NextSequence)),
		signer: AddressOf(key), sequence: account.NextSequence, height: before.Height, before: before,
	}, nil
}

// await reads the outline of each block, until one shows the transaction's fate.
func (p *inclusion) await(ctx context.Context) error {
	c := p.client
	for p.spentBy == 0 || p.height < p.spentBy {
		refusal := p.offer(ctx)
		if restored := c.restoredIf(ctx, refusal != nil); restored != nil {
			return p.unknown(restored)
		}
		outline, err := c.outline(ctx, p.height+1)
		if err != nil {
			return p.unknown(err)
		}
		found, _ := outline.Find(p.tx)
		p.height++
		c.saw(p.height)
		if found {
			return nil
		}
		if refusal != nil && p.height > p.refusedAt+light.RefusedBlocks {
			return p.unknown(fmt.Errorf("the ledger refuses it for now: %s", refusal.Message))
		}
	}
	if !c.ledger.OutnumbersLiars() {
		return p.unknown(errors.New("the network lists too few ledger nodes to prove that another transaction took its number"))
	}
	return ErrOvertaken
}

// inboxNumber returns the number of the first item that the transaction, once included, added to the inbox.
func (p *inclusion) inboxNumber(ctx context.Context) (uint64, error) {
	number := p.before.InboxAdded + 1
	for height := p.before.Height + 1; height <= p.height; height++ {
		outline, err := insist(ctx, func(ctx context.Context) (light.Outline, error) { return p.client.ledger.Outline(ctx, height) })
		if err != nil {
			return 0, err
		}
		_, items := outline.Find(p.tx)
		number += items
	}
	return number, nil
}

func (p *inclusion) unknown(cause error) error {
	return fmt.Errorf("%w: it can land until address %s has used ledger sequence number %d, so do not send it again before that: %w",
		ErrUnknown, p.signer.Short(), p.sequence, cause)
}

// offer sends the transaction unless its number is spent. It returns a refusal that waiting will not cure.
func (p *inclusion) offer(ctx context.Context) *api.LedgerRefusal {
	if p.spentBy != 0 {
		return nil
	}
	nodes := p.client.ledger
	switch refusal := nodes.Offer(ctx, p.tx); {
	case refusal == nil || slices.Contains(passingRefusals, refusal.Code):
		p.refusedAt = 0
	case refusal.Code == "used":
		if account, err := nodes.Account(ctx, p.signer); err == nil && account.NextSequence > p.sequence {
			p.spentBy = account.Height
		}
	default:
		if p.refusedAt == 0 {
			p.refusedAt = max(p.height, nodes.Tip(ctx), 1)
		}
		return refusal
	}
	return nil
}

// outline waits for the block at height. A node whose outline is false is passed over like one that is down.
func (c *Client) outline(ctx context.Context, height uint64) (light.Outline, error) {
	return ask(ctx, &c.validators, func(ctx context.Context, node apiconnect.LedgerServiceClient) (outline light.Outline, _ bool, _ error) {
		told, err := node.GetOutline(ctx, &api.LedgerGetOutlineRequest{Height: height})
		if restored := c.restoredIf(ctx, err != nil); restored != nil {
			return outline, false, restored
		} else if final(err) { // only a signed block is the last word
			return outline, false, errors.New(err.Error())
		} else if err == nil {
			outline, err = c.ledger.Eras.Outline(ctx, node, told, height)
		}
		return outline, false, err
	})
}

// turns is a lock for each name, whose wait ends with a context.
type turns[Name comparable] struct{ locks sync.Map }

func (t *turns[Name]) take(ctx context.Context, name Name) (done func(), _ error) {
	stored, _ := t.locks.LoadOrStore(name, make(chan struct{}, 1))
	lock := stored.(chan struct{})
	select {
	case lock <- struct{}{}:
		return func() { <-lock }, nil
	case <-ctx.Done():
		return nil, notTaken(context.Cause(ctx))
	}
}

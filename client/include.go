package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/uplink"
)

// tipPatience is how long a silent ledger node can delay a transaction.
const tipPatience = 300 * time.Millisecond

var errIncluded = errors.New("included")

// include signs a ledger transaction with key's next number, and sends it each
// block until it finds it in a signed block.
func (c *Client) include(ctx context.Context, key ed25519.PrivateKey, body func(sequence uint64) chain.Body) error {
	done, err := c.ledgerTurns.take(ctx, AddressOf(key))
	if err != nil {
		return err
	}
	defer done()
	// From an old balance we would sign under a number that a payment just made has spent.
	brief, cancel := context.WithTimeout(ctx, tipPatience)
	c.ledger.Statuses(brief)
	cancel()
	c.saw(c.ledger.Tip().Height)
	for {
		account, err := c.LedgerAccount(ctx, AddressOf(key))
		if err != nil {
			return fmt.Errorf("%w: %w", ErrNotTaken, err)
		}
		pending := &inclusion{client: c, signer: AddressOf(key), sequence: account.NextSequence}
		pending.tx = c.signLedgerTx(key, body(account.NextSequence))
		_ = c.ledger.Submit(ctx, pending.tx) // only a block is an answer
		err = c.ledger.Follow(ctx, account.Height+1, func(block uplink.Block) error { return pending.after(ctx, block) })
		switch {
		case errors.Is(err, errIncluded):
			return nil
		case errors.Is(err, ErrOvertaken):
			continue
		case errors.Is(err, ErrNotTaken):
			return err
		}
		return fmt.Errorf("%w; check the ledger balance before you send it again: %w", ErrUnknown, err)
	}
}

// inclusion is a ledger transaction that is in none of the blocks read so far.
type inclusion struct {
	client   *Client
	tx       []byte
	signer   Address
	sequence uint64

	spentBy   uint64 // a block by which its number was spent
	refusedAt uint64 // the tip when the present run of refusals began
}

// after returns the transaction's fate once a block shows it.
func (p *inclusion) after(ctx context.Context, block uplink.Block) error {
	c := p.client
	if slices.ContainsFunc(block.Txs, func(other []byte) bool { return bytes.Equal(other, p.tx) }) {
		c.saw(block.Height)
		return errIncluded
	}
	if p.spentBy == 0 {
		refusal, refused := errors.AsType[*uplink.RefusedError](c.ledger.Submit(ctx, p.tx))
		switch {
		case !refused || slices.Contains([]string{"conflict", "pool_full", "block_full", "gap"}, refusal.Code):
			p.refusedAt = 0
		case refusal.Code == "used":
			if account, err := c.ledger.Account(ctx, p.signer); err == nil && account.NextSequence > p.sequence {
				p.spentBy = account.Height
			}
		case p.refusedAt == 0:
			p.refusedAt = max(block.Height, c.ledger.Tip().Height)
		case block.Height >= p.refusedAt+uplink.RefusedBlocks:
			return fmt.Errorf("%w by the ledger: %s", ErrNotTaken, refusal.Message)
		}
	}
	if p.spentBy != 0 && block.Height >= p.spentBy {
		c.saw(block.Height)
		return ErrOvertaken
	}
	return nil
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
		return nil, fmt.Errorf("%w: %w", ErrNotTaken, context.Cause(ctx))
	}
}

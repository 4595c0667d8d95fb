package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/wake"
)

// LedgerAccount returns an address's money on the base ledger, by asset.
func (c *Client) LedgerAccount(ctx context.Context, address Address) (*api.LedgerGetAccountResponse, error) {
	for wait := (backoff{}); ; {
		account, err := c.ledger.Account(ctx, address)
		if err == nil && account.Height >= c.height.Load() {
			return account, nil
		}
		if stopped := wait.sleep(ctx); stopped != nil {
			return nil, errors.Join(stopped, err)
		}
	}
}

// LedgerSend pays an address on the base ledger, and waits until that is in a block.
func (c *Client) LedgerSend(ctx context.Context, from ed25519.PrivateKey, to Address, asset uint8, amount uint64) error {
	if err := c.checkOwner(to); err != nil {
		return err
	}
	return c.include(ctx, from, func(sequence uint64) chain.Body {
		return &chain.Send{Sequence: sequence, Tip: c.Tip, To: to, Asset: asset, Amount: amount}
	})
}

// Deposit moves money from payer's ledger address into an account, and waits until it is posted.
func (c *Client) Deposit(ctx context.Context, payer ed25519.PrivateKey, account uint64, asset uint8, amount uint64) error {
	if _, err := c.Account(ctx, account); err != nil { // else the money would take a window to come back
		return err
	}
	return c.deposit(ctx, payer, chain.Deposit{Account: account, Asset: asset, Amount: amount})
}

// DepositTo is Deposit into the account that owner opened. If there is none, it
// opens one. It returns the account.
func (c *Client) DepositTo(ctx context.Context, payer ed25519.PrivateKey, owner Address, asset uint8, amount uint64) (uint64, error) {
	key, err := c.OwnKey(ctx, owner)
	if err == nil {
		return key.Account, c.Deposit(ctx, payer, key.Account, asset, amount)
	} else if !errors.Is(err, ErrNoAccount) {
		return 0, err
	}
	if err := c.checkOwner(owner); err != nil {
		return 0, err
	}
	if err := c.deposit(ctx, payer, chain.Deposit{Account: frame.NewAccount, PublicKey: owner, Asset: asset, Amount: amount}); err != nil {
		return 0, err
	}
	if key, err = c.OwnKey(ctx, owner); errors.Is(err, ErrNoAccount) {
		return 0, errors.New("the deposit opened no account, and will come back to the payer as a withdrawal")
	}
	return key.GetAccount(), err
}

func (c *Client) deposit(ctx context.Context, payer ed25519.PrivateKey, d chain.Deposit) error {
	err := c.include(ctx, payer, func(sequence uint64) chain.Body {
		return &chain.Inbox{Sequence: sequence, Tip: c.Tip, Deposits: []chain.Deposit{d}}
	})
	if err != nil {
		return err
	}
	var through uint64 // an inbox number at or past the deposit's
	for included := c.height.Load(); ; {
		if cursors, err := c.ledger.Cursors(ctx); err == nil && cursors.Height >= included {
			if through == 0 {
				through = cursors.InboxAdded
			}
			if cursors.InboxPlaced >= through {
				c.saw(cursors.Height)
				return nil
			}
		}
		if !wake.Sleep(ctx, c.genesis.BlockTime()/4) {
			return fmt.Errorf("%w: the ledger has the deposit and will post it, so do not send it again; the wait ended: %w", ErrUnknown, context.Cause(ctx))
		}
	}
}

// Force sends a transaction through the ledger's inbox, which needs no sequencer.
// The ledger posts it within 30 blocks. Payer's ledger address pays the fee.
func (c *Client) Force(ctx context.Context, payer, key ed25519.PrivateKey, entry *api.Key, ops ...Op) (*Sent, error) {
	done, err := c.forcedTurns.take(ctx, entry.Index)
	if err != nil {
		return nil, err
	}
	defer done()
	before, err := insist(ctx, c.ledger.Cursors)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotTaken, err)
	}
	c.saw(before.Height)
	current, err := c.Key(ctx, entry.Index)
	if err != nil {
		return nil, err
	}
	if public := AddressOf(key).String(); public != current.Key.PublicKey {
		return nil, fmt.Errorf("entry %d of the key table holds %s, not %s", entry.Index, current.Key.PublicKey, public)
	}
	sequence := current.Key.NextForcedSequence // which leaves out what still waits in the inbox
	if next, ok := c.nextForced.Load(entry.Index); ok {
		sequence = max(sequence, next.(uint64))
	}
	if err := c.checkOps(ops); err != nil {
		return nil, err
	}
	tx := c.signTx(key, frame.DomainForced, entry.Index, sequence, ops)
	sent := c.newSent(frame.ID(c.chain, frame.DomainForced, bodyOf(tx)), entry.Index, sequence)
	err = c.include(ctx, payer, func(sequence uint64) chain.Body {
		return &chain.Inbox{Sequence: sequence, Tip: c.Tip, Forced: [][]byte{tx}}
	})
	if err != nil {
		return nil, fmt.Errorf("forcing %s: %w", sent.ID, err)
	}
	c.nextForced.Store(entry.Index, sequence+1)
	included := c.height.Load()
	sent.forced = true
	sent.twin = func(ctx context.Context, _ uint64) (bool, error) { return c.forcedTwin(ctx, key, tx, included, before) }
	close(sent.settled)
	return sent, nil
}

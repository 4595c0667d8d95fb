package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/uplink"
)

// refusedBlocks is how long the ledger may refuse a transaction before the client
// believes it. A node a block behind can refuse what the others would take.
const refusedBlocks = 3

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
	return c.include(ctx, from, func(sequence uint64) chain.Body {
		return &chain.Send{Sequence: sequence, To: to, Asset: asset, Amount: amount}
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
	if !owner.Usable() {
		return 0, fmt.Errorf("%s is not a public key that can own an account", owner)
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
		return &chain.Inbox{Sequence: sequence, Deposits: []chain.Deposit{d}}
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
		if err := sleep(ctx, c.genesis.BlockTime()/4); err != nil {
			return fmt.Errorf("the ledger has the deposit and will post it, so do not send it again; the wait ended: %w", err)
		}
	}
}

// Force sends a transaction through the ledger's inbox, which needs no sequencer.
// The ledger posts it within 30 blocks. Payer's ledger address pays the fee.
func (c *Client) Force(ctx context.Context, payer, key ed25519.PrivateKey, entry *api.Key, ops ...Op) (*Sent, error) {
	current, err := c.Key(ctx, entry.Index)
	if err != nil {
		return nil, err
	}
	if public := AddressOf(key).String(); public != current.Key.PublicKey {
		return nil, fmt.Errorf("entry %d of the key table holds %s, not %s", entry.Index, current.Key.PublicKey, public)
	}
	tx := frame.Sign(key, c.chain, frame.DomainForced, entry.Index, current.Key.NextForcedSequence, ops)
	if _, err := frame.ParseTx(tx); err != nil {
		return nil, err
	}
	err = c.include(ctx, payer, func(sequence uint64) chain.Body { return &chain.Inbox{Sequence: sequence, Forced: [][]byte{tx}} })
	if err != nil {
		return nil, err
	}
	sent := c.newSent(frame.ID(c.chain, frame.DomainForced, bodyOf(tx)), entry.Index, current.Key.NextForcedSequence)
	sent.forced, sent.spent = true, true
	close(sent.settled)
	return sent, nil
}

var errIncluded = errors.New("included")

// include signs a ledger transaction with key's next number, and sends it each
// block until it finds it in a signed block.
func (c *Client) include(ctx context.Context, key ed25519.PrivateKey, body func(sequence uint64) chain.Body) error {
	c.ledgerTurn.Lock()
	defer c.ledgerTurn.Unlock()
	account, err := c.LedgerAccount(ctx, AddressOf(key))
	if err != nil {
		return err
	}
	tx := chain.Sign(key, c.chain, body(account.NextSequence))
	var refusedAt uint64         // the tip when the present run of refusals began
	_ = c.ledger.Submit(ctx, tx) // only a block is an answer
	err = c.ledger.Follow(ctx, account.Height+1, func(block uplink.Block) error {
		if slices.ContainsFunc(block.Txs, func(other []byte) bool { return bytes.Equal(other, tx) }) {
			c.saw(block.Height)
			return errIncluded
		}
		refusal, refused := errors.AsType[*uplink.RefusedError](c.ledger.Submit(ctx, tx))
		switch {
		case !refused:
			refusedAt = 0
		case refusedAt == 0:
			refusedAt = max(block.Height, c.ledger.Tip().Height)
		case block.Height >= refusedAt+refusedBlocks:
			return fmt.Errorf("%w by the ledger: %s", ErrNotTaken, refusal.Message)
		}
		return nil
	})
	if errors.Is(err, errIncluded) {
		return nil
	} else if errors.Is(err, ErrNotTaken) {
		return err
	}
	return fmt.Errorf("%w; check the ledger balance before you send it again: %w", ErrUnknown, err)
}

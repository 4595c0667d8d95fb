package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// LedgerAccount returns an address's money on the base ledger, by asset.
func (c *Client) LedgerAccount(ctx context.Context, address Address) (*api.LedgerGetAccountResponse, error) {
	return readLedger(ctx, c, func(ctx context.Context) (*api.LedgerGetAccountResponse, error) {
		return c.ledger.Account(ctx, address)
	})
}

// SeeLedger makes later reads of the ledger include the newest block that any of its nodes shows now. Otherwise they may be a block or two older.
func (c *Client) SeeLedger(ctx context.Context) { raise(&c.ledgerRead, c.ledger.Tip(ctx)) }

// SigningID returns what signatures must cover, as the ledger's nodes agree on it. It is the chain's id until
// a restore loses blocks. The client signs under it by itself, and never under a second: see [ErrRestored].
func (c *Client) SigningID(ctx context.Context) (ChainID, error) {
	return insist(ctx, c.signingID)
}

func (c *Client) signingID(ctx context.Context) (frame.ChainID, error) {
	now, err := c.ledger.Cursors(ctx)
	if err != nil {
		return frame.ChainID{}, err
	}
	return c.readPin.Take(now.SigningId)
}

// restoredIf returns [ErrRestored] if there is a doubt, and the ledger's nodes show a restore.
func (c *Client) restoredIf(ctx context.Context, doubt bool) error {
	if !doubt {
		return nil
	}
	if _, err := c.signingID(ctx); errors.Is(err, ErrRestored) {
		return err
	}
	return nil
}

// readLedger repeats a read until its answer includes every block that the client had seen.
func readLedger[T interface{ GetHeight() uint64 }](ctx context.Context, c *Client, call func(context.Context) (T, error)) (T, error) {
	seen := max(c.height.Load(), c.ledgerRead.Load())
	return insist(ctx, func(ctx context.Context) (T, error) {
		answer, err := call(ctx)
		if err == nil && answer.GetHeight() < seen {
			err = cmp.Or(c.restoredIf(ctx, true), fmt.Errorf("the ledger's nodes answer from block %d, before block %d", answer.GetHeight(), seen))
		} else if err == nil {
			raise(&c.ledgerRead, answer.GetHeight())
			if !c.readPin.Keep() {
				_, err = c.signingID(ctx) // which notes whose history the answer is of
			}
		}
		return answer, err
	})
}

// LedgerSend pays an address on the base ledger, and waits until that is in a block.
func (c *Client) LedgerSend(ctx context.Context, from ed25519.PrivateKey, to Address, asset uint16, amount uint64) error {
	if err := c.checkOwner(to); err != nil {
		return err
	}
	_, err := c.include(ctx, from, ledgerCall{kind: wallet.KindSend, asset: asset, amount: amount, body: func(sequence uint64) ledgerBody {
		return &wallet.Send{Sequence: sequence, Tip: c.Tip, To: to, Asset: asset, Amount: amount}
	}})
	return err
}

// Reserve sets some of a key's bond asset aside on the ledger, so that the dispute
// game's bond need not cover it. Only a decree of the validators can give it back.
func (c *Client) Reserve(ctx context.Context, owner ed25519.PrivateKey, amount uint64) error {
	_, err := c.include(ctx, owner, ledgerCall{kind: wallet.KindReserve, asset: genesis.BondAsset, amount: amount, body: func(sequence uint64) ledgerBody {
		return &wallet.Reserve{Sequence: sequence, Tip: c.Tip, Amount: amount}
	}})
	return err
}

// Stakes returns the money that the dispute game holds for an address. It is not in the address's balances.
func (c *Client) Stakes(ctx context.Context, address Address) ([]*api.LedgerStake, error) {
	account, err := c.LedgerAccount(ctx, address)
	return account.GetStakes(), err
}

// ReleaseStake takes back one of key's [Client.Stakes], and returns once it is gone from them.
// It costs no fee. If the stake is not yet releasable it waits, so first stop the challenger that uses it.
func (c *Client) ReleaseStake(ctx context.Context, key ed25519.PrivateKey, stake *api.LedgerStake) error {
	signingID, err := c.SigningID(ctx)
	if err != nil {
		return err
	}
	release := signLedgerTx(key, signingID, wallet.KindPlay, &game.Release{Stake: game.StakeID(stake.Number)})
	for first := true; ; first = false {
		stakes, err := c.Stakes(ctx, AddressOf(key))
		if err != nil {
			return fmt.Errorf("stake %d is not known to be released, and it is safe to ask again: %w", stake.Number, err)
		}
		at := slices.IndexFunc(stakes, func(s *api.LedgerStake) bool { return s.Number == stake.Number })
		switch {
		case at < 0 && first:
			return fmt.Errorf("key %s has no stake %d: it was released or lost", AddressOf(key).Short(), stake.Number)
		case at < 0 && !stake.Releasable:
			return fmt.Errorf("stake %d was lost, or released by another program, before it could be released here", stake.Number)
		case at < 0:
			return nil
		}
		stake = stakes[at]
		if stake.Releasable {
			c.ledger.Offer(ctx, release) // only the list of stakes is an answer
		}
		clock.Sleep(ctx, c.genesis.BlockTime()/2) // the next read notices if ctx has ended
	}
}

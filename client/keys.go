package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

var (
	// ErrNoAccount means that a key has no place in the account that was asked for.
	ErrNoAccount = errors.New("no account")
	// ErrRevoked means that a key has opened an account, and was revoked there. It comes with [ErrNoAccount].
	ErrRevoked = errors.New("the key was revoked")
)

// OwnKey returns the key-table entry of the first account that was opened with this public key.
// Anyone can add your public key to their own account, or open an account for it. So this fails
// if the key was added to another account before, or was revoked in that one, or has signed only in others: name the account then.
func (c *Client) OwnKey(ctx context.Context, public Address) (*api.Key, error) {
	var oldest, opener *api.Key
	last, err := c.findKey(ctx, &api.FindKeysRequest{PublicKey: public.String()}, "key "+public.Short()+" works", func(key *api.Key) bool {
		if oldest = cmp.Or(oldest, key); opener == nil && key.OpenedAccount {
			opener = key
		}
		return opener != nil && (opener != oldest || opener.Revoked || !key.Revoked && hasSigned(key))
	}, func() bool { return opener != nil })
	switch {
	case err != nil:
		return nil, err
	case opener == nil:
		return nil, fmt.Errorf("%w was opened with key %s; open one with a deposit, or name the account that the key was added to", ErrNoAccount, public.Short())
	case opener.Revoked:
		return nil, revokedOwner(public, opener)
	case opener != oldest:
		return nil, fmt.Errorf("%w is known to be key %s's: it was added to account %s, and account %s was then opened for it. Anyone can do either, so name the account",
			ErrNoAccount, public.Short(), FormatAccount(oldest.Account), FormatAccount(opener.Account))
	case last != nil && last != opener:
		return nil, unusedOwner(public, opener, last)
	}
	return opener, nil
}

// hasSigned is all that an entry shows of its key's consent, since anybody can make one.
func hasSigned(entry *api.Key) bool { return entry.NextSequence > 0 || entry.NextForcedSequence > 0 }

func unusedOwner(public Address, opener, other *api.Key) error {
	return fmt.Errorf("%w is known to be key %s's: it has signed nothing in account %s, which anyone could have opened for it, and it works in account %s too; name the account",
		ErrNoAccount, public.Short(), FormatAccount(opener.Account), FormatAccount(other.Account))
}

func revokedOwner(public Address, entry *api.Key) error {
	return fmt.Errorf("%w is known to be key %s's: it opened account %s, and %w; name the account", ErrNoAccount, public.Short(), FormatAccount(entry.Account), ErrRevoked)
}

// KeyIn returns the key-table entry with which a public key signs for an account.
func (c *Client) KeyIn(ctx context.Context, public Address, account uint64) (*api.Key, error) {
	key, err := c.FindKey(ctx, public, func(key *api.Key) bool { return key.Account == account && !key.Revoked })
	if key == nil && err == nil {
		err = fmt.Errorf("%w numbered %d has key %s, or the key was revoked", ErrNoAccount, account, public.Short())
	}
	return key, err
}

// FindKey returns the oldest of a public key's entries that is wanted, revoked or not, or nil if there is none.
// Only a verifier that is current can say that, so it waits for one.
func (c *Client) FindKey(ctx context.Context, public Address, wanted func(*api.Key) bool) (*api.Key, error) {
	return c.findKey(ctx, &api.FindKeysRequest{PublicKey: public.String()}, "key "+public.Short()+" works", wanted, nil)
}

// findKey believes that no entry is wanted only from a verifier that is current, unless enough says that a stale one will do.
func (c *Client) findKey(ctx context.Context, which *api.FindKeysRequest, where string, wanted func(*api.Key) bool, enough func() bool) (*api.Key, error) {
	var doubt error
	for from, wait := uint64(0), (retry.Backoff{}); ; {
		page, err := read(ctx, c, verifier.FindKeys, &api.FindKeysRequest{PublicKey: which.PublicKey, PublicKeys: which.PublicKeys, FromIndex: from, AtLeast: c.atLeast()})
		if err != nil {
			return nil, errors.Join(doubt, err)
		}
		for _, key := range page.Keys {
			from = key.Index + 1
			if wanted(key) {
				return key, nil
			}
		}
		if page.More {
			continue
		} else if !page.Freshness.GetStale() || enough != nil && enough() {
			return nil, nil
		}
		doubt = fmt.Errorf("no verifier can tell where %s, since those that answer are out of date: %s", where, page.Freshness.Reason)
		if !wait.Wait(ctx) {
			return nil, fmt.Errorf("%w (%w)", doubt, context.Cause(ctx))
		}
	}
}

// KeyFee returns what [AddKey] costs now, in units of asset 0. Once the key table is full, it doubles with each lot of spare keys.
func (c *Client) KeyFee(ctx context.Context) (uint64, error) {
	return ask(ctx, &c.verifiers, func(ctx context.Context, v verifier) (_ uint64, stale bool, _ error) {
		current, err := v.GetKey(ctx, &api.GetKeyRequest{AtLeast: c.atLeast()}) // GetChain does not say how fresh it is
		if err != nil {
			return 0, false, err
		}
		chain, err := v.GetChain(ctx, &api.GetChainRequest{})
		return chain.GetAddKeyFee(), current.GetFreshness().GetStale(), err
	})
}

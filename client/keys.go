package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/api"
)

// ErrNoAccount means that a key has no place in the account that was asked for.
var ErrNoAccount = errors.New("no account")

// OwnKey returns the key-table entry of the oldest account that was opened with
// this public key, and in which it still works.
//
// It ignores accounts to which the key was only added. Anyone can add your public
// key to their own account, and money sent there would be theirs to take.
func (c *Client) OwnKey(ctx context.Context, public Address) (*api.Key, error) {
	key, err := c.findKey(ctx, public, (*api.Key).GetOpenedAccount)
	if key == nil && err == nil {
		err = fmt.Errorf("%w was opened with key %s; open one with a deposit, or name the account that the key was added to", ErrNoAccount, public.Short())
	}
	return key, err
}

// KeyIn returns the key-table entry with which a public key signs for an account.
func (c *Client) KeyIn(ctx context.Context, public Address, account uint64) (*api.Key, error) {
	key, err := c.findKey(ctx, public, func(key *api.Key) bool { return key.Account == account })
	if key == nil && err == nil {
		err = fmt.Errorf("%w numbered %d has key %s, or the key was revoked", ErrNoAccount, account, public.Short())
	}
	return key, err
}

func (c *Client) findKey(ctx context.Context, public Address, wanted func(*api.Key) bool) (*api.Key, error) {
	for from, more := uint64(0), true; more; {
		page, err := read(ctx, c, verifier.FindKeys, &api.FindKeysRequest{PublicKey: public.String(), FromIndex: from, AtLeast: c.atLeast()})
		if err != nil {
			return nil, err
		}
		for _, key := range page.Keys {
			from = key.Index + 1
			if !key.Revoked && wanted(key) {
				return key, nil
			}
		}
		more = page.More
	}
	return nil, nil
}

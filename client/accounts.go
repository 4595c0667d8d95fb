package client

import (
	"context"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/user/accountno"
)

// FormatAccount writes an account's number for people, with a check letter: 1234 is "1234Y".
func FormatAccount(account uint64) string { return accountno.Format(account) }

// ParseAccount reads an account's number that a person has typed. If it has its check letter, a typing error is refused.
func ParseAccount(text string) (uint64, error) { return accountno.Parse(text) }

// OpenAccountOnce is [OpenAccount], but it answers "already_open" and costs nothing if the key has opened one.
// The rules do not know of accounts from genesis or from edition 0, so ask [Client.Openers] first.
func OpenAccountOnce(public Address) Op {
	op := OpenAccount(public)
	op.Once = true
	return op
}

// keysPerCall is the most that FindKeys takes.
const keysPerCall = 512

// Openers returns the entry of each public key that has opened an account. That is in the first one, revoked or not.
func (c *Client) Openers(ctx context.Context, keys []Address) (map[Address]*api.Key, error) {
	found := map[Address]*api.Key{}
	for some := range slices.Chunk(keys, keysPerCall) {
		request := new(api.FindKeysRequest)
		for _, public := range some {
			request.PublicKeys = append(request.PublicKeys, public.String())
		}
		_, err := c.findKey(ctx, request, "those keys work", func(key *api.Key) bool {
			public, _ := AddressFromAPI(key.PublicKey) // nobody looks for the zero key
			if key.OpenedAccount && found[public] == nil {
				found[public] = key
			}
			return false
		}, nil)
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

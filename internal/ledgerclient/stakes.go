package ledgerclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/api"
)

// HasStakeAfter reports whether a key is sure to have a stake that is not out, and is newer than the one with that number.
// It asks every node at once, and waits for a silent one until ctx ends.
func (c *Client) HasStakeAfter(ctx context.Context, key [32]byte, number uint64) bool {
	var calls sync.WaitGroup
	var saySo atomic.Int64
	for _, n := range c.panel() {
		calls.Go(func() {
			account, _ := n.api.GetAccount(ctx, &api.LedgerGetAccountRequest{Address: key[:]}) // a node that is down tells nothing
			if slices.ContainsFunc(account.GetStakes(), func(s *api.LedgerStake) bool { return !s.Out && s.Number > number }) {
				saySo.Add(1)
			}
		})
	}
	calls.Wait()
	return saySo.Load() > int64(c.faulty())
}

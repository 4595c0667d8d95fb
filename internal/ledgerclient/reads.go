package ledgerclient

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewell/quayside/api"
)

// LostBlock ends the problem of a stalled node that may vote for no block but one that it has lost.
const LostBlock = "this node is bound to a block that it signed and has lost"

// Restored ends the problem of a node that keeps the ledger still until a challenger has replayed it.
const Restored = "this node was restored from a backup, and waits until a challenger under `verifiers` in its node.toml stands at the last block"

// NodeStatus is what one node says of itself, or why it said nothing.
type NodeStatus struct {
	Address string
	Status  *api.LedgerGetStatusResponse
	Err     error
}

// Statuses asks every node at once, and refreshes [Client.Tip].
func (c *Client) Statuses(ctx context.Context) []NodeStatus {
	statuses := make([]NodeStatus, len(c.nodes))
	var calls sync.WaitGroup
	for i, n := range c.nodes {
		calls.Go(func() {
			status, err := c.status(ctx, n)
			statuses[i] = NodeStatus{Address: n.url, Status: status, Err: err}
		})
	}
	calls.Wait()
	return statuses
}

// PrunedThrough reports whether any node has pruned the next block. If more have than may lie, it also says how far they have.
// A shortcut must lead that far, or a liar could lead its reader along by old ones.
func (c *Client) PrunedThrough(ctx context.Context, next uint64) (height uint64, byAny bool) {
	var gone []uint64
	for _, s := range c.Statuses(ctx) {
		if oldest := s.Status.GetOldestHeight(); oldest > next {
			gone = append(gone, oldest-1)
		}
	}
	slices.Sort(gone)
	if len(gone) > c.faulty() {
		height = gone[len(gone)-1-c.faulty()]
	}
	return height, len(gone) > 0
}

func (c *Client) sameChain(id []byte) error {
	if got := fmt.Sprintf("%x", id); got != c.validators.ChainName {
		return fmt.Errorf("it serves chain %.40s, not %s", got, c.validators.ChainName)
	}
	return nil
}

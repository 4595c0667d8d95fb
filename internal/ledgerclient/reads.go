package ledgerclient

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
)

// limitPatience is how long a roll call keeps asking a node whose proxy turns it away.
const limitPatience = time.Second

// NodeStatus is what one node says of itself, or why it said nothing.
type NodeStatus struct {
	Address string
	Status  *api.LedgerGetStatusResponse
	Err     error
}

// Statuses asks every node at once, and refreshes [Client.Tip]. It returns the answers of
// the listed nodes, or of the advertised ones if more of those answer: see [Client.FindValidators].
func (c *Client) Statuses(ctx context.Context) []NodeStatus {
	r := c.roster.Load()
	statuses := make([]NodeStatus, len(r.all))
	var calls sync.WaitGroup
	for i, n := range r.all {
		calls.Go(func() {
			status, err := c.status(ctx, n)
			// A limit that the nodes share may never let so many calls through at once.
			for wait, end := c.Backoff(), time.Now().Add(limitPatience); mayBeLimit(err) && time.Now().Before(end) && wait.Wait(ctx); {
				status, err = c.status(ctx, n)
			}
			statuses[i] = NodeStatus{Address: n.url, Status: status, Err: err}
		})
	}
	calls.Wait()
	panel := c.panelOf(r)
	return slices.DeleteFunc(statuses, func(s NodeStatus) bool { return indexOf(panel, s.Address) < 0 })
}

// Pruning is what the nodes say of a block.
type Pruning struct {
	// ByAny says that a node has pruned it, and Kept that more have it than may lie.
	ByAny, Kept bool
	// Threatened and Lasting say the same of the future: they count a node that is set to prune as if it had.
	Threatened, Lasting bool
	// Through is how far more nodes have pruned than may lie, or 0 if that is short of the block.
	// A shortcut must lead that far, or a liar could lead its reader along by old ones.
	Through uint64
}

// Pruning asks every node about the next block that a reader needs.
func (c *Client) Pruning(ctx context.Context, next uint64) Pruning {
	var gone []uint64
	var keepers, lasting, pruners int
	for _, s := range c.Statuses(ctx) {
		if s.Err == nil && !s.Status.KeepsAll {
			pruners++
		}
		if oldest := s.Status.GetOldestHeight(); oldest > next {
			gone = append(gone, oldest-1)
		} else if s.Status.GetHeight() >= next {
			keepers++
			if s.Status.GetKeepsAll() {
				lasting++
			}
		}
	}
	slices.Sort(gone)
	p := Pruning{ByAny: len(gone) > 0, Kept: keepers > c.faulty(), Threatened: len(gone)+pruners > 0, Lasting: lasting > c.faulty()}
	if len(gone) > c.faulty() {
		p.Through = gone[len(gone)-1-c.faulty()]
	}
	return p
}

func (c *Client) sameChain(id []byte) error {
	if !bytes.Equal(id, c.chain[:]) {
		return fmt.Errorf("it serves chain %.20x, not %s", id, c.chain)
	}
	return nil
}

package ledgerclient

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient/light"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// minTipInterval keeps the watch on the tip cheap when blocks are short.
const minTipInterval = 100 * time.Millisecond

// Tip is the highest block that a client knows the validators to have signed. It falls only when an act drops that block.
type Tip struct {
	Height uint64
	// Advanced is when Height last rose, by this machine's clock, or zero if no
	// block is known. If that is many blocks ago, the ledger has halted or this
	// machine is cut off from it, and Height may be far too low.
	Advanced time.Time
}

type tipTracker struct {
	eras *light.Eras

	mu   sync.Mutex
	tip  Tip
	era  merkle.Hash // the tip's
	rose clock.Signal
}

// Tip returns the highest signed block seen so far. While [Client.Follow] runs
// it is kept fresh, however slow the reader is.
func (c *Client) Tip() Tip {
	tip, _ := c.tip.read()
	return tip
}

func (t *tipTracker) read() (Tip, <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.review(t.eras.List())
	return t.tip, t.rose.Next()
}

func (t *tipTracker) raise(to blockPlace) {
	t.mu.Lock()
	defer t.mu.Unlock()
	eras := t.eras.List()
	t.review(eras)
	if to.Height > t.tip.Height && to.in(eras) {
		t.set(to)
	}
}

// review replaces a tip that is lost with the first block of the newest era.
func (t *tipTracker) review(eras era.List) {
	if t.tip.Height > 0 && !(blockPlace{t.tip.Height, t.era}).in(eras) {
		t.set(blockPlace{eras.Newest().First, eras.Newest().ID})
	}
}

func (t *tipTracker) set(to blockPlace) {
	t.tip, t.era = Tip{Height: to.Height, Advanced: time.Now()}, to.Era
	t.rose.Notify()
}

// await returns once the block at height is known to exist.
func (t *tipTracker) await(ctx context.Context, height uint64) error {
	for {
		tip, rose := t.read()
		if tip.Height >= height {
			return nil
		}
		select {
		case <-rose:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// watchTip asks the nodes in turn for their last commit. Without it, a node that
// served true blocks ever more slowly could hold a reader back unnoticed.
// The answers also show which nodes are near.
func (c *Client) watchTip(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ask := func(i int, n *node) {
		if n.timing.CompareAndSwap(false, true) {
			calls.Go(func() {
				defer n.timing.Store(false)
				began, trip := time.Now(), time.Duration(0)
				status, _ := c.status(ctx, n) // a node that is down tells nothing, and the next is asked
				if status != nil && status.Condition != api.LedgerCondition_LEDGER_CONDITION_BEHIND {
					trip = time.Since(began)
				}
				c.ranking.timed(i, trip, time.Now())
			})
		}
	}
	for i, n := range c.nodes() {
		ask(i, n)
	}
	for turn := 0; clock.Sleep(ctx, max(c.genesis.BlockTime()/4, minTipInterval)); turn++ {
		nodes := c.nodes()
		ask(turn%len(nodes), nodes[turn%len(nodes)])
	}
}

// status asks one node, and learns the eras and the tip from its answer.
func (c *Client) status(ctx context.Context, n *node) (*api.LedgerGetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := n.api.GetStatus(ctx, &api.LedgerGetStatusRequest{})
	if err == nil {
		err = c.sameChain(status.ChainId)
	}
	n.answers.Store(err == nil)
	if err != nil {
		return nil, err
	}
	if err := c.Eras.KeepUp(ctx, n.api, status); err != nil {
		return nil, err
	}
	if status.Height > c.Tip().Height {
		eras := c.Eras.List()
		height, err := eras.Commit(status.Commit)
		if err != nil {
			return nil, err
		}
		c.tip.raise(blockPlace{height, eras.At(height).ID})
	}
	return status, nil
}

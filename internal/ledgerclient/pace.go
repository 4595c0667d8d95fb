package ledgerclient

import (
	"context"
	"slices"
	"sync"

	"github.com/tidewell/quayside/api"
)

// Pace is what the nodes say of the caps.
type Pace struct {
	Excess, BrakedThrough uint64
	// Sure says that enough answered to outweigh those that may lie. Otherwise each figure is the highest given.
	Sure bool
}

// Pace asks every node at once, and waits for a silent one until ctx ends. It reports whether any answered.
func (c *Client) Pace(ctx context.Context) (Pace, bool) {
	nodes := c.panel()
	answers := make([]*api.LedgerGetCursorsResponse, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() { answers[i], _ = n.api.GetCursors(ctx, new(api.LedgerGetCursorsRequest)) }) // a node that is down tells nothing
	}
	calls.Wait()
	return paceOf(answers, c.faulty())
}

func paceOf(answers []*api.LedgerGetCursorsResponse, faulty int) (Pace, bool) {
	var excess, braked []uint64
	for _, at := range answers {
		if at != nil {
			excess, braked = append(excess, at.Excess), append(braked, at.BrakedThrough)
		}
	}
	if len(excess) == 0 {
		return Pace{}, false
	}
	slices.Sort(excess)
	slices.Sort(braked)
	at, sure := len(excess)-1, len(excess) > 2*faulty
	if sure {
		at -= faulty
	}
	return Pace{Excess: excess[at], BrakedThrough: braked[at], Sure: sure}, true
}

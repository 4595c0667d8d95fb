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
	Bond                  uint64 // that a brake would lock
	// Sure says that enough answered to outweigh those that may lie. Otherwise each figure is the one that most calls for a brake.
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
	var excess, braked, bonds []uint64
	for _, at := range answers {
		if at != nil {
			excess, braked, bonds = append(excess, at.Excess), append(braked, at.BrakedThrough), append(bonds, at.Bond)
		}
	}
	if len(excess) == 0 {
		return Pace{}, false
	}
	slices.Sort(excess)
	slices.Sort(braked)
	slices.Sort(bonds)
	at, sure := len(excess)-1, len(excess) > 2*faulty
	bond := bonds[0]
	if sure {
		at -= faulty
		bond = bonds[at]
	}
	return Pace{Excess: excess[at], BrakedThrough: braked[at], Bond: bond, Sure: sure}, true
}

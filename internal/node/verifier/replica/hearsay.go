package replica

import (
	"context"
	"math"

	"github.com/tidewell/quayside/api"
)

// inquiry is one roll call for all the reads that came before it began. So clients cannot cause more than one at a time.
type inquiry struct {
	done    chan struct{}
	highest uint64 // that the ledger can have reached
}

// Floor returns the block that a read must include. A sequencer or a relay may have told its client of one that does not exist,
// which would stop all of that client's reads. The ledger's last block then stands in, since it covers whatever they said truly.
func (c *Contact) Floor(ctx context.Context, atLeast *api.Position) uint64 {
	if atLeast == nil || atLeast.VerifiedHeight == nil || atLeast.Height <= c.up.Tip().Height+StaleBlocks {
		return atLeast.GetHeight()
	}
	ctx, cancel := context.WithTimeout(ctx, minSilence)
	defer cancel()
	next := c.nextInquiry()
	select {
	case <-next.done:
		return max(*atLeast.VerifiedHeight, min(atLeast.Height, next.highest))
	case <-ctx.Done():
		return atLeast.Height
	}
}

func (c *Contact) nextInquiry() *inquiry {
	for {
		if next := c.inquiry.Load(); next != nil {
			return next
		}
		c.inquiry.CompareAndSwap(nil, &inquiry{done: make(chan struct{}), highest: math.MaxUint64})
	}
}

func (c *Contact) inquire(ctx context.Context) {
	asked := c.inquiry.Swap(nil)
	if asked == nil {
		return
	}
	defer close(asked.done)
	ctx, cancel := context.WithTimeout(ctx, 2*firstRollCall)
	defer cancel()
	if fresh, err := c.up.FreshHeight(ctx); err == nil {
		asked.highest = fresh.Height
	}
}

package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// StaleBlocks bounds a fresh answer's lag. An answer is stale if the node is further behind, or has heard of
	// no new block for that long. With short blocks, minSilence is allowed instead,
	// by the clock: a ledger can be far slower than its genesis says.
	StaleBlocks = 3
	minSilence  = 2 * time.Second

	contactInterval = 50 * time.Millisecond
	// A roll call waits this long for all nodes at first, and twice as long after each failure.
	firstRollCall = 250 * time.Millisecond
	lastRollCall  = 4 * time.Second
)

// Contact knows whether the node can believe its idea of the ledger's tip.
//
// A new block is not enough to show that: a node that wakes from a pause finds
// old ones waiting in its sockets. So after any silence, and at the start, it
// believes nothing until it has called the roll of the ledger's nodes.
type Contact struct {
	genesis *genesis.Genesis
	up      *ledgerclient.Client
	silence time.Duration
	started time.Time

	// assured is when the tip was last known to be right.
	assured atomic.Pointer[time.Time]
	// tips are those that were known to be right within a silence of that, oldest first.
	tips atomic.Pointer[[]ledgerclient.Tip]
	// No earlier life of this node can have answered beyond both the floor, which its disk gives,
	// and the lowest height of any roll call. They count once Called is set.
	floor, rolled atomic.Uint64
	Called        atomic.Bool
	// revision is that of the head's catalog, which has all that any answer names.
	revision atomic.Uint64

	inquiry atomic.Pointer[inquiry] // the next, if anybody waits for one

	waking         sync.Mutex
	wakingPatience time.Duration
	unanswered     *time.Time // the last value of assured at which a roll call of [Contact.Unseen] failed
}

func newContact(g *genesis.Genesis, up *ledgerclient.Client) *Contact {
	return &Contact{genesis: g, up: up, silence: max(StaleBlocks*g.BlockTime(), minSilence), started: time.Now(), wakingPatience: 2 * firstRollCall}
}

// since also counts time that the machine spent asleep, which the monotonic clock does not.
func since(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }

func (c *Contact) keep(ctx context.Context) error {
	for patience, wait := firstRollCall, c.up.Backoff(); ; {
		pause := contactInterval
		if c.renew(ctx, patience) {
			patience = firstRollCall
			wait.Reset()
		} else {
			patience, pause = min(2*patience, lastRollCall), wait.Next()
		}
		c.inquire(ctx)
		if !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// renew takes note of the tip. It reports false if that needed a roll call, which failed.
func (c *Contact) renew(ctx context.Context, patience time.Duration) bool {
	switch tip, assured := c.up.Tip(), c.assured.Load(); {
	case assured == nil, tip.Height+1 < c.rolled.Load(): // only a restore lowers the tip
		return c.callRoll(ctx, patience)
	case !tip.Advanced.After(*assured):
	case since(*assured) > c.silence:
		return c.callRoll(ctx, patience)
	default:
		c.assure(tip)
	}
	return true
}

// callRoll asks every ledger node for its tip, and reports whether enough answered.
func (c *Contact) callRoll(ctx context.Context, patience time.Duration) bool {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	fresh, err := c.up.FreshHeight(ctx)
	if err != nil {
		return false
	}
	if !c.Called.Load() || fresh.Height < c.rolled.Load() {
		c.rolled.Store(fresh.Height)
		c.Called.Store(true)
	}
	c.assure(ledgerclient.Tip{Height: c.up.Tip().Height, Advanced: began})
	return true
}

// assure notes that the ledger was no further than a tip at its time.
func (c *Contact) assure(tip ledgerclient.Tip) {
	var tips []ledgerclient.Tip
	if before := c.tips.Load(); before != nil {
		tips = slices.DeleteFunc(slices.Clone(*before), c.isOld)
	}
	c.tips.Store(new(append(tips, tip)))
	c.assured.Store(&tip.Advanced)
}

func (c *Contact) isOld(tip ledgerclient.Tip) bool { return since(tip.Advanced) > c.silence }

// wasTipLately reports whether the ledger is known to have been no further than a height within a silence.
func (c *Contact) wasTipLately(height uint64) bool {
	tips := c.tips.Load()
	return tips != nil && slices.ContainsFunc(*tips, func(tip ledgerclient.Tip) bool { return tip.Height <= height && !c.isOld(tip) })
}

func (c *Contact) raiseFloor(height uint64) {
	for floor := c.floor.Load(); floor < height && !c.floor.CompareAndSwap(floor, height); {
		floor = c.floor.Load()
	}
}

// NotReached says why the node may not answer from a height, or returns "".
func (c *Contact) NotReached(height uint64) string {
	if !c.Called.Load() {
		return "it has not heard from enough ledger nodes since it started"
	} else if floor := max(c.floor.Load(), c.rolled.Load()); height < floor {
		return fmt.Sprintf("it is catching up after a start, and is at block %d of %d", height, max(floor, c.up.Tip().Height))
	}
	return ""
}

// LikelyTip is the highest block known, plus those that a silence may be hiding.
func (c *Contact) LikelyTip() uint64 { return c.up.Tip().Height + c.Unseen() }

// Unseen returns how many blocks a silence may be hiding. A step of the wall clock looks like a
// sleep, and only the ledger can tell them apart. So the first call after either waits for a short roll call.
func (c *Contact) Unseen() uint64 {
	c.waking.Lock()
	defer c.waking.Unlock()
	assured := cmp.Or(c.assured.Load(), &c.started)
	if since(*assured) <= c.silence {
		return 0
	}
	if time.Since(*assured) <= c.silence && c.unanswered != assured {
		if c.callRoll(context.Background(), c.wakingPatience) {
			return 0
		}
		c.unanswered = assured
	}
	return uint64(since(*assured) / c.genesis.BlockTime())
}

// Freshness describes an answer from a height.
func (c *Contact) Freshness(height uint64) *api.Freshness {
	f := &api.Freshness{BlocksBehind: max(c.up.Tip().Height, height) - height, CatalogRevision: c.revision.Load()}
	switch assured := c.assured.Load(); {
	case assured == nil:
		f.Reason = "the node has not heard from the ledger yet"
	case since(*assured) > c.silence:
		f.Reason = fmt.Sprintf("the node has heard of no new block for %v: it was paused or cut off, or the ledger has halted",
			since(*assured).Round(time.Second))
	case time.Duration(f.BlocksBehind)*c.genesis.BlockTime() > c.silence, f.BlocksBehind > StaleBlocks && !c.wasTipLately(height):
		f.Reason = fmt.Sprintf("the position is %d blocks behind the ledger", f.BlocksBehind)
	}
	f.Stale = f.Reason != ""
	return f
}

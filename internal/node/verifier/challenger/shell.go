package challenger

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

const (
	// A submission is waited for this long, only to measure it and report a failure. Sending goes on.
	minSubmitPatience, submitPatienceBlocks = 2 * time.Second, 2 * game.Reaction
	// minAskPatience lets nodes answer, however short the blocks are.
	minAskPatience = 200 * time.Millisecond
	// minDelay is too short to blame on a link, however short the blocks are.
	minDelay = time.Second
	// delayMemory keeps a delay in view. The blocks that a thin link has held up come in a rush, and so do their statuses.
	delayMemory = 3 * time.Second
	// complaintInterval spaces out the logging of a failure that repeats each block.
	complaintInterval = 10 * time.Second
)

// Config is what a challenger needs of its node.
type Config struct {
	Key       ed25519.PrivateKey
	Limit     uint64                  // see [NewScheduler]
	MayBack   func(batch uint64) bool // see [Block]
	MovesOnly bool                    // likewise
	Genesis   *genesis.Genesis
	Ledger    *ledgerclient.Client
	Log       *slog.Logger
	Metrics   *Metrics
	// Answer works a move out. It runs for many at once, and should serve the one due first.
	Answer func(ctx context.Context, work Work, due time.Time) (*game.Move, error)
	// OnPressure is told of each change.
	OnPressure func(Pressure)
}

// Challenger carries out what a [Scheduler] decides. It never holds up its caller: all that is slow runs in a task.
type Challenger struct {
	cfg       Config
	tasks     sync.WaitGroup
	complaint rate.Sometimes

	mu        sync.Mutex
	scheduler *Scheduler
	working   map[Turn]context.CancelFunc
	pressure  Pressure
	delay     string // the last that a status had
	delayedAt time.Time
}

// New returns a challenger that has seen no block.
func New(cfg Config) *Challenger {
	return &Challenger{
		cfg: cfg, complaint: rate.Sometimes{Interval: complaintInterval},
		scheduler: NewScheduler(cfg.Key, cfg.Limit), working: map[Turn]context.CancelFunc{},
	}
}

// Wait returns once the tasks have ended, which they do when the context given to Observe has.
func (c *Challenger) Wait() { c.tasks.Wait() }

// Status describes the key in a state that it has yet to act on.
func (c *Challenger) Status(state *ledger.State) Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.scheduler.Status(state)
}

// Observe acts on a block that has just been applied to state.
func (c *Challenger) Observe(ctx context.Context, state *ledger.State, effects *ledger.Effects, roots player.Roots) Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	tip, now := c.cfg.Ledger.Tip().Height, time.Now()
	actions := c.scheduler.Observe(Block{State: state, Effects: effects, Roots: roots, Tip: tip, MayBack: c.cfg.MayBack, MovesOnly: c.cfg.MovesOnly})
	for _, turn := range actions.Abandon {
		c.working[turn]()
		delete(c.working, turn)
	}
	for _, work := range actions.Start {
		left := time.Duration(int64(work.By)-int64(tip)) * c.cfg.Genesis.BlockTime()
		wanted, abandon := context.WithCancel(ctx)
		c.working[work.Turn()] = abandon
		c.tasks.Go(func() {
			defer abandon()
			c.work(ctx, wanted, work, now.Add(left))
		})
	}
	if tip > state.Height()+game.Reaction {
		c.backFromBehind(ctx, state.Game())
	}
	c.flush(ctx)
	c.cfg.Metrics.count(actions.Landed)
	status := c.scheduler.Status(state)
	if status.Delay != "" {
		c.delay, c.delayedAt = status.Delay, now
	}
	if now.Sub(c.delayedAt) < delayMemory {
		status.RecentDelay = c.delay
	}
	return status
}

// backFromBehind sends the backing that an old state calls for, unless the key has locked a stake since. The tag
// that it names may then be free again, and would lock a second bond. It needs the lock.
func (c *Challenger) backFromBehind(ctx context.Context, g *game.State) {
	backing, owner := c.scheduler.takeBacking(), c.scheduler.owner
	if backing == nil {
		return
	}
	var newest game.StakeID
	for _, own := range g.StakesOf(owner) {
		newest = max(newest, own.ID)
	}
	c.tasks.Go(func() {
		asking, cancel := context.WithTimeout(ctx, max(c.cfg.Genesis.BlockTime()/2, minAskPatience))
		defer cancel()
		if !c.cfg.Ledger.HasStakeAfter(asking, owner, uint64(newest)) {
			c.submit(ctx, backing)
		}
	})
}

// work makes a move, and sends it without waiting for the next block.
func (c *Challenger) work(ctx, wanted context.Context, work Work, due time.Time) {
	began := time.Now()
	answer, err := c.cfg.Answer(wanted, work, due)
	if err == nil {
		c.cfg.Metrics.seconds.Observe(time.Since(began).Seconds())
	} else if wanted.Err() == nil && !errors.Is(err, replay.ErrNotHeld) {
		c.complaint.Do(func() { c.cfg.Log.Error("cannot work out a move", "error", err) })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if wanted.Err() == nil {
		delete(c.working, work.Turn())
		c.scheduler.Worked(work.Turn(), answer, c.cfg.Ledger.Tip().Height)
		c.flush(ctx)
	}
}

// flush needs the lock.
func (c *Challenger) flush(ctx context.Context) {
	if txs := c.scheduler.Flush(); len(txs) > 0 {
		c.tasks.Go(func() { c.submit(ctx, txs) })
	}
	if p := c.scheduler.Pressure(c.cfg.Ledger.Tip().Height); p != c.pressure {
		c.pressure = p
		c.cfg.OnPressure(p)
	}
}

func (c *Challenger) submit(ctx context.Context, txs [][]byte) {
	began, blockTime := time.Now(), c.cfg.Genesis.BlockTime()
	ctx, cancel := context.WithTimeout(ctx, max(minSubmitPatience, submitPatienceBlocks*blockTime))
	defer cancel()
	// A refusal is usual: the transaction may have landed meanwhile.
	err := c.cfg.Ledger.Submit(ctx, txs...)
	if errors.Is(err, ledgerclient.ErrUnreachable) || errors.Is(err, context.DeadlineExceeded) {
		c.complaint.Do(func() { c.cfg.Log.Warn("no ledger node takes this node's transactions", "error", err) })
	} else if err != nil {
		c.cfg.Log.Debug("the ledger refused a transaction", "error", err)
	}
	var blocks uint64
	if took := time.Since(began); took >= minDelay {
		blocks = uint64(took / blockTime)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.scheduler.Sent(blocks)
}

// LogStakes logs what a block did to the stakes. It is for every block, also those that are too old to act on.
func (c *Challenger) LogStakes(effects *ledger.Effects) {
	for _, event := range effects.Game {
		switch e := event.(type) {
		case game.Locked:
			if e.Stake.Owner == c.scheduler.owner {
				c.cfg.Log.Info("locked a stake", "stake", e.Stake.ID, "amount", e.Stake.Amount)
			}
		case game.Braked:
			c.cfg.Log.Info("a stake has braked the ledger", "stake", e.Stake.ID, "own", e.Stake.Owner == c.scheduler.owner, "through", e.Through, "debt", e.Stake.Debt)
		case game.Out:
			if e.Stake.Owner == c.scheduler.owner {
				c.cfg.Log.Error("this node's stake is out", "stake", e.Stake.ID, "by", e.Stake.Out.String(), "duel", e.Duel, "block", effects.Height)
			}
		}
	}
}

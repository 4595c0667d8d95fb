package verifier

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/game"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/keyfile"
	"github.com/tidewell/quayside/internal/player"
	"github.com/tidewell/quayside/internal/replay"
	"github.com/tidewell/quayside/internal/trace"
	"github.com/tidewell/quayside/internal/uplink"
	"github.com/tidewell/quayside/internal/verifier/chronicle"
)

const (
	// submitPatience is how long a submission is waited for, only to report a failure. Sending goes on.
	submitPatience = 2 * time.Second
	// complaintInterval spaces out the logging of a failure that repeats each block.
	complaintInterval = 10 * time.Second
)

// challenger acts on what package player decides. It belongs to the first
// stage, which it never holds up: all that is slow runs in a task.
type challenger struct {
	*node
	owner game.Key
	trace *trace.Trace
	tasks sync.WaitGroup

	// moves holds those that are due, one for a duel at most.
	moves   map[turn]*move
	warmed  map[uint64]bool // contested batches
	actedAt time.Time
	trouble string
	// funded is set once someone has sent it money to stake. Winnings do not count.
	funded bool
	// refuted is set once a step proof has beaten this node, which a sound one never suffers.
	refuted   bool
	complaint rate.Sometimes
}

type turn struct {
	duel  game.DuelID
	depth int
}

// move is being worked out, until one of its fields is set.
type move struct {
	signed atomic.Pointer[[]byte]
	failed atomic.Bool
}

func newChallenger(n *node) *challenger {
	return &challenger{
		node: n, owner: keyfile.Public(n.key), trace: trace.New(n.engine, n.id),
		actedAt: time.Now(), complaint: rate.Sometimes{Interval: complaintInterval},
	}
}

// act sends all that the ledger's state calls for, whether or not it was sent
// before. It returns the challenger's status, and what keeps it from staking.
func (c *challenger) act(ctx context.Context, ledger *chain.State, effects *chain.Effects) (*api.Challenger, string) {
	g := ledger.Game()
	c.notice(effects)
	due := player.Due(g, c.owner)
	// While old blocks stream past, most of what they call for has been overtaken.
	// But a node that stays behind must still play.
	if tip := c.up.Tip().Height; tip <= ledger.Height()+game.Reaction || time.Since(c.actedAt) >= c.genesis.BlockTime() {
		c.actedAt = time.Now()
		truth := c.head.get().truth
		txs := c.answer(ctx, g.Params(), due, truth, tip)
		txs = append(txs, c.back(ledger, truth, tip)...)
		for _, release := range player.Releases(g, c.owner) {
			txs = append(txs, c.sign(release))
		}
		if len(txs) > 0 {
			c.tasks.Go(func() { c.submit(ctx, txs...) })
		}
		c.warm(truth, g.Final().Batch)
	}
	return c.status(ledger, due), c.trouble
}

func (c *challenger) sign(tx game.Tx) []byte { return chain.Sign(c.key, c.id, &chain.Play{Tx: tx}) }

func (c *challenger) submit(ctx context.Context, txs ...[]byte) {
	ctx, cancel := context.WithTimeout(ctx, submitPatience)
	defer cancel()
	// A refusal is usual: the transaction may have landed meanwhile.
	if err := c.up.Submit(ctx, txs...); errors.Is(err, uplink.ErrUnreachable) || errors.Is(err, context.DeadlineExceeded) {
		c.complaint.Do(func() { c.log.Warn("no ledger node takes this node's transactions", "error", err) })
	} else if err != nil {
		c.log.Debug("the ledger refused a transaction", "error", err)
	}
}

// notice reports what happened to the node's own stakes and duels.
func (c *challenger) notice(effects *chain.Effects) {
	for _, tx := range effects.Txs {
		if send, ok := tx.Body.(*chain.Send); ok && send.To == genesis.Address(c.owner) && send.Asset == genesis.BondAsset {
			c.funded = true
		}
	}
	for _, event := range effects.Game {
		switch e := event.(type) {
		case game.Locked:
			if e.Stake.Owner == c.owner {
				c.log.Info("locked a stake", "stake", e.Stake.ID, "amount", e.Stake.Amount)
			}
		case game.Out:
			if e.Stake.Owner == c.owner {
				c.refuted = c.refuted || e.Stake.Out == game.ByProof
				c.log.Error("this node's stake is out", "stake", e.Stake.ID, "by", e.Stake.Out.String(), "duel", e.Duel, "block", effects.Height)
			}
		case game.Split:
			if e.Duel.Splitter().Owner == c.owner {
				c.metrics.moveWait.Observe(float64(e.Waited))
			}
		case game.Stepped:
			if e.Duel.Mover().Owner == c.owner {
				c.metrics.moveWait.Observe(float64(e.Waited))
			}
		case game.Finalized:
			c.trace.Forget(e.Batch)
		}
	}
}

// answer starts on each move that is newly due, and returns those that are ready.
func (c *challenger) answer(ctx context.Context, params game.Params, due []game.Duel, truth chronicle.Truth, tip uint64) (ready [][]byte) {
	moves := make(map[turn]*move, len(due))
	for _, duel := range due {
		if duel.Batch > truth.Last() || duel.Deadline(params) <= tip {
			continue // replay has not got back to it since a restart, or it is over
		}
		m := c.moves[turn{duel.ID, duel.Depth}]
		if m == nil || m.failed.Load() {
			m = new(move)
			c.tasks.Go(func() { c.work(ctx, params, duel, m) })
		} else if signed := m.signed.Load(); signed != nil {
			ready = append(ready, *signed)
		}
		moves[turn{duel.ID, duel.Depth}] = m
	}
	c.moves = moves
	return ready
}

// work finds a move, and sends it without waiting for the next block.
func (c *challenger) work(ctx context.Context, params game.Params, duel game.Duel, m *move) {
	began := time.Now()
	answer, err := player.Answer(params, duel, c.trace)
	if err != nil {
		if m.failed.Store(true); ctx.Err() == nil && !errors.Is(err, replay.ErrNotHeld) {
			c.complaint.Do(func() { c.log.Error("cannot work out a move", "error", err) })
		}
		return
	}
	c.metrics.moveSeconds.Observe(time.Since(began).Seconds())
	signed := c.sign(answer)
	m.signed.Store(&signed)
	c.submit(ctx, signed)
}

func (c *challenger) funds(ledger *chain.State) uint64 {
	balance := ledger.Balance(genesis.Address(c.owner), genesis.BondAsset)
	if c.cfg.Stake != 0 {
		return min(balance, c.cfg.Stake)
	}
	return balance
}

// back returns the backing that is due, if one is.
func (c *challenger) back(ledger *chain.State, truth chronicle.Truth, tip uint64) [][]byte {
	if c.refuted {
		c.trouble = "a step proof beat this node, so its replay and the ledger's machine disagree; it will lock no more stakes until it is restarted"
		return nil
	}
	g, funds := ledger.Game(), c.funds(ledger)
	backing, err := player.Backing(g, c.owner, funds, truth.Root)
	if c.trouble = ""; err != nil {
		c.trouble = "this node cannot back the true roots: " + err.Error()
	} else if c.funded || c.cfg.Stake != 0 {
		backing = cmp.Or(player.Raise(g, c.owner, funds, truth.Root), backing)
	}
	if backing == nil {
		return nil
	}
	if backing.Entries = player.InTime(g, backing.Entries, tip); len(backing.Entries) == 0 {
		return nil
	}
	return [][]byte{c.sign(backing)}
}

// warm computes the frame roots of each batch in which a rival has appeared.
func (c *challenger) warm(truth chronicle.Truth, final uint64) {
	view := c.ledger.get()
	judge := chronicle.Judge{Params: c.genesis.Game, Truth: truth, Height: view.Height}
	warmed := map[uint64]bool{}
	for _, batch := range judge.Safety(view.outlines).Contested {
		if warmed[batch] = true; !c.warmed[batch] && batch > final {
			c.tasks.Go(func() { _ = c.trace.Warm(batch) }) // a move that needs them meets the same error
		}
	}
	c.warmed = warmed
}

func (c *challenger) status(ledger *chain.State, due []game.Duel) *api.Challenger {
	g := ledger.Game()
	params := g.Params()
	// With no stake, the question is how the next one would rank.
	stake := game.Stake{ID: math.MaxUint64, Amount: c.funds(ledger)}
	for _, charter := range c.genesis.Charters {
		stake.Chartered = stake.Chartered || game.Key(charter) == c.owner
	}
	status := &api.Challenger{Address: c.owner.String(), MovesDue: uint32(len(due))}
	if own, ok := player.Current(g, c.owner); ok {
		stake, status.Staked = own, own.Amount
	}
	above := g.Above(stake)
	status.Chartered, status.OutrankedBy, status.CoverLeft = stake.Chartered, uint32(above), int32(params.Cover-above)

	least := params.Clock
	for duel := range g.Duels() {
		for _, side := range duel.Sides {
			if side.Owner == c.owner {
				status.Duels++
				least = min(least, params.Clock-min(side.Used, params.Clock))
			}
		}
	}
	if len(due) > 0 {
		least = min(least, max(due[0].Deadline(params), ledger.Height())-ledger.Height())
	}
	if status.Duels > 0 {
		status.ClockBlocksLeft = least
	}
	return status
}

package verifier

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/game"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/keyfile"
	"github.com/tidewell/quayside/internal/player"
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

	agenda  agenda
	actedAt time.Time
	trouble string
	// funded is set once someone has sent it money to stake. Winnings do not count.
	funded bool
	// refuted is set once a step proof has beaten this node, which a sound one never suffers.
	refuted   bool
	complaint rate.Sometimes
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
				c.landed(turn{e.Duel.ID, e.Duel.Depth - 1}, e.Waited, effects.Height)
			}
		case game.Stepped:
			if e.Duel.Mover().Owner == c.owner {
				c.landed(turn{e.Duel.ID, e.Duel.Depth}, e.Waited, effects.Height)
			}
		case game.Finalized:
			c.trace.Forget(e.Batch)
		}
	}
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
	for _, duel := range due {
		least = min(least, max(duel.Deadline(params), ledger.Height())-ledger.Height())
	}
	if status.Duels > 0 {
		status.ClockBlocksLeft = least
	}
	return status
}

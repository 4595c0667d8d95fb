package verifier

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/node/verifier/challenger/trace"
)

// defender joins a challenger to the node's replay. It belongs to the first stage, but scouts play too.
type defender struct {
	*challenger.Challenger
	node   *node
	trace  *trace.Trace
	traced uint64 // the last batch whose signing id trace has
	memory memoryCheck
	scouts sync.WaitGroup

	playing sync.Mutex
	played  played
}

// played is the last block that the challenger has acted on.
type played struct {
	height uint64
	status challenger.Status
}

func newDefender(n *node, base *ledger.State) *defender {
	d := &defender{node: n, trace: trace.New(n.engine, n.id), memory: memoryCheck{spare: n.spareMemory}}
	d.Challenger = challenger.New(challenger.Config{
		Key: n.key, Limit: n.cfg.Stake, MayBack: n.cfg.MayBack,
		Genesis: n.genesis, Ledger: n.up, Log: n.log, Metrics: n.metrics.moves,
		Answer: d.answer, OnPressure: func(p pressure) { n.pressure.set(&p) },
	})
	d.played = played{base.Height(), d.Status(base)}
	d.traceSealed(base)
	return d
}

func (d *defender) traceSealed(base *ledger.State) {
	for d.traced = max(d.traced, base.Final().Batch); d.traced < base.Sealed(); d.traced++ {
		batch, _ := base.LastOf(d.traced + 1)
		d.trace.Sealed(d.traced+1, batch.Chain)
	}
}

func (d *defender) answer(ctx context.Context, work challenger.Work, due time.Time) (*game.Move, error) {
	d.node.pause("move", work.Duel.Since)
	period := d.node.ledger.get().outline(work.Duel.Batch)
	if period == nil { // it was final before the node's first state, or has become so
		return nil, replay.ErrNotHeld
	}
	move, err := player.Answer(work.Params, work.Duel, d.trace.By(ctx, due))
	if err == nil {
		err = period.Records().Complete(work.Params, work.Duel, move)
	}
	if err != nil {
		return nil, err
	}
	return move, nil
}

// act plays on after a block.
func (d *defender) act(ctx context.Context, base *ledger.State, effects *ledger.Effects) challenger.Status {
	if final := base.Final().Batch; final != d.node.ledger.get().final.Batch {
		d.trace.Forget(final)
	}
	d.traceSealed(base)
	d.LogStakes(effects)
	d.play(ctx, base, effects)
	status := d.lastPlayed().status
	status.Shortage = d.memory.review(d.node, status.Duels)
	if g := d.node.genesis; !g.Devnet && d.node.cfg.MayBack == nil { // a devnet's short blocks would outrun any machine
		status.Slowness = challenger.MachineSpeed().Shortfall(base.Limits(), g.BlockTime())
	}
	return status
}

// play acts on a block, unless that or a later one has been played.
func (d *defender) play(ctx context.Context, base *ledger.State, effects *ledger.Effects) {
	d.playing.Lock()
	defer d.playing.Unlock()
	if base.Height() > d.played.height {
		d.played = played{base.Height(), d.Observe(ctx, base, effects, d.node.head.get().truth.Root)}
	}
}

func (d *defender) lastPlayed() played {
	d.playing.Lock()
	defer d.playing.Unlock()
	return d.played
}

func (d *defender) playFromFirstStage() {
	d.playing.Lock()
	defer d.playing.Unlock()
	d.played.height = d.node.ledger.get().Height
}

// Wait returns once all that act started has ended.
func (d *defender) Wait() {
	d.scouts.Wait()
	d.Challenger.Wait()
	d.memory.tasks.Wait()
}

// tellGame fills in the part of a status that is about the game.
func (v *ledgerView) tellGame(out *api.GetVerifierStatusResponse, blockTime time.Duration) {
	out.Duels, out.Overtime = uint32(v.duels), v.overtime.Tell(v.Height, blockTime)
	out.Slowed, out.BackingFrom = v.slowed.String(), v.backingFrom
	s := cmp.Or(v.challenger, v.resumed)
	if s == nil {
		return
	}
	out.Challenger = &api.Challenger{
		Address: s.Owner.String(), Staked: s.Staked, CanStake: s.CanStake, Debt: s.Debt, StakeLimit: s.Limit,
		Duels: uint32(s.Duels), MovesDue: uint32(s.MovesDue), ClockBlocksLeft: s.ClockLeft,
		AllowanceBlocks: s.Allowance.Left, FullAllowanceBlocks: s.Allowance.Full, AllowanceBatch: s.Allowance.Period,
	}
}

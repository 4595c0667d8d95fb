package verifier

import (
	"cmp"
	"context"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/node/verifier/challenger/trace"
)

// defender joins a challenger to the node's replay. It belongs to the first stage.
type defender struct {
	*challenger.Challenger
	node   *node
	trace  *trace.Trace
	traced uint64 // the last batch whose signing id trace has
	memory memoryCheck
}

func newDefender(n *node) *defender {
	d := &defender{node: n, trace: trace.New(n.engine, n.id), memory: memoryCheck{spare: n.spareMemory}}
	d.Challenger = challenger.New(challenger.Config{
		Key: n.key, Limit: n.cfg.Stake, MayBack: n.cfg.MayBack,
		Genesis: n.genesis, Ledger: n.up, Log: n.log, Metrics: n.metrics.moves,
		Answer: d.answer, OnPressure: func(p pressure) { n.pressure.set(&p) },
	})
	return d
}

func (d *defender) answer(ctx context.Context, work challenger.Work, due time.Time) (*game.Move, error) {
	d.node.pause("move", work.Duel.Since)
	return player.Answer(work.Params, work.Duel, d.trace.By(ctx, due))
}

// act plays on after a block.
func (d *defender) act(ctx context.Context, base *ledger.State, effects *ledger.Effects) challenger.Status {
	if final := base.Final().Batch; final != d.node.ledger.get().final.Batch {
		d.trace.Forget(final)
	}
	for d.traced = max(d.traced, base.Final().Batch); d.traced < base.Sealed(); d.traced++ {
		batch, _ := base.Batch(d.traced + 1)
		d.trace.Sealed(batch.Number, batch.Chain)
	}
	status := d.Observe(ctx, base, effects, d.node.head.get().truth.Root)
	status.Shortage = d.memory.review(d.node, status.Duels)
	return status
}

// Wait returns once all that act started has ended.
func (d *defender) Wait() {
	d.Challenger.Wait()
	d.memory.tasks.Wait()
}

// tellGame fills in the part of a status that is about the game.
func (v *ledgerView) tellGame(out *api.GetVerifierStatusResponse) {
	out.Duels, out.Overtime = uint32(v.duels), v.overtime.Tell()
	out.Slowed, out.BackingFrom = v.slowed.String(), v.backingFrom
	s := cmp.Or(v.challenger, v.resumed)
	if s == nil {
		return
	}
	out.Challenger = &api.Challenger{
		Address: s.Owner.String(), Staked: s.Staked, CanStake: s.CanStake, Debt: s.Debt, StakeLimit: s.Limit,
		Duels: uint32(s.Duels), MovesDue: uint32(s.MovesDue), ClockBlocksLeft: s.ClockLeft,
	}
}

package defender

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/node/verifier/challenger/trace"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

// Config says whose stake a defender plays with.
type Config struct {
	Key   ed25519.PrivateKey
	Stake uint64 // the most to lock as one stake, or 0 for one bond
	// MayBack, if set, says which batches the key may back. Such a defender never brakes.
	MayBack func(batch uint64) bool
}

// Defender joins a challenger to a replica, as its [replica.Player]. The first stage plays, and so do scouts.
type Defender struct {
	*replica.Replica
	cfg   Config
	moves *challenger.Metrics

	// These are set by Resume.
	challenger *challenger.Challenger
	trace      *trace.Trace
	Duty       challenger.Duty
	// resumed stands for the status until the first block. A restored ledger makes none before it sees a challenger.
	resumed challenger.Status

	traced  uint64 // the last batch whose signing id trace has
	memory  memoryCheck
	scouts  sync.WaitGroup
	current atomic.Pointer[challenger.Status]
	Braking atomic.Bool

	playing sync.Mutex
	played  played

	PacePatience time.Duration // the least; tests change it before the run
}

// played is the last block that the challenger has acted on.
type played struct {
	height    uint64
	signingID frame.ChainID
	bytes     int // of its chunks
	status    challenger.Status
}

// precedes puts every block after a restore later than those before it, which it may have lost.
func (p played) precedes(height uint64, signingID, chain frame.ChainID) bool {
	return signingID.Follows(p.signingID, chain) || signingID == p.signingID && height > p.height
}

// New attaches one to a replica.
func New(r *replica.Replica, cfg Config) *Defender {
	d := &Defender{Replica: r, cfg: cfg, moves: challenger.NewMetrics(r.Metrics.Histogram), PacePatience: minPacePatience}
	r.Player = d
	r.Up.Identify(cfg.Key)
	if cfg.MayBack == nil {
		r.FromStart(d.brake)
	}
	r.OnceOpen(d.pay, d.keepScouting)
	return d
}

// Key implements [replica.Player].
func (d *Defender) Key() game.Key { return game.Key(d.cfg.Key.Public().(ed25519.PublicKey)) }

// Resume implements [replica.Player].
func (d *Defender) Resume(base *ledger.State) {
	d.challenger = challenger.New(challenger.Config{
		Key: d.cfg.Key, Limit: d.cfg.Stake, MayBack: d.cfg.MayBack,
		Genesis: d.Genesis, Ledger: d.Up, Log: d.Log, Metrics: d.moves,
		Answer: d.answer, OnPressure: func(p challenger.Pressure) { d.Pressure.Set(&p) },
	})
	d.trace, d.Duty, d.resumed = trace.New(d.Engine, d.ID), challenger.DutyUnder(base), d.challenger.Status(base)
	d.played = played{base.Height(), base.SigningID(), 0, d.resumed}
	d.traceSealed(base)
}

func (d *Defender) traceSealed(base *ledger.State) {
	for d.traced = max(d.traced, base.Final().Batch); d.traced < base.Sealed(); d.traced++ {
		batch, _ := base.LastOf(d.traced + 1)
		d.trace.Sealed(d.traced+1, batch.Chain)
	}
}

func (d *Defender) answer(ctx context.Context, work challenger.Work, due time.Time) (*game.Move, error) {
	d.Pause("move", work.Duel.Since)
	period := d.Ledger.Get().Outline(work.Duel.Batch)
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

// Act implements [replica.Player].
func (d *Defender) Act(ctx context.Context, base *ledger.State, effects *ledger.Effects) {
	if final := base.Final().Batch; final != d.Ledger.Get().Final.Batch {
		d.trace.Forget(final)
	}
	d.traceSealed(base)
	d.challenger.LogStakes(effects)
	d.play(ctx, base, effects)
	status := d.lastPlayed().status
	status.Shortage = d.memory.review(d.Replica, status.Duels)
	if !d.Genesis.Devnet && d.cfg.MayBack == nil { // a devnet's short blocks would outrun any machine
		status.Slowness = challenger.MachineSpeed().Shortfall(challenger.DutyUnder(base))
	}
	d.current.Store(&status)
}

// play acts on a block, unless that or a later one has been played.
func (d *Defender) play(ctx context.Context, base *ledger.State, effects *ledger.Effects) {
	d.playing.Lock()
	defer d.playing.Unlock()
	if d.played.precedes(base.Height(), base.SigningID(), d.ID) {
		d.played = played{base.Height(), base.SigningID(), effects.Lanes[ledger.DataLane].Bytes, d.challenger.Observe(ctx, base, effects, d.Head.Get().Truth.Root)}
	}
}

func (d *Defender) lastPlayed() played {
	d.playing.Lock()
	defer d.playing.Unlock()
	return d.played
}

func (d *Defender) playFromFirstStage() {
	d.playing.Lock()
	defer d.playing.Unlock()
	view := d.Ledger.Get()
	d.played.height, d.played.signingID = view.Height, view.NextSigningID
}

// Wait implements [replica.Player].
func (d *Defender) Wait() {
	d.scouts.Wait()
	if d.challenger != nil {
		d.challenger.Wait()
	}
	d.memory.tasks.Wait()
}

// Standing returns the status after the last block. It is nil before the first, and for a nil defender.
func (d *Defender) Standing() *challenger.Status {
	if d == nil {
		return nil
	}
	return d.current.Load()
}

// InDuel implements [replica.Player].
func (d *Defender) InDuel() bool {
	s := d.Standing()
	return s != nil && s.Duels > 0
}

// Describe needs a published head.
func (d *Defender) Describe() *api.Challenger {
	s := cmp.Or(d.Standing(), &d.resumed)
	return &api.Challenger{
		Address: s.Owner.String(), Staked: s.Staked, CanStake: s.CanStake, Debt: s.Debt, StakeLimit: s.Limit,
		Duels: uint32(s.Duels), MovesDue: uint32(s.MovesDue), ClockBlocksLeft: s.ClockLeft,
		AllowanceBlocks: s.Allowance.Left, FullAllowanceBlocks: s.Allowance.Full, AllowanceBatch: s.Allowance.Period,
	}
}

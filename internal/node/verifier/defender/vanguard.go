package defender

import (
	"context"
	"errors"
	"time"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/node/verifier/challenger/trace"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

// vanguard plays while a restarted node loads its state, since clocks run meanwhile. Of a duel's moves, only the third
// split and the first within a frame need a state. The others come from surveys and saved witnesses.
// To the node's own challenger it is like a second machine with the same key, and it ends once that has caught up.
type vanguard struct {
	*Defender
	saved  *replica.Checkpoint
	hashes *trace.Trace
}

// loading is an engine whose background work is for the node's own trace to hold.
type loading struct{ *replay.Engine }

func (loading) Hold(bool) {}

// Forestall implements [replica.Player].
func (d *Defender) Forestall(ctx context.Context, engine *replay.Engine, saved *replica.Checkpoint) {
	v := &vanguard{d, saved, trace.New(loading{engine}, d.ID)}
	d.scouts.Go(func() {
		err := v.run(ctx, engine)
		if ctx.Err() == nil && engine.Err() == nil && !errors.Is(err, errOvertaken) {
			d.Log.Warn("the game cannot be played until the state has loaded", "error", err)
		}
	})
}

func (v *vanguard) run(ctx context.Context, engine *replay.Engine) error {
	own, err := ledger.Unmarshal(v.Genesis, v.saved.Chain)
	if err != nil {
		return err
	}
	for number := own.Final().Batch + 1; number <= own.Sealed(); number++ {
		batch, _ := own.LastOf(number)
		v.hashes.Sealed(number, batch.Chain)
	}
	base, signingID := own, own.SigningID()
	if ahead, err := v.Up.StateAfter(ctx, own.Height()); err == nil { // or else there are few blocks to fetch
		base = ahead
	}
	c := challenger.New(challenger.Config{
		Key: v.cfg.Key, MovesOnly: true, Genesis: v.Genesis, Ledger: v.Up, Log: v.Log,
		Metrics: challenger.NewMetrics(new(replica.Metrics).Histogram), // the node's own challenger counts what lands
		Answer:  v.answer, OnPressure: func(challenger.Pressure) {},
	})
	defer c.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	play := func(_ ledgerclient.Block, effects *ledger.Effects) error {
		if v.Head.Get() != nil && v.lastPlayed().height+1 >= base.Height() {
			return errOvertaken
		} else if base.SigningID() != signingID {
			return errOtherHistory
		}
		c.Observe(ctx, base, effects, v.saved.Truth.Root)
		return engine.Err()
	}
	if err := play(ledgerclient.Block{}, new(ledger.Effects)); err != nil {
		return err
	}
	return v.Up.FollowState(ctx, base, play)
}

func (v *vanguard) answer(ctx context.Context, work challenger.Work, due time.Time) (*game.Move, error) {
	v.Pause("move", work.Duel.Since)
	// No block links this state to the node's own, so the duel could be over another history.
	if root, _ := v.saved.Truth.Root(work.Duel.Batch); root != work.Duel.Mover().Root {
		return nil, replay.ErrNotHeld
	}
	move, err := player.Answer(work.Params, work.Duel, v.hashes.By(ctx, due))
	if err == nil {
		err = v.saved.Records.Complete(work.Params, work.Duel, move)
	}
	if err != nil {
		return nil, err
	}
	return move, nil
}

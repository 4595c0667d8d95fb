package bench

import (
	"context"
	"path/filepath"
	"time"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/lab/siege"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/deploy"
)

const liarSendTimeout = 10 * time.Second

// shadow replays each batch for the liars and the referee. It follows the ledger by itself, so it may fall behind.
func (w *drillWatch) shadow(r *referee) error {
	base, err := ledger.New(w.cluster.Genesis)
	if err != nil {
		return err
	}
	shadow := siege.NewShadow(w.opening, workload.IsForged, w.Seed)
	var frames []frame.Placed
	return w.up.FollowState(w.ctx, base, func(_ ledgerclient.Block, effects *ledger.Effects) error {
		frames = append(frames, effects.Frames...)
		if effects.Sealed == nil {
			return nil
		}
		targets, splitsFirst := w.Liars.Targets(effects.Sealed.Number)
		if w.files != "" && !splitsFirst { // they are stolen
			targets = 0
		}
		batch, err := shadow.Replay(w.ctx, frames, targets, splitsFirst)
		if err != nil {
			return err
		}
		frames = nil
		r.truth.Store(batch.Number, batch.Root)
		w.mu.Lock()
		defer w.mu.Unlock()
		if targets > 0 {
			w.gang.Learn(batch)
		}
		w.result.WorkUsed = float64(shadow.Used+1) / float64(shadow.Declared+1) / w.gain()
		w.shadowed = batch.Number
		return nil
	})
}

// checkRoots compares each of the verifier's roots with the shadow's, whichever comes first.
func (w *drillWatch) checkRoots(r *referee, v *ledgerView) {
	for _, event := range v.effects.Game {
		if e, ok := event.(game.Backed); ok && r.honest(e.Owner) {
			w.backed[e.Batch] = e.Entry
		}
	}
	w.spy(r, v)
	for batch := uint64(w.result.RootsChecked + 1); batch <= min(w.shadowed, uint64(len(w.backed))); batch++ {
		if root, _ := r.truth.Load(batch); root != w.backed[batch].Root {
			r.broke("the verifier's root of batch %d is %s, and the liars' replay gives %s", batch, w.backed[batch].Root, root)
		}
		w.result.RootsChecked++
	}
}

// spy lets the liars read the verifier's surveys. Their own replay is no faster than its, and liars who come late are easy ones.
// The referee takes the verifier's root for true until that replay has checked it.
func (w *drillWatch) spy(r *referee, v *ledgerView) {
	if w.files == "" {
		return
	}
	open := len(w.works) - 1
	w.works[open] = append(w.works[open], siege.Works(v.effects.Frames)...)
	if v.effects.Sealed != nil {
		w.works = append(w.works, nil)
	}
	next := w.gang.Known() + 1
	backed, isBacked := w.backed[next]
	targets, splitsFirst := w.Liars.Targets(next)
	if !isBacked || splitsFirst {
		return
	}
	roots, unwritten := replay.StretchRoots(replay.Config{Dir: filepath.Join(w.files, "replay"), Chain: w.operator.Chain}, next)
	if unwritten == nil || next <= v.Final().Batch { // a final batch has no survey, and needs none
		r.truth.LoadOrStore(next, backed.Root)
		w.gang.Learn(siege.Steal(backed, roots, w.works[next-1], w.gain(), targets))
	}
}

// gain returns how many times its declared work each of the operator's frames should use.
func (w *drillWatch) gain() float64 {
	operator := w.Hostile
	operator.Setup.Width = w.cluster.Genesis.Limits.Width
	return operator.Gain()
}

// lie does what the gang wants after a block, and reports whether all its waves are out.
func (w *drillWatch) lie(r *referee, v *ledgerView, lag uint64) (over bool) {
	now, orders := v.effects.Height, w.gang.Step(v.Game())
	switch {
	case w.wave != nil:
		w.wave.add(r, v, lag)
		w.wave.Batches, w.wave.OnTarget = max(w.wave.Batches, orders.Batches), max(w.wave.OnTarget, orders.Arrived)
		if orders.Wave == "" {
			w.Progress("The wave is out: %v.", w.wave)
			w.wave = nil
		}
	case orders.Wave != "":
		w.wave = &WaveFigures{Wave: orders.Wave, From: now, MovesWanted: orders.Stakes * v.Game().Params().MovesPerSide()}
		w.result.Waves = append(w.result.Waves, w.wave)
		w.Progress("Block %d: the wave %q begins, with %d liars.", now, orders.Wave, orders.Stakes)
	}
	if nodes := w.cluster.Of(deploy.Verifier); orders.Kill && len(nodes) > 0 {
		w.Progress("Block %d: killing the verifier, before its last moves in %d duels.", now, r.honestDuels(v.Game()))
		w.tasks.Go(func() error { return w.restart(nodes[0]) })
	} else if orders.Kill {
		w.Progress("Block %d: kill the verifier now, and start it again.", now)
	}
	if signingID := v.SigningID(); len(orders.Txs) > 0 {
		w.tasks.Go(func() error {
			w.send(signingID, orders.Txs)
			return nil
		})
	}
	return orders.Over
}

func (w *drillWatch) send(signingID frame.ChainID, txs []game.Tx) {
	signed := make([][]byte, len(txs))
	for i, tx := range txs {
		signed[i] = ledger.Sign(w.LiarKey, signingID, &ledger.Play{Tx: tx})
	}
	ctx, cancel := context.WithTimeout(w.ctx, liarSendTimeout)
	defer cancel()
	w.up.SubmitEach(ctx, signed...) // the blocks show what came of it
}

func (f *WaveFigures) add(r *referee, v *ledgerView, lag uint64) {
	f.To, f.LagBlocks = v.effects.Height, max(f.LagBlocks, lag)
	moved := func(by game.Side, waited, used uint64) {
		if r.honest(by.Owner) {
			f.Moves++
			f.WaitBlocks, f.ClockBlocks = max(f.WaitBlocks, waited), max(f.ClockBlocks, used)
		}
	}
	for _, event := range v.effects.Game {
		switch e := event.(type) {
		case game.Locked:
			if !r.honest(e.Stake.Owner) {
				f.Liars++
			}
		case game.Split:
			moved(e.Duel.Splitter(), e.Waited, e.Duel.Splitter().Used)
		case game.Stepped:
			moved(e.Duel.Mover(), e.Waited, e.Duel.Mover().Used+e.Waited)
		}
	}
}

func (w *drillWatch) countBeaten(r *referee, s *game.State) {
	w.beaten = 0
	for batch := s.Final().Batch + 1; batch <= s.LastOpen(); batch++ {
		for _, claim := range s.Claims(batch) {
			if claim.Live == 0 && r.isFalse(claim.Entry) {
				w.beaten++
			}
		}
	}
}

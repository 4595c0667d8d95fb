package liar

import (
	"bytes"
	"context"
	"fmt"
	"os"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier/challenger/trace"
)

// The world is the truth, as any verifier would know it.
type world struct {
	dir     string
	ledger  *ledger.State
	engine  *replay.Engine
	trace   *trace.Trace
	records ledger.Records

	keepsState bool // a lie about money needs the state before each batch
	open       *batch
	recorder   exchange.Recorder
}

// A batch is what a lie is made from.
type batch struct {
	number   uint64
	before   *state.Store // if the world keeps it
	frames   []frame.Placed
	verdicts []exchange.Verdict
}

func openWorld(ctx context.Context, cfg Config, up *ledgerclient.Client) (*world, error) {
	g := cfg.Genesis
	base, err := ledger.New(g)
	if err != nil {
		return nil, err
	}
	opening, err := up.Opening(ctx)
	if err != nil {
		return nil, fmt.Errorf("fetching the opening balances: %w", err)
	}
	store := state.New()
	if _, err := exchange.OpenFrom(store, g.Setup(), bytes.NewReader(opening)); err != nil {
		return nil, err
	}
	w := &world{ledger: base, keepsState: forgers[cfg.Lie] != nil, recorder: exchange.Recorder{NoEvents: true}}
	if w.dir, err = os.MkdirTemp(cfg.Dir, "liar-"); err != nil {
		return nil, err
	}
	if w.engine, err = replay.Create(replay.Config{Dir: w.dir, Chain: g.ID()}, store, replay.Checkpoint{Root: g.Opening.Root}); err != nil {
		_ = os.RemoveAll(w.dir)
		return nil, err
	}
	w.trace = trace.New(w.engine, g.ID())
	w.beginBatch(1)
	return w, nil
}

func (w *world) close() {
	_ = w.engine.Close() // nothing in it is kept
	_ = os.RemoveAll(w.dir)
}

func (w *world) beginBatch(number uint64) {
	w.open = &batch{number: number}
	if w.keepsState {
		w.engine.Read(func(_ uint64, head *state.Store) { w.open.before = head.Clone() })
	}
}

// apply replays a block, and returns the batch that it sealed, or nil.
func (w *world) apply(effects *ledger.Effects) (sealed *batch, err error) {
	w.recorder.Reset()
	w.engine.SignUnder(effects.SigningID)
	if err := w.engine.Apply(w.engine.Prepare(effects.Height, effects.Frames), &w.recorder, nil); err != nil {
		return nil, err
	}
	w.open.frames = append(w.open.frames, effects.Frames...)
	for _, result := range w.recorder.Frames {
		w.open.verdicts = append(w.open.verdicts, result.Verdict)
	}
	if effects.Sealed != nil {
		sealed, w.records = w.open, w.records.From(w.ledger.Final().Batch+1).With(*effects.Sealed)
		w.trace.Sealed(sealed.number, effects.Sealed.Chain)
		if _, err := w.engine.Seal(sealed.number); err != nil {
			return nil, err
		}
		if err := w.engine.Checkpoint(sealed.number, nil); err != nil {
			return nil, err
		}
		w.beginBatch(sealed.number + 1)
	}
	w.engine.Finalize(w.ledger.Final().Batch)
	w.trace.Forget(w.ledger.Final().Batch)
	return sealed, nil
}

// run applies frames [from, to) of the batch to host, with their true verdicts.
func (b *batch) run(host *exchange.Host, from, to int) {
	for i := from; i < to; i++ {
		host.Apply(b.frames[i], b.verdicts[i] == exchange.Applied)
	}
}

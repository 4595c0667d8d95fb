package verifier

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/verifier/chronicle"
)

// head is what replay publishes: the position of the engine's state, and its opinions.
type head struct {
	facts
	truth chronicle.Truth
	// agreed is the last final batch whose root is this node's too.
	agreed uint64
}

// diverged reports whether the ledger has made a root final that is not this node's.
func (h *head) diverged() bool { return h.agreed < h.final.Batch }

// spareRecorders saves growing a block's worth of events afresh for each block.
var spareRecorders = sync.Pool{New: func() any { return new(rules.Recorder) }}

// busyReads of the state between two blocks make replay leave cores to readers, as long as it keeps pace.
const busyReads = 1000

// replay is the second stage. It checks signatures up to two blocks ahead of execution.
func (n *node) replay(ctx context.Context) error {
	prepared, allowance := make(chan *block, 1), historyAllowance(n.genesis)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return each(ctx, n.toReplay, func(b *block) error {
			n.pause("replay", b.Height)
			n.replayAfterMoves(ctx, b.Height)
			n.engine.Yield(n.stateReads.Swap(0) >= busyReads)
			b.prepared = n.engine.Prepare(b.Height, b.Frames)
			return send(ctx, prepared, b)
		})
	})
	tasks.Go(func() error {
		return each(ctx, prepared, func(b *block) error {
			if err := n.apply(b); err != nil {
				return err
			}
			n.replayRoom.Release(b.replayBytes)
			return n.handToHistory(ctx, b, allowance)
		})
	})
	return tasks.Wait()
}

func (n *node) apply(b *block) error {
	before := n.head.get()
	h := head{facts: b.facts, truth: before.truth.From(min(n.ledger.get().floor, before.truth.Last())), agreed: before.agreed}
	// A batch is sealed a whole window before it is final, so its root is known by now.
	if own, ok := h.truth.Root(b.final.Batch); ok && own == b.final.Root {
		h.agreed = b.final.Batch
	}
	if len(b.Frames) > 0 {
		b.Results = spareRecorders.Get().(*rules.Recorder)
		b.Results.Reset()
	}
	if err := n.engine.Apply(b.prepared, b.Results, func() { n.head.set(new(h)) }); err != nil {
		return err
	}
	b.prepared = nil
	b.Summary.ReplayMs, b.Summary.LagBlocks = uint32(time.Since(b.received).Milliseconds()), n.contact.freshness(b.Height).BlocksBehind
	if b.seals {
		root, err := n.engine.Seal(b.sealed)
		if err != nil {
			return err
		}
		h.truth = h.truth.With(root)
		n.head.set(new(h))
		n.log.Debug("checked a batch", "batch", b.sealed, "root", root)
	}
	n.engine.Finalize(b.final.Batch)
	if b.checkpoint != nil {
		b.checkpoint.Truth, b.checkpoint.Agreed = h.truth, h.agreed
	}
	judge := chronicle.Judge{Params: n.genesis.Game, Truth: h.truth, Height: b.Height}
	for _, story := range b.decided {
		told := judge.Dispute(story)
		b.Decided = append(b.Decided, told)
		n.noteDecision(told)
	}
	b.decided = nil
	return nil
}

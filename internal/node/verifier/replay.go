package verifier

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
)

// head is what replay publishes: the position of the engine's state, and its opinions.
type head struct {
	facts
	truth disputelog.Truth
	// agreed is the last batch through which every final root is this node's too.
	agreed uint64
}

// diverged reports whether the ledger has made a root final that is not this node's.
func (h *head) diverged() bool { return h.agreed < h.final.Batch }

// busyReads of the state between two blocks make replay leave cores to readers, as long as it keeps pace.
const busyReads = 1000

// replay is the second stage. It checks signatures some blocks ahead of
// execution, and publishes each block while the next one runs.
func (n *node) replay(ctx context.Context) error {
	prepared, ran, allowance := make(chan *block, replay.MaxAhead), make(chan *block), n.historyAllowance()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return each(ctx, n.toReplay, func(b *block) error {
			if err := n.engine.AwaitRoom(ctx); err != nil {
				return err
			}
			n.pause("replay", b.Height)
			n.replayAfterMoves(ctx, b.Height)
			if err := n.refetch(ctx, b); err != nil {
				return err
			}
			n.engine.SkipSurveysThrough(n.ledger.get().final.Batch)
			n.engine.Yield(n.stateReads.Swap(0) >= busyReads)
			n.engine.SignUnder(*cmp.Or(b.SigningID, &n.id))
			b.prepared = n.engine.Prepare(b.Height, b.Frames)
			return send(ctx, prepared, b)
		})
	})
	tasks.Go(func() error {
		return each(ctx, prepared, func(b *block) error {
			if len(b.Frames) > 0 {
				b.Results = n.recorders.get()
			}
			n.engine.Run(b.prepared, b.Batch, b.Results)
			return send(ctx, ran, b)
		})
	})
	tasks.Go(func() error {
		return each(ctx, ran, func(b *block) error {
			if err := n.apply(b); err != nil {
				return err
			}
			n.frameRoom.Release(b.frameBytes)
			n.replayRoom.Release(b.replayBytes)
			checkpoint := b.checkpoint
			b.checkpoint, b.saved = nil, checkpoint != nil
			if err := n.handToHistory(ctx, b, allowance); err != nil || checkpoint == nil {
				return err
			}
			checkpoint.height, checkpoint.historyDue = b.Height, time.Now().Add(n.halfWindow(b))
			return send(ctx, n.toSave, checkpoint)
		})
	})
	return tasks.Wait()
}

func (n *node) apply(b *block) error {
	before := n.head.get()
	h := head{facts: b.facts, truth: before.truth.From(min(n.ledger.get().floor, before.truth.Last()))}
	// A batch is sealed a whole window before it is final, so its root is known by now.
	if err := errors.Join(n.checkDecided(h.truth, b.decided), n.checkFinal(h.truth, game.Period{First: b.final.Batch, Last: b.final.Batch}, b.final.Root)); err != nil {
		return err
	}
	h.agreed = n.agreedThrough(max(before.agreed, b.final.Batch))
	if err := n.engine.Publish(b.prepared, func() { n.setHead(new(h)) }); err != nil {
		return err
	}
	if before.final.Batch < min(before.agreed, b.final.Batch) { // the snapshot that it started from was ahead of this decision
		if err := n.checkEscrow(b.facts, n.engine); err != nil {
			return err
		}
	}
	b.prepared = nil
	b.Summary.ReplayMs, b.Summary.LagBlocks = uint32(time.Since(b.received).Milliseconds()), n.contact.freshness(b.Height).BlocksBehind
	if b.seals {
		seal := n.engine.Seal
		if b.ended < b.sealed {
			seal = n.engine.SealInside
		}
		root, err := seal(b.sealed)
		if err != nil {
			return err
		}
		h.truth = h.truth.With(root)
		n.setHead(new(h))
		n.log.Debug("checked a batch", "batch", b.sealed, "root", root)
	}
	n.engine.EndPeriod(b.ended)
	n.engine.Finalize(b.final.Batch)
	if b.checkpoint != nil {
		b.checkpoint.Truth, b.checkpoint.Agreed = h.truth, h.agreed
	}
	judge := disputelog.Judge{Params: b.params, Truth: h.truth, Height: b.Height, FalseFrom: n.alarm.from.Load()}
	for _, story := range b.decided {
		b.Decided = append(b.Decided, judge.Decided(story)...)
		n.noteDecision(b.Decided[len(b.Decided)-1])
	}
	b.decided = nil
	return nil
}

func (n *node) setHead(h *head) {
	n.contact.revision.Store(h.catalog.Revision)
	n.head.set(h)
}

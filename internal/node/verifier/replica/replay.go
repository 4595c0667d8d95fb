package replica

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// Head is what replay publishes: the position of the engine's state, and its opinions.
type Head struct {
	Facts
	Truth disputelog.Truth
	// Agreed is the last batch through which every final root is this node's too.
	Agreed uint64
	TimeMs int64 // of the block, or 0 if the node has run none since its start
}

// Diverged reports whether the ledger has made a root final that is not this node's.
func (h *Head) Diverged() bool { return h.Agreed < h.Final.Batch }

// busyReads of the state between two blocks make replay leave cores to readers, as long as it keeps pace.
const busyReads = 1000

// replay is the second stage. It checks signatures some blocks ahead of
// execution, and publishes each block while the next one runs.
func (r *Replica) replay(ctx context.Context) error {
	prepared, ran := make(chan *Block, replay.MaxAhead), make(chan *Block)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return Each(ctx, r.toReplay, func(b *Block) error {
			if err := r.Engine.AwaitRoom(ctx); err != nil {
				return err
			}
			r.Pause("replay", b.Height)
			r.replayAfterMoves(ctx, b.Height)
			if err := r.refetch(ctx, b); err != nil {
				return err
			}
			r.Engine.SkipSurveysThrough(r.Ledger.Get().Final.Batch)
			r.Engine.Yield(r.stateReads.Swap(0) >= busyReads)
			r.Engine.SignUnder(*cmp.Or(b.SigningID, &r.ID))
			b.prepared = r.Engine.Prepare(b.Height, b.Frames)
			return Send(ctx, prepared, b)
		})
	})
	tasks.Go(func() error {
		return Each(ctx, prepared, func(b *Block) error {
			if len(b.Frames) > 0 {
				b.Results = r.Recorder.Results(b)
			}
			r.Engine.Run(b.prepared, b.Batch, b.Results)
			defer stage.Start("execution").Wait("mirror").Stop()
			return Send(ctx, ran, b)
		})
	})
	tasks.Go(func() error {
		return Each(ctx, ran, func(b *Block) error {
			if err := r.apply(b); err != nil {
				return err
			}
			r.frameRoom.Release(b.frameBytes)
			r.replayRoom.Release(b.replayBytes)
			checkpoint := b.checkpoint
			b.checkpoint, b.Saved = nil, checkpoint != nil
			if err := r.Recorder.Take(ctx, b); err != nil || checkpoint == nil {
				return err
			}
			checkpoint.height, checkpoint.historyDue = b.Height, time.Now().Add(r.HalfWindow(b))
			return r.queueSave(ctx, checkpoint)
		})
	})
	return tasks.Wait()
}

func (r *Replica) apply(b *Block) error {
	before := r.Head.Get()
	h := Head{Facts: b.Facts, TimeMs: b.Summary.TimeMs, Truth: before.Truth.From(min(r.Ledger.Get().Floor, before.Truth.Last()))}
	// A batch is sealed a whole window before it is final, so its root is known by now.
	if err := errors.Join(r.CheckDecided(h.Truth, b.decided), r.checkFinal(h.Truth, game.Period{First: b.Final.Batch, Last: b.Final.Batch}, b.Final.Root)); err != nil {
		return err
	}
	h.Agreed = r.agreedThrough(max(before.Agreed, b.Final.Batch))
	if err := r.Engine.Publish(b.prepared, func() { r.setHead(new(h)) }); err != nil {
		return err
	}
	stage.Reached(stage.Executed, b.Height)
	if before.Final.Batch < min(before.Agreed, b.Final.Batch) { // the snapshot that it started from was ahead of this decision
		if err := r.checkEscrow(b.Facts, r.Engine); err != nil {
			return err
		}
	}
	r.measureOutbox(b.Paid)
	r.noteRights(before, &h, b.prepared)
	b.prepared = nil
	b.Summary.ReplayMs, b.Summary.LagBlocks = uint32(time.Since(b.received).Milliseconds()), r.Contact.Freshness(b.Height).BlocksBehind
	if b.Seals {
		seal := r.Engine.Seal
		if b.ended < b.Sealed {
			seal = r.Engine.SealInside
		}
		root, err := seal(b.Sealed)
		if err != nil {
			return err
		}
		h.Truth = h.Truth.With(root)
		r.setHead(new(h))
		r.Log.Debug("checked a batch", "batch", b.Sealed, "root", root)
	}
	r.Engine.EndPeriod(b.ended)
	r.Engine.Finalize(b.Final.Batch)
	if b.checkpoint != nil {
		b.checkpoint.Truth, b.checkpoint.Agreed = h.Truth, h.Agreed
	}
	judge := disputelog.Judge{Params: b.Params, Truth: h.Truth, Height: b.Height, FalseFrom: r.alarm.from.Load()}
	for _, story := range b.decided {
		b.Decided = append(b.Decided, judge.Decided(story)...)
		r.noteDecision(b.Decided[len(b.Decided)-1])
	}
	b.decided = nil
	return nil
}

func (r *Replica) setHead(h *Head) {
	r.Contact.revision.Store(h.Catalog.Revision)
	r.Head.Set(h)
}

// HalfWindow returns half of the window in force at a block.
func (r *Replica) HalfWindow(b *Block) time.Duration {
	return time.Duration(b.Params.PaceWindow()/2) * r.Genesis.BlockTime()
}

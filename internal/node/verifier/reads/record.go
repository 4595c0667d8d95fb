package reads

import (
	"context"
	"time"
	"unsafe"

	"golang.org/x/time/rate"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/stage"
)

const (
	// historyQueueBytes of replayed blocks may wait to be recorded: about two million transactions.
	historyQueueBytes = 768 << 20
	// historyPatience is how often replay, while it waits for history, checks that it still may.
	historyPatience = 50 * time.Millisecond
)

// historyAllowance is how long replay may wait for history while something is
// at risk: a thirtieth of a window at a stretch, which rides out a slow sync,
// and half of its time in all.
func (h *Historian) historyAllowance(params game.Params) *rate.Limiter {
	return rate.NewLimiter(rate.Every(2*historyPatience), h.historyStretch(params))
}

// historyStretch returns that thirtieth of the window in force, in waits.
func (h *Historian) historyStretch(params game.Params) int {
	return int(time.Duration(params.PaceWindow()) * h.Genesis.BlockTime() / 30 / historyPatience)
}

// queued is a replayed block that waits to be recorded.
type queued struct {
	*replica.Block
	bytes int64 // of the queue's room
	shed  bool  // there was none for it
}

// Take implements [replica.Recorder]. If there is no room it waits, but not
// for long while something is at risk: it gives up history sooner than safety.
func (h *Historian) Take(ctx context.Context, replayed *replica.Block) error {
	b := queued{Block: replayed, bytes: int64(replayed.Summary.Bytes)}
	if r := b.Results; r != nil {
		b.bytes += int64(uintptr(cap(r.Txs))*unsafe.Sizeof(exchange.TxResult{}) + uintptr(cap(r.Events))*unsafe.Sizeof(exchange.Event{}))
	} else if len(b.Frames) > 0 {
		h.shed(b)
		return nil
	}
	b.bytes = min(b.bytes, h.QueueBytes)
	defer stage.Start("mirror").Wait("history").Stop()
	for len(h.toRecord) == cap(h.toRecord) || !h.historyRoom.TryAcquire(b.bytes) {
		h.allowance.SetBurst(h.historyStretch(h.Ledger.Get().Params))
		if h.historyHangs(replayed) || h.atRisk() && !h.allowance.Allow() {
			h.noteShed(replayed, errSlowDisk)
			h.shed(b)
			return nil
		}
		if !clock.Sleep(ctx, historyPatience) {
			return ctx.Err()
		}
	}
	return replica.Send(ctx, h.toRecord, b)
}

func (h *Historian) noteShed(b *replica.Block, why error) {
	h.shedBlocks.Inc()
	h.Log.Warn("a block is left out of history, and will be refilled later", "block", b.Height, "why", why)
}

// shed leaves a block out of history. If the queue is too full even to say so, the next block shows the gap.
func (h *Historian) shed(b queued) {
	b.shed, b.bytes, b.Frames, b.Results, b.Decided = true, 0, nil, nil, nil
	select {
	case h.toRecord <- b:
	default:
	}
}

// historyHangs reports whether one block has taken history half a window. With no root to check nothing is at risk, but none would be backed either.
func (h *Historian) historyHangs(b *replica.Block) bool {
	began := h.recording.Load()
	return began != nil && time.Since(*began) > h.HalfWindow(b)
}

// atRisk reports whether a root that the node has not checked or beaten is in
// the second half of its window, or a move waits for replay, or the game is no
// longer being followed promptly while it has a duel.
func (h *Historian) atRisk() bool {
	s := h.Assess()
	usual := s.View.Params.Window - s.View.Params.Early() // the least of a node that is in step, which can be under half
	return s.BlocksLeft < int64(min(s.Window/2, usual*2/3)) || h.Pressed().AwaitsReplay ||
		h.Player != nil && h.Player.InDuel() && s.View.Height+replica.StaleBlocks < h.Up.Tip().Height
}

// record is the third stage.
func (h *Historian) record(ctx context.Context) error {
	return replica.Each(ctx, h.toRecord, func(b queued) error {
		h.recording.Store(new(time.Now()))
		defer h.recording.Store(nil)
		h.Pause("record", b.Height)
		defer stage.Start("history").Stop()
		h.append(b)
		h.historyRoom.Release(b.bytes)
		h.publishHistory()
		stage.Reached(stage.Recorded, b.Height)
		h.storedBatch.Store(b.Final.Batch)
		if b.Saved {
			h.unsynced.Set(&b.Height)
		}
		return nil
	})
}

// syncHistory puts history on the disk as far as the next checkpoint. It is apart from saving, which must not hang with it.
func (h *Historian) syncHistory(ctx context.Context) error {
	for done := uint64(0); ; {
		height := h.unsynced.Await(ctx, func(height *uint64) bool { return *height > done })
		if height == nil {
			return ctx.Err()
		}
		timer := stage.Start("history").Wait(stage.Disk)
		_ = h.History.Sync() // the store is then out of service, and says so
		timer.Stop()
		done = *height
		h.synced.Set(height)
	}
}

// publishHistory shows readers history as it is now. Any goroutine may call it.
func (h *Historian) publishHistory() {
	h.publishing.Lock()
	defer h.publishing.Unlock()
	h.Recorded.Set(new(h.History.View()))
}

// append leaves a failure to the store, which raises an alert and mends itself.
func (h *Historian) append(b queued) {
	if b.shed {
		_ = h.History.Skip(b.Position)
		return
	}
	_ = h.History.Append(&b.Block.Block)
	if b.Results != nil {
		h.recorders.put(b.Results)
	}
	h.transactions.Add(float64(b.Summary.Transactions))
	h.operations.Add(float64(b.Summary.Operations))
	h.trades.Add(float64(b.Summary.Trades))
}

package verifier

import (
	"context"
	"time"
	"unsafe"

	"golang.org/x/time/rate"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// historyQueueBytes of replayed blocks may wait to be recorded: about three million transactions.
	historyQueueBytes = 768 << 20
	// historyPatience is how often replay, while it waits for history, checks that it still may.
	historyPatience = 50 * time.Millisecond
)

// historyAllowance is how long replay may wait for history while something is
// at risk: a thirtieth of a window at a stretch, which rides out a slow sync,
// and half of its time in all.
func (n *node) historyAllowance() *rate.Limiter {
	return rate.NewLimiter(rate.Every(2*historyPatience), n.historyStretch())
}

// historyStretch returns that thirtieth of the window in force, in waits.
func (n *node) historyStretch() int {
	return int(time.Duration(n.ledger.get().params.PaceWindow()) * n.genesis.BlockTime() / 30 / historyPatience)
}

// handToHistory queues a replayed block. If there is no room it waits, but not
// for long while something is at risk: it gives up history sooner than safety.
func (n *node) handToHistory(ctx context.Context, b *block, allowance *rate.Limiter) error {
	b.historyBytes = int64(b.Summary.Bytes)
	if r := b.Results; r != nil {
		b.historyBytes += int64(uintptr(len(r.Txs))*unsafe.Sizeof(exchange.TxResult{}) + uintptr(len(r.Events))*unsafe.Sizeof(exchange.Event{}))
	}
	b.historyBytes = min(b.historyBytes, n.historyRoomBytes)
	for len(n.toRecord) == cap(n.toRecord) || !n.historyRoom.TryAcquire(b.historyBytes) {
		allowance.SetBurst(n.historyStretch())
		if n.historyHangs(b) || n.atRisk() && !allowance.Allow() {
			n.shed(b)
			return nil
		}
		if !clock.Sleep(ctx, historyPatience) {
			return ctx.Err()
		}
	}
	return send(ctx, n.toRecord, b)
}

// shed leaves a block out of history. If the queue is too full even to say so, the next block shows the gap.
func (n *node) shed(b *block) {
	n.metrics.shedBlocks.Inc()
	n.log.Warn("history fell too far behind replay, and will be refilled later; the disk is too slow", "block", b.Height)
	b.shed, b.historyBytes, b.Frames, b.Results, b.Decided = true, 0, nil, nil, nil
	select {
	case n.toRecord <- b:
	default:
	}
}

// historyHangs reports whether one block has taken history half a window. With no root to check nothing is at risk, but none would be backed either.
func (n *node) historyHangs(b *block) bool {
	began := n.recording.Load()
	return began != nil && time.Since(*began) > n.halfWindow(b)
}

func (n *node) halfWindow(b *block) time.Duration {
	return time.Duration(b.params.PaceWindow()/2) * n.genesis.BlockTime()
}

// atRisk reports whether a root that the node has not checked or beaten is in
// the second half of its window, or a move waits for replay, or the game is no
// longer being followed promptly while it has a duel.
func (n *node) atRisk() bool {
	s := n.assess()
	return s.blocksLeft < int64(s.view.params.Window/2) || n.pressed().AwaitsReplay ||
		s.view.challenger != nil && s.view.challenger.Duels > 0 && s.view.Height+staleBlocks < n.up.Tip().Height
}

// record is the third stage.
func (n *node) record(ctx context.Context) error {
	return each(ctx, n.toRecord, func(b *block) error {
		n.recording.Store(new(time.Now()))
		defer n.recording.Store(nil)
		n.pause("record", b.Height)
		if b.seals {
			n.history.LeaveFree(n.diskReserve())
		}
		n.append(b)
		n.historyRoom.Release(b.historyBytes)
		n.publishHistory()
		n.storedBatch.Store(b.final.Batch)
		if b.saved {
			n.unsynced.set(&b.Height)
		}
		return nil
	})
}

// syncHistory puts history on the disk as far as the next checkpoint. It is apart from saving, which must not hang with it.
func (n *node) syncHistory(ctx context.Context) error {
	for done := uint64(0); ; {
		height := n.unsynced.await(ctx, func(height *uint64) bool { return *height > done })
		if height == nil {
			return ctx.Err()
		}
		_ = n.history.Sync() // the store is then out of service, and says so
		done = *height
		n.synced.set(height)
	}
}

// publishHistory shows readers history as it is now. Any goroutine may call it.
func (n *node) publishHistory() {
	n.publishing.Lock()
	defer n.publishing.Unlock()
	n.recorded.set(new(n.history.View()))
}

// append leaves a failure to the store, which raises an alert and mends itself.
func (n *node) append(b *block) {
	if b.shed {
		_ = n.history.Skip(b.Position)
		return
	}
	_ = n.history.Append(&b.Block)
	if b.Results != nil {
		n.recorders.put(b.Results)
	}
	n.metrics.count(b.Summary)
}

package replica

import (
	"context"
	"time"

	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Go's scheduler has no priorities, and one clock that runs out loses every duel.
// So a node that is short of processor time sets its other work aside by hand.

const (
	// movesPoll is how often replay, while it waits for moves, checks that it still may.
	movesPoll = 20 * time.Millisecond
	// followRoom is the share of the replay queue, one in so many, that waiting for moves must leave free.
	followRoom = 8
)

// Pressure is what the challenger publishes about its moves.
type Pressure = challenger.Pressure

// Pressed returns the latest pressure.
func (r *Replica) Pressed() Pressure {
	if p := r.Pressure.Get(); p != nil {
		return *p
	}
	return Pressure{}
}

// replayAfterMoves holds a block back from replay while moves are late.
func (r *Replica) replayAfterMoves(ctx context.Context, height uint64) {
	for r.replayMayWait(height) && clock.Sleep(ctx, movesPoll) {
		r.Pause("giving way", height)
	}
}

// replayMayWait is false when waiting could itself lose a duel or a window: if a
// move needs replay, if a root that came after the block could be halfway to
// final, or if a full queue would soon keep the first stage from seeing turns.
//
// Liars who come one by one can keep some move late for ever, though no clock runs low. A window
// is about two clocks, so replay gives up only two blocks for each that the fullest clock has lost.
func (r *Replica) replayMayWait(height uint64) bool {
	if p := r.Pressed(); !p.Late || p.AwaitsReplay || height+min(2*p.Clock, r.Ledger.Get().Params.PaceWindow()/2) <= r.Up.Tip().Height {
		return false
	}
	return r.HasRoomToFollow()
}

// HasRoomToFollow is false if the first stage will soon have to wait for replay.
func (r *Replica) HasRoomToFollow() bool {
	const bytes = replayQueueBytes / followRoom
	if len(r.toReplay) > MaxQueuedBlocks-MaxQueuedBlocks/followRoom || !r.replayRoom.TryAcquire(bytes) {
		return false
	}
	r.replayRoom.Release(bytes)
	return true
}

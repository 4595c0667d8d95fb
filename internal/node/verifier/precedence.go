package verifier

import (
	"context"
	"net/http"
	"time"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Go's scheduler has no priorities, and one clock that runs out loses every duel.
// So a node that is short of processor time sets its other work aside by hand.

const (
	// movesPoll is how often replay, while it waits for moves, checks that it still may.
	movesPoll = 20 * time.Millisecond
	// readPatience is the longest that a read waits for moves, each time.
	readPatience = time.Second
	// followRoom is the share of the replay queue, one in so many, that waiting for moves must leave free.
	followRoom = 8
)

// pressure is what the challenger publishes about its moves.
type pressure = challenger.Pressure

func (n *node) pressed() pressure {
	if p := n.pressure.get(); p != nil {
		return *p
	}
	return pressure{}
}

// replayAfterMoves holds a block back from replay while moves are late.
func (n *node) replayAfterMoves(ctx context.Context, height uint64) {
	for n.replayMayWait(height) && clock.Sleep(ctx, movesPoll) {
		n.pause("giving way", height)
	}
}

// replayMayWait is false when waiting could itself lose a duel or a window: if a
// move needs replay, if a root that came after the block could be halfway to
// final, or if a full queue would soon keep the first stage from seeing turns.
//
// Liars who come one by one can keep some move late for ever, though no clock runs low. A window
// is about two clocks, so replay gives up only two blocks for each that the fullest clock has lost.
func (n *node) replayMayWait(height uint64) bool {
	if p := n.pressed(); !p.Late || p.AwaitsReplay || height+min(2*p.Clock, n.ledger.get().params.PaceWindow()/2) <= n.up.Tip().Height {
		return false
	}
	return n.hasRoomToFollow()
}

// hasRoomToFollow is false if the first stage will soon have to wait for replay.
func (n *node) hasRoomToFollow() bool {
	const bytes = replayQueueBytes / followRoom
	if len(n.toReplay) > maxQueuedBlocks-maxQueuedBlocks/followRoom || !n.replayRoom.TryAcquire(bytes) {
		return false
	}
	n.replayRoom.Release(bytes)
	return true
}

// readAfterMoves holds a read back for a while if the moves need the cores.
func (n *node) readAfterMoves(ctx context.Context) {
	if n.pressed() == (pressure{}) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	n.pressure.await(ctx, func(p *pressure) bool { return *p == pressure{} })
}

// callsAfterMoves does that to every call but the status, which an operator then needs most.
func (n *node) callsAfterMoves(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != apiconnect.VerifierServiceGetVerifierStatusProcedure {
			n.readAfterMoves(r.Context())
		}
		next.ServeHTTP(w, r)
	})
}

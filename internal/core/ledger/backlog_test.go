package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// defaultCaps gives a chain the game, the caps and the floor of a new one. Its blocks carry whole chunks.
func defaultCaps(g *genesis.Genesis) {
	g.Limits.ChunkBytes = 0
}

// fill makes a block of four chunks, each with so many of one frame.
func (w *world) fill(count int, of []byte) *Effects {
	for range 4 {
		w.submit(w.chunk(0, slices.Repeat([][]byte{of}, count)...))
	}
	return w.block()
}

func TestNoMoreWorkIsUndecidedThanTheDrillHasCovered(t *testing.T) { // R12
	const drilledBlocks = 400
	w, work := newWorld(t, defaultCaps), uint64(0)
	count := func(e *Effects) {
		for _, f := range e.Frames {
			work += LoadOf(f.Kind, f.Bytes).Work
		}
		require.LessOrEqual(t, work, drilledBlocks*w.Limits().BlockWork)
	}
	for !w.Backlogged() {
		count(w.fill(50, testFrame(100, 1, frame.MaxFrameWork)))
	}
	for !w.backloggedBy(inboxReserve) || len(w.InboxWaiting()) > 0 {
		if !w.backloggedBy(inboxReserve) {
			w.submit(w.sign(bob, w.forced(w.Sequence(addressOf(bob)), int(w.Limits().InboxWork/frame.TxWork))))
		}
		count(w.block())
	}
	require.Greater(t, work, MostBacklog(w.Terms())*w.Limits().BlockWork)
}

func TestFortyThousandASecondFlowThroughACrowdOrALateRoot(t *testing.T) { // R12
	w := newWorld(t, defaultCaps)
	p := w.game.Params()
	// A root comes as the window ends, its duel takes a whole clock and an honest side's moves, and the window restarts.
	lateRoot := 2*p.Window + p.Clock + p.ClockNeeded(game.Ledger{Validators: 7})
	for range max(lateRoot, p.LongestWindow()) + 2*w.Limits().BatchBlocks {
		require.Len(t, w.fill(80, testFrame(100, 250, 1350)).Chunks, 4)
		require.Equal(t, NotSlowed, w.Slowed())
	}
}

func TestBlocksAboveTheFloorDoNotStopAnUndisputedChain(t *testing.T) { // R12
	w := newWorld(t, floored)
	for range w.game.Params().Window + 2*w.Limits().BatchBlocks {
		require.Len(t, w.block(w.heavy(12)...).Chunks, 12)
	}
}

func TestARestoreUnderALongWindowLeavesRoomForTheWindowThatItAdds(t *testing.T) { // ER201
	w := newWorld(t, longWindow)
	for w.Sealed() == 0 {
		w.block(w.chunk(0, testFrame(60, 1, 1)))
	}
	w.act(era.Restore)
	window := w.game.Params().Window * game.FloorBlock
	w.weights.sealed[0], w.weights.open = window, window // as at the caps, before the restore and since
	require.False(t, w.Backlogged())
	w.weights.open += window
	require.True(t, w.Backlogged())
}

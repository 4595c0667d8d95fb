package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func editionTwo(g *genesis.Genesis) { g.Image = thirdImage }

// newRationedWorld fills a backlog, and then lets one user force all that the pool takes at once.
func newRationedWorld(t *testing.T, edits ...func(*genesis.Genesis)) *world {
	w := newWorld(t, append(edits, func(g *genesis.Genesis) { g.Limits.BlockFrames, g.Limits.InboxItems = 16, 4 })...)
	for !w.Backlogged() {
		w.block(w.chunk(0, slices.Repeat([][]byte{testFrame(100, 1, 1)}, 8)...))
	}
	for w.offer(w.sign(bob, w.forced(w.Sequence(addressOf(bob)), 4))) == nil {
		w.block()
	}
	return w
}

// exitBehindAFlood has a user force one transaction after a flooder has offered all that it can.
func (w *world) exitBehindAFlood(t *testing.T) {
	for i := range uint64(3) {
		_ = w.offer(w.sign(bob, w.forced(w.Sequence(addressOf(bob))+i, 1))) // the pool need not take it
	}
	before := w.Sequence(addressOf(alice))
	w.block(w.sign(alice, w.forced(before, 1)))
	w.block()
	require.Equal(t, before+1, w.Sequence(addressOf(alice)))
}

func TestNoBacklogClosesTheInbox(t *testing.T) { // R12, D21
	w := newRationedWorld(t)
	for weight, _ := w.Backlog(); weight < MostBacklog(w.Terms())+inboxReserve; weight, _ = w.Backlog() {
		require.False(t, w.InboxBacklogged())
		w.exitBehindAFlood(t)
	}
	w.refuses(ErrBacklog, w.sign(carol, deposits(0, 2)))
	w.rejects(ErrBacklog, w.sign(carol, deposits(0, 1)), w.sign(carol, deposits(1, 1)))
}

func TestUnderEditionTwoPoolsSpinOutTheReserve(t *testing.T) { // D21
	w := newRationedWorld(t, editionTwo)
	for range 2 * w.Limits().InboxBlocks {
		w.exitBehindAFlood(t)
	}
	require.Len(t, w.apply(w.sign(carol, deposits(0, 2))).Inbox, 2, "an earlier release's block is still valid")
}

func TestASmallIntakeMakesAForcedTransactionNoCheaperToKeepOut(t *testing.T) { // GM109
	w := newWorld(t, longWindow, func(g *genesis.Genesis) { g.Limits.InboxWork = frame.TxWork })
	rival := w.forced(0, 1)
	rival.Tip = 50 * bidOf(rival, w.Fees())
	w.block(w.sign(alice, w.forced(0, 1)), w.sign(bob, rival))
	require.EqualValues(t, 1, w.Sequence(addressOf(alice)))
}

func TestAFullPoolKeepsNoForcedTransactionOutCheaply(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "GM113", Symptom: ErrPoolFull.Error()}, func(t *testing.T) {
		w, crowd := newRationedWorld(t), newCrowd(MaxPooledPaying).keys
		for some := range slices.Chunk(crowd, w.Limits().OrdinaryLane.Slots) {
			for i, key := range some {
				w.submit(w.sign(alice, &Send{Sequence: w.Sequence(addressOf(alice)) + uint64(i), To: addressOf(key), Amount: 2 * bidOf(w.forced(0, 1), w.Fees())}))
			}
			w.block()
		}
		tipped := w.forced(0, 1)
		tipped.Tip = 1
		for _, key := range crowd {
			w.submit(w.sign(key, tipped))
		}
		require.NoError(t, w.offer(w.sign(carol, w.forced(0, 1))))
	})
}

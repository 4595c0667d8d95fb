package ledger

import (
	"errors"
	"testing"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
)

func TestRotationKeepsTheLineOfChunks(t *testing.T) {
	w := newWorld(t)
	rotate := w.sign(operator, &Rotate{Key: addressOf(alice)})
	w.refuses(ErrNotOperator, w.sign(alice, &Rotate{Key: addressOf(alice)}))
	w.refuses(ErrMalformed, w.sign(operator, &Rotate{}))
	expect(t, "chunks by the old key in the same block", len(w.block(rotate, w.chunk(0)).Chunks), 1)

	second := w.next(0)
	w.refuses(ErrNotOperator, w.sign(operator, second))
	expect(t, "chunks by the new key", len(w.block(w.sign(alice, second)).Chunks), 1)

	w.block(w.sign(alice, &Rotate{Serial: 1, Key: addressOf(operator)}))
	w.refuses(ErrStale, rotate)
}

func TestValidatorsOutvoteAStolenKey(t *testing.T) {
	w := newWorld(t)
	order := Decree{Action: SetOperator, Operator: addressOf(alice)}
	w.refuses(ErrQuorum, w.decree(order, 4))
	for _, fifth := range []byte{0, 50} { // a second vote, and a stranger's
		padded := order
		padded.Votes = []Vote{order.Vote(keyOf(fifth), w.id)}
		w.refuses(ErrQuorum, w.decree(padded, 4))
	}
	diverted := mustDecode(t, w, w.decree(order, 5)).Body.(*Decree)
	diverted.Operator = addressOf(bob)
	w.refuses(ErrSignature, w.sign(bob, diverted))

	decree := w.decree(order, 5)
	w.block(w.sign(operator, &Rotate{Key: addressOf(bob)}))
	theft := w.sign(bob, &Rotate{Serial: 1, Key: addressOf(carol)})
	w.rejects(ErrStale, decree, w.sign(bob, &Rotate{Serial: 2, Key: addressOf(carol)}))
	w.block(theft, decree)
	expect(t, "operator", w.Operator(), addressOf(alice))
	w.refuses(ErrStale, decree)
}

func (w *world) schedule(image merkle.Hash, notice uint64) (height uint64, decree []byte) {
	height = w.height + 1 + notice
	return height, w.decree(Decree{Serial: w.Decrees(), Action: ScheduleUpgrade, Upgrade: Upgrade{image, height}}, 5)
}

func TestAnUpgradeFromEdition1WaitsUntilEarlierBatchesAreFinal(t *testing.T) {
	w := newWorld(t, onEdition1)
	_, hasty := w.schedule(w.successor(), 599)
	w.refuses(ErrNotice, hasty)
	pause, decree := w.schedule(w.successor(), 607)
	w.block(decree)

	// The last item that the inbox takes is due in the last block before the pause.
	w.runUntil(func() bool { return w.height == pause-32 })
	w.block(w.sign(alice, deposits(0, 1)))
	w.refuses(ErrPaused, w.sign(alice, deposits(1, 1)))
	w.runUntil(w.Paused)
	expect(t, "items placed", w.InboxPlaced(), 1)

	held := w.chunk(0, testFrame(50, 1, 1))
	w.rejects(ErrPaused, held)
	e := w.block(held)
	expect(t, "the last old batch is sealed at once", e.Sealed != nil && e.Height == pause, true)
	w.restart()
	w.block(w.back(alice, w.genesis.Game.MinBond, 1, merkle.Hash{5}))
	for w.Final().Batch == 0 {
		expect(t, "the image", w.Image(), secondImage)
		e = w.block()
		expect(t, "frames in the pause", len(e.Frames), 0)
	}
	expect(t, "upgraded", e.Upgraded && w.Image() == w.successor(), true)
	w.restart()
	e = w.block(w.sign(alice, deposits(1, 1)))
	expect(t, "chunks that waited", len(e.Chunks), 1)
	expect(t, "the upgrade's frame comes first", e.Frames[0].Kind == frame.Upgrade && merkle.Hash(e.Frames[0].Bytes[:32]) == w.successor(), true)
}

func TestACancelledUpgradeEndsThePause(t *testing.T) {
	w := newWorld(t, onEdition1)
	w.seal()
	_, decree := w.schedule(w.successor(), 600)
	w.block(decree)
	w.runUntil(w.Paused)
	w.block(w.chunk(0), w.decree(Decree{Serial: 1, Action: CancelUpgrade}, 5))
	expect(t, "chunks", len(w.block().Chunks), 1)
	expect(t, "the image", w.Image(), secondImage)
}

func TestANodeStopsAtAnImageThatItLacks(t *testing.T) {
	if _, err := New(testGenesis()); !errors.Is(err, ErrUnknownImage) {
		t.Errorf("New = %v, want %v", err, ErrUnknownImage)
	}
	w := newWorld(t)
	_, decree := w.schedule(merkle.Hash{3}, 600)
	w.block(decree)
	w.runUntil(func() bool { return w.Image() != oldImage })
	w.rejects(ErrUnknownImage)
}

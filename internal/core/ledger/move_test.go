package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

func onEdition0(room uint32) func(*genesis.Genesis) {
	return func(g *genesis.Genesis) { g.Image, g.Room.Orders = firstImage, room }
}

func TestNothingIsPlacedBeforeTheBooksHaveMoved(t *testing.T) {
	for room, blocks := range map[uint32]int{1: 1, exchange.DefaultRoom().Orders: 1, 1 << 24: 4} {
		w := newWorld(t, onEdition0(room))
		_, decree := w.schedule(secondImage, 700)
		w.block(decree)
		w.runUntil(func() bool { return w.Image() == secondImage })
		chunk := w.chunk(0, testFrame(50, 1, 1))
		var placed []frame.Placed
		for range blocks - 1 {
			w.rejects(ErrPaused, chunk)
			w.refuses(ErrPaused, w.sign(alice, deposits(0, 1)))
			placed = append(placed, w.block().Frames...)
			w.restart()
		}
		e := w.block(chunk)
		placed = append(placed, e.Frames...)
		expect(t, "frames", len(placed), exchange.MoveFrames(room)+1)
		var item frame.UpgradeItem
		for _, p := range placed[:len(placed)-1] {
			expect(t, "an upgrade's frame", p.Kind == frame.Upgrade && item.Decode(p.Bytes), true)
		}
		expect(t, "trading reopens", item.TradesFrom, e.Height+w.Limits().ReopeningBlocks())

		_, back := w.schedule(firstImage, 700)
		w.refuses(ErrTerms, back)
		_, next := w.schedule(thirdImage, 700)
		w.block(next)
	}
}

func TestAStateThatTheFirstReleasesSavedAtTheSwitchIsMended(t *testing.T) {
	for _, image := range []merkle.Hash{secondImage, firstImage} {
		for _, room := range []uint32{1, exchange.DefaultRoom().Orders, 1 << 24, exchange.MaxMovedOrders + 1} {
			w := newWorld(t, rankedGame, onEdition0(room))
			w.block(w.sign(alice, deposits(0, 1)))
			_, decree := w.schedule(image, 700)
			w.apply(decree)
			w.runUntil(w.Paused)
			w.block(w.back(alice, w.genesis.Game.MinBond, 1, merkle.Hash{5}))
			w.runUntil(func() bool { return w.upgrade == nil })

			old := w.follower // as their finishUpgrade leaves it
			old.image, old.inbox.waiting = image, nil
			old.inbox.marked = old.inbox.add(old.height+1, frame.Upgrade, image[:]).Number
			old.rehash()
			var err error
			w.follower, err = toys.Unmarshal(w.genesis, old.Marshal())
			require.NoError(t, err)
			require.Equal(t, w.Hash(), w.follower.Hash())
			w.block()
		}
	}
}

func TestBooksThatMayNotFitAreNotMoved(t *testing.T) {
	w := newWorld(t, onEdition0(exchange.MaxMovedOrders+1))
	_, decree := w.schedule(secondImage, 700)
	require.ErrorIs(t, w.offer(decree), ErrTerms)

	w.apply(decree) // the first releases took it, and their blocks must replay
	w.restart()
	w.runUntil(func() bool { return w.upgrade == nil })
	require.Equal(t, firstImage, w.Image())
	placed := w.block(w.chunk(0, testFrame(50, 1, 1))).Frames
	require.Len(t, placed, 2)
	require.Equal(t, firstImage[:], placed[0].Bytes)
}

// A release that has the image may be able to move such books.
func TestAnUpgradeToAnUnknownImageDoesNotLapse(t *testing.T) {
	w := newWorld(t, onEdition0(exchange.MaxMovedOrders+1))
	_, decree := w.schedule(merkle.Hash{9, 9}, 700)
	w.apply(decree)
	w.runUntil(func() bool { return w.upgrade == nil })
	require.ErrorIs(t, w.CheckImage(), ErrUnknownImage)
}

// Edition 2 cannot read the books of edition 0.
func TestTheRulesSkipNoEdition(t *testing.T) {
	w := newWorld(t, onEdition0(1))
	_, decree := w.schedule(newImage, 700)
	require.ErrorContains(t, w.offer(decree), "one edition at a time")

	w.apply(decree)
	w.runUntil(func() bool { return w.upgrade == nil })
	require.Equal(t, firstImage, w.Image())
}

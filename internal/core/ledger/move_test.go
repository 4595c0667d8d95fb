package ledger

import (
	"testing"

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
		_, decree := w.schedule(newImage, 700)
		w.block(decree)
		w.runUntil(func() bool { return w.Image() == newImage })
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
		_, next := w.schedule(merkle.Hash{9, 9}, 700)
		w.block(next)
	}
}

func TestBooksThatMayNotFitAreNotMoved(t *testing.T) {
	w := newWorld(t, onEdition0(exchange.MaxMovedOrders+1))
	_, decree := w.schedule(newImage, 700)
	w.refuses(ErrTerms, decree)
}

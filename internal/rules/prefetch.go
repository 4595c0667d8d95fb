//go:build !guest

package rules

import (
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/state"
)

// warmer pulls a frame's cells into the cache before it runs. Execution would
// wait for each miss in turn. Here all the frame's operations take one step at
// a time, and the loop that touches their cells is short enough for the
// processor to overlap the misses. It only reads, so a wrong guess costs nothing but time.
type warmer struct {
	store *state.Store
	cells []*state.Cell // to be touched next
	walks []walk
	sum   byte // keeps the loads from being optimised away
}

// walk is a search of an order tree, in progress.
type walk struct {
	at         *state.Cell
	name, path uint64
}

func (w *warmer) want(index uint64) *state.Cell {
	c := w.store.Get(state.Index(index))
	w.cells = append(w.cells, c)
	return c
}

func (w *warmer) touch() {
	var sum byte
	for _, c := range w.cells {
		sum += c[0]
	}
	w.sum, w.cells = sum, w.cells[:0]
}

func (h *Host) prefetch(entries []frame.Entry, data []byte, work uint32) {
	w := &h.warm
	w.store = h.State
	var signers [frame.MaxSignatures]*state.Cell
	for i := range entries {
		signers[i] = w.want(keyRegion | entries[i].Key)
	}
	w.touch()

	var op frame.Op
	for i := range entries {
		owner := w.want(accountRegion | uint64(as[keyCell](signers[i]).account))
		// Operations past the declared work must cost no more here than they do later.
		for ops := entries[i].OpReader(data); ops.Next(&op) && WorkOf(op.Kind) <= work; work -= WorkOf(op.Kind) {
			switch op.Kind {
			case frame.Transfer:
				w.want(accountIndex(op.Account))
			case frame.PlaceOrder, frame.Cancel:
				name := orderName(op.Market, op.OrderID)
				w.walks = append(w.walks, walk{at: owner, name: name, path: name})
			}
		}
	}
	w.touch()

	for atRoot := true; len(w.walks) > 0; atRoot = false {
		w.step(atRoot)
		w.touch()
	}
}

// step moves every walk down by one order, and drops those that have ended.
func (w *warmer) step(atRoot bool) {
	going := w.walks[:0]
	for _, walk := range w.walks {
		var next ref
		if order := as[orderCell](walk.at); atRoot {
			next = as[accountCell](walk.at).orders
		} else if orderName(order.market, order.id) != walk.name {
			next, walk.path = order.children[walk.path&3], walk.path>>2
		} else {
			w.want(order.older.in(orderRegion))
			w.want(order.newer.in(orderRegion))
			w.want(order.level.in(bookRegion))
		}
		if next != 0 {
			walk.at = w.want(next.in(orderRegion))
			going = append(going, walk)
		}
	}
	w.walks = going
}

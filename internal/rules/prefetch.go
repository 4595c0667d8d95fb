//go:build !guest

package rules

import (
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/state"
)

// warmer pulls a frame's cells into the cache before it runs. Execution would
// wait for each miss in turn; loops this short let the processor overlap them.
type warmer struct {
	cells []*state.Cell
	sum   byte // keeps the loads from being optimised away
}

func (w *warmer) touch() {
	var sum byte
	for _, c := range w.cells {
		sum += c[0]
	}
	w.sum = sum
}

func (h *Host) prefetch(entries []frame.Entry, data []byte) {
	w := &h.warm
	w.cells = w.cells[:0]
	for i := range entries {
		w.cells = append(w.cells, h.State.Get(state.Index(keyRegion|entries[i].Key)))
	}
	w.touch()

	for i, c := range w.cells {
		w.cells[i] = h.State.Get(state.Index(accountRegion | uint64(as[keyCell](c).account)))
	}
	var op frame.Op
	for i := range entries {
		for ops := entries[i].OpReader(data); ops.Next(&op) && op.Kind == frame.Transfer; {
			w.cells = append(w.cells, h.State.Get(state.Index(accountRegion|uint64(uint32(op.Account)))))
		}
	}
	w.touch()
	clear(w.cells)
}

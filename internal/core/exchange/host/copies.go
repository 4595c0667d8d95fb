// Package host is the rules' only way to the state. Natively that is a store, and in the guest a few host calls.
package host

import "unsafe"

// The rules work on cells through pointers, a step at a time:
//
//	Base.Get     a cell to read
//	Base.Edit    a cell to change
//	Base.Commit  ends the step, after which no pointer from it may be used
//
// Natively the pointers lead into the state itself. In the guest they lead to
// copies, which Commit stores. The two agree as long as a cell that has been
// edited is not used through an earlier Get, or by Load or Store, in that step.

// The most that one step may get and edit. The largest is a cancel, which walks
// two tries, edits up to 5 cells for each, and 3 for the queue.
const (
	stepCells = 96
	stepEdits = 16
)

// copies serves Get and Edit where the state cannot be changed in place.
type copies struct {
	// The small fields come first, where one instruction reaches them.
	read, edited uint
	indexes      [stepEdits]uint64
	edits        [stepEdits][8]uint64
	cells        [stepCells][8]uint64
}

func (c *copies) get(h *Base, index uint64) *cell {
	for i := c.edited; i > 0; i-- {
		if c.indexes[(i-1)%stepEdits] == index {
			return asCell(&c.edits[(i-1)%stepEdits])
		}
	}
	copied := asCell(&c.cells[c.read])
	c.read++
	h.Load(index, copied)
	return copied
}

func (c *copies) edit(h *Base, index uint64) *cell {
	for i := c.edited; i > 0; i-- {
		if c.indexes[(i-1)%stepEdits] == index {
			return asCell(&c.edits[(i-1)%stepEdits])
		}
	}
	copied := asCell(&c.edits[c.edited])
	c.indexes[c.edited] = index
	c.edited++
	h.Load(index, copied)
	return copied
}

func (c *copies) commit(h *Base) {
	if c.read = 0; c.edited != 0 {
		c.store(h)
	}
}

func (c *copies) store(h *Base) {
	for i := range c.edited {
		h.Store(c.indexes[i%stepEdits], asCell(&c.edits[i%stepEdits]))
	}
	c.edited = 0
}

type cell = [64]byte

func asCell(words *[8]uint64) *cell { return (*cell)(unsafe.Pointer(words)) }

package exchange

import "unsafe"

// The rules work on cells through pointers, a step at a time:
//
//	Host.Get     a cell to read
//	Host.Edit    a cell to change
//	Host.Commit  ends the step, after which no pointer from it may be used
//
// Natively the pointers lead into the state itself. In the guest they lead to
// copies, which Commit stores. The two agree as long as a cell that has been
// edited is not used through an earlier Get, or by Load or Store, in that step.

func get[T any](h *Host, index uint64) *T  { return (*T)(unsafe.Pointer(h.Get(index))) }
func edit[T any](h *Host, index uint64) *T { return (*T)(unsafe.Pointer(h.Edit(index))) }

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

func (c *copies) get(h *Host, index uint64) *cell {
	for i := c.edited; i > 0; i-- {
		if c.indexes[(i-1)%stepEdits] == index {
			return raw(&c.edits[(i-1)%stepEdits])
		}
	}
	copied := raw(&c.cells[c.read])
	c.read++
	h.Load(index, copied)
	return copied
}

func (c *copies) edit(h *Host, index uint64) *cell {
	for i := c.edited; i > 0; i-- {
		if c.indexes[(i-1)%stepEdits] == index {
			return raw(&c.edits[(i-1)%stepEdits])
		}
	}
	copied := raw(&c.edits[c.edited])
	c.indexes[c.edited] = index
	c.edited++
	h.Load(index, copied)
	return copied
}

func (c *copies) commit(h *Host) {
	if c.read = 0; c.edited != 0 {
		c.store(h)
	}
}

func (c *copies) store(h *Host) {
	for i := range c.edited {
		h.Store(c.indexes[i%stepEdits], raw(&c.edits[i%stepEdits]))
	}
	c.edited = 0
}

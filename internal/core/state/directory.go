package state

import (
	"sync/atomic"
	"unsafe"
)

const (
	shelfBits    = (Depth - chunkLevel) / 2
	pointerBytes = uint64(unsafe.Sizeof(uintptr(0)))
)

// Directory finds the cells of the chunks that have a slab, in two loads and with no lock. Every index has a
// shelf, so it takes no test of bounds. That keeps it within what Go inlines, and it is a tenth of all execution.
type Directory struct {
	shelves [1 << shelfBits]unsafe.Pointer // to a shelf
}

// shelf has a pointer to each of its chunks' slabs, or nil.
type shelf [1 << shelfBits]unsafe.Pointer

var (
	emptyShelf shelf
	// NoSlabs finds nothing.
	NoSlabs = newDirectory()
)

func newDirectory() *Directory {
	d := new(Directory)
	for n := range d.shelves {
		d.shelves[n] = unsafe.Pointer(&emptyShelf)
	}
	return d
}

// add is for one goroutine at a time.
func (d *Directory) add(c *chunk) {
	s := &d.shelves[c.first>>(chunkLevel+shelfBits)]
	if *s == unsafe.Pointer(&emptyShelf) {
		atomic.StorePointer(s, unsafe.Pointer(new(shelf)))
	}
	atomic.StorePointer(&(*shelf)(*s)[c.first>>chunkLevel%(1<<shelfBits)], unsafe.Pointer(c.slab))
}

// Slab returns where the chunk of a cell starts, or nil. If it indexed the shelf, Go would test that
// for nil by loading its first byte, and the first bytes of all shelves compete for one set of the cache.
func (d *Directory) Slab(i uint64) unsafe.Pointer {
	return atomic.LoadPointer((*unsafe.Pointer)(unsafe.Add(
		atomic.LoadPointer(&d.shelves[i>>(chunkLevel+shelfBits)%(1<<shelfBits)]), i>>chunkLevel%(1<<shelfBits)*pointerBytes)))
}

// in returns a cell of the chunk that starts at slab.
func in(slab unsafe.Pointer, i uint64) *Cell {
	return (*Cell)(unsafe.Add(slab, i%chunkCells*CellBytes))
}

// Find returns nil for a cell that needs the slow way.
func (d *Directory) Find(i Index) *Cell {
	if slab := d.Slab(uint64(i)); slab != nil {
		return in(slab, uint64(i))
	}
	return nil
}

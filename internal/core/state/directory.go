package state

import (
	"fmt"
	"runtime"
	"syscall"
	"unsafe"
)

const (
	allChunks    = Cells / chunkCells
	pointerBytes = uint64(unsafe.Sizeof(uintptr(0)))
)

// Directory finds the cells of the chunks that have a slab, in one load. It is a table with an entry for every chunk that
// there can be, of which only the pages in use take memory. So it tests no bounds, and Go inlines it.
type Directory struct{ table unsafe.Pointer }

// slabTable is outside the heap, where it would count for 128 MB.
type slabTable [allChunks]uintptr

var emptyTable slabTable

// noSlabs finds nothing.
var noSlabs = Directory{unsafe.Pointer(&emptyTable)}

// mapping owns a directory, which lasts while that can be reached.
type mapping struct {
	Directory
	listed []Index
}

// newMapping panics if the system has no room, as new does.
func newMapping() *mapping {
	memory, err := syscall.Mmap(-1, 0, int(unsafe.Sizeof(slabTable{})), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Errorf("state: map a directory of cells: %w", err))
	}
	refuseHugePages(memory)
	m := &mapping{Directory: Directory{unsafe.Pointer(&memory[0])}}
	runtime.AddCleanup(m, func(memory []byte) { _ = syscall.Munmap(memory) }, memory) // which fails only on a bad argument
	return m
}

// listing is a mapping in use. The collector does not read the table, so this holds its slabs.
type listing struct {
	*mapping
	slabs []*slab
}

// relist empties the store's one mapping, for a new writer. One for each would pile up between two collections.
func (s *Store) relist() *listing {
	if s.mapping == nil {
		s.mapping = newMapping()
	}
	m := s.mapping
	for _, first := range m.listed {
		(*slabTable)(m.table)[first>>chunkLevel] = 0
	}
	m.listed = m.listed[:0]
	return &listing{mapping: m}
}

func (l *listing) add(c *chunk) {
	(*slabTable)(l.table)[c.first>>chunkLevel] = uintptr(unsafe.Pointer(c.slab))
	l.listed, l.slabs = append(l.listed, c.first), append(l.slabs, c.slab)
}

// Slab returns where the chunk of a cell starts, or nil. If it indexed the table, Go would test that for nil by loading its first byte.
func (d Directory) Slab(i uint64) unsafe.Pointer {
	return *(*unsafe.Pointer)(unsafe.Add(d.table, i>>chunkLevel%allChunks*pointerBytes))
}

// in returns a cell of the chunk that starts at slab.
func in(slab unsafe.Pointer, i uint64) *Cell {
	return (*Cell)(unsafe.Add(slab, i%chunkCells*CellBytes))
}

// Find returns nil for a cell that needs the slow way.
func (d Directory) Find(i Index) *Cell {
	if slab := d.Slab(uint64(i)); slab != nil {
		return in(slab, uint64(i))
	}
	return nil
}

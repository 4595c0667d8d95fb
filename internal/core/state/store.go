package state

import (
	"sync"
	"unsafe"

	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/parallel"
)

// Store is a whole state in memory. The zero value is the empty state.
//
// Any number of goroutines may read a store at once. Set, Patch and Release
// need it to themselves. Root, Clone and the proofs count as reads. Clones
// count as separate stores.
type Store struct {
	regions  [Regions][]*chunk
	watch    func(Index)
	throttle func(n int, task func(i int)) // nil for [parallel.For]
	// If either is set, it has all the cells, and the store has no chunks.
	trial *Trial
	via   *Writer

	lanes   *lanes   // nil until it has one
	mapping *mapping // likewise, until a writer needs one

	// hashing guards what reads may change: marks, sharers and hashes.
	hashing sync.Mutex
	chunks  []*chunk // in order of creation
	spare   []chunk
	upper   map[node]merkle.Hash
}

// New returns an empty store.
func New() *Store { return new(Store) }

// Get returns the cell at i, which the caller must not change. The pointer is
// good until the store is next written.
func (s *Store) Get(i Index) *Cell {
	if s.watch != nil {
		s.watch(i)
	}
	return s.cell(i)
}

// Load copies out the cell at i. Execution calls it dozens of times for an operation, so it usually calls nothing.
func (s *Store) Load(i Index, to *Cell) {
	if c := s.chunkAt(i); c != nil && s.watch == nil {
		to.CopyFrom(c.at(uint16(i)))
	} else if s.via != nil {
		to.CopyFrom(s.via.Get(i))
	} else {
		*to = *s.Get(i)
	}
}

// CopyFrom is *c = *from, for which Go would call a function in case the two overlap.
func (c *Cell) CopyFrom(from *Cell) {
	t, f := (*[4][16]byte)(unsafe.Pointer(c)), (*[4][16]byte)(unsafe.Pointer(from))
	t[0] = f[0]
	t[1] = f[1]
	t[2] = f[2]
	t[3] = f[3]
}

func (s *Store) cell(i Index) *Cell {
	c := s.chunkAt(i)
	switch {
	case c == nil && s.trial != nil:
		return s.trial.cell(i)
	case c == nil && s.via != nil:
		return s.via.Get(i)
	case c == nil:
		return &zeroPage[0]
	}
	return c.at(uint16(i))
}

func (s *Store) chunkAt(i Index) *chunk {
	chunks, n := s.regions[i>>RegionBits], int(i>>chunkLevel%regionChunks)
	if n < len(chunks) {
		return chunks[n]
	}
	return nil
}

// Edit returns the cell at i, for the caller to change in place. The pointer is
// good through any other calls of Get and Edit.
func (s *Store) Edit(i Index) *Cell {
	if s.watch != nil {
		s.watch(i)
	}
	c := s.chunkAt(i)
	switch {
	case c == nil && s.trial != nil:
		return s.trial.cell(i)
	case c == nil && s.via != nil:
		return s.via.Edit(i)
	case c == nil:
		c = s.addChunk(i)
	}
	return c.edit(i)
}

// Set copies value into the cell at i.
func (s *Store) Set(i Index, value *Cell) {
	if s.via != nil {
		s.via.Set(i, value)
	} else if s.Edit(i).CopyFrom(value); i >= Outbox && s.trial == nil {
		s.chunkAt(i).reclaim(i)
	}
}

// Bytes returns the most memory that the cells take.
func (s *Store) Bytes() int { return len(s.chunks) * slabBytes }

// Watch makes every Get and Set report its index to f, until Watch(nil).
func (s *Store) Watch(f func(Index)) { s.watch = f }

// Throttle makes s, and its later clones, give the tasks of each step of
// hashing, patching or copying to spread, in place of [parallel.For].
func (s *Store) Throttle(spread func(n int, task func(i int))) { s.throttle = spread }

func (s *Store) spread(n int, task func(i int)) {
	if s.throttle == nil {
		parallel.For(n, task)
	} else {
		s.throttle(n, task)
	}
}

// UseHugePages asks for huge pages under a table of some megabytes that is read at random.
func UseHugePages[T any](table []T) {
	useHugePages(unsafe.Pointer(&table[0]), uintptr(len(table))*unsafe.Sizeof(table[0]))
}

// AdviseHugePages is for a buffer that is yet to be written. If it is large, that then takes few page faults.
func AdviseHugePages[T any](buffer []T) {
	if size := uintptr(cap(buffer)) * unsafe.Sizeof(buffer[0]); size > hugePageBytes {
		adviseHugePages(unsafe.Pointer(unsafe.SliceData(buffer)), size)
	}
}

func useHugePages(memory unsafe.Pointer, size uintptr) {
	adviseHugePages(memory, size)
	collapseHugePages(memory, size)
}

// newWritten is new, for memory without pointers that may be read before it is written. The kernel
// would answer that read with its shared page of zeros, and then interrupt every core to take it back.
func newWritten[T any]() *T {
	const smallPageBytes = 4 << 10
	memory := new(T)
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(memory)), unsafe.Sizeof(*memory))
	for at := 0; at < len(bytes); at += smallPageBytes {
		bytes[at] = 0
	}
	return memory
}

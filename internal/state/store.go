package state

import (
	"sync"
	"unsafe"

	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/parallel"
)

// Store is a whole state in memory. The zero value is the empty state.
//
// Any number of goroutines may read a store at once. Set, Patch and Release
// need it to themselves. Root, Clone and the proofs count as reads. Clones and
// branches count as separate stores.
type Store struct {
	regions [Regions][]*chunk
	journal *Journal
	watch   func(Index)
	cores   func() int // nil for all
	trial   *trial     // if set, it has all the cells, and the store has no chunks

	family   *family
	isBranch bool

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
	if c := s.chunkAt(i); c != nil && !s.isBranch && s.watch == nil {
		copyCell(to, c.at(uint16(i)))
	} else {
		*to = *s.Get(i)
	}
}

// copyCell is *to = *from, for which Go would call a function in case the two overlap.
func copyCell(to, from *Cell) {
	t, f := (*[4][16]byte)(unsafe.Pointer(to)), (*[4][16]byte)(unsafe.Pointer(from))
	t[0] = f[0]
	t[1] = f[1]
	t[2] = f[2]
	t[3] = f[3]
}

// Locate is Get that also returns the other memory that a Set of the cell would
// wait for. A caller can load both for many cells at once, ahead of their use.
func (s *Store) Locate(i Index) (*Cell, *uint64) {
	if c := s.chunkAt(i); c != nil && c.slab != nil && s.watch == nil {
		return c.at(uint16(i)), &c.dirty[uint16(i)/64]
	}
	return s.Get(i), &noMarks
}

var noMarks uint64

func (s *Store) cell(i Index) *Cell {
	c := s.chunkAt(i)
	switch {
	case c == nil && s.trial != nil:
		return s.trial.get(i)
	case c == nil:
		return &zeroPage[0]
	case s.isBranch:
		var copied [1]Cell
		c.read(uint16(i), copied[:])
		return &copied[0]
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

// Set copies value into the cell at i.
func (s *Store) Set(i Index, value *Cell) {
	if s.watch != nil {
		s.watch(i)
	}
	c := s.chunkAt(i)
	if c == nil {
		if s.trial != nil {
			s.trial.set(i, value)
			return
		}
		c = s.addChunk(i)
	}
	if s.isBranch {
		s.setInBranch(c, i, value)
		return
	}
	if c.isClean(i) {
		c.soil(i)
	}
	if cell := c.at(uint16(i)); s.journal != nil {
		s.journal.write(i, cell, value)
	} else {
		*cell = *value
	}
	if uint8(i) == pageCells-1 {
		c.reclaim(i)
	}
}

// Watch makes every Get and Set report its index to f, until Watch(nil).
func (s *Store) Watch(f func(Index)) { s.watch = f }

// Record makes every Set write its change to j, until Record(nil).
func (s *Store) Record(j *Journal) { s.journal = j }

// Throttle makes s, and its later clones, ask how many cores each step of
// hashing, patching or copying may take. Nil gives them all again.
func (s *Store) Throttle(cores func() int) { s.cores = cores }

func (s *Store) allowedCores() int {
	if s.cores == nil {
		return parallel.Cores()
	}
	return s.cores()
}

// spread is [parallel.For] within the throttle.
func (s *Store) spread(n int, task func(i int)) { parallel.ForOn(s.allowedCores(), n, task) }

func useHugePages(memory unsafe.Pointer, size uintptr) {
	adviseHugePages(memory, size)
	collapseHugePages(memory, size)
}

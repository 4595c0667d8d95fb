package state

import (
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/parallel"
)

const (
	groupLevel = 3
	pageLevel  = 8
	chunkLevel = 16

	groupCells = 1 << groupLevel
	pageCells  = 1 << pageLevel
	pageGroups = pageCells / groupCells // at most 64, so a page's stale groups fit a word
	chunkPages = 1 << (chunkLevel - pageLevel)
	chunkCells = 1 << chunkLevel

	chunkGroups = chunkPages * pageGroups
	allGroups   = 1<<pageGroups - 1

	hugePageBytes = 2 << 20
	slabBytes     = chunkCells * CellBytes

	regionChunks = 1 << (RegionBits - chunkLevel)
)

type (
	page  [pageCells]Cell
	group [groupCells]Cell
	// pageTree holds a page's nodes in heap order, down to its groups.
	pageTree [2 * pageGroups]merkle.Hash
)

// at is &p[i], for which Go would test p for nil by loading its first byte. That
// is a second cache miss on every access, and always in the same cache set.
func (p *page) at(i uint8) *Cell { return (*Cell)(unsafe.Add(unsafe.Pointer(p), int(i)*CellBytes)) }

// zeroPage stands in for every page that was never written.
var zeroPage page

// chunk is one store's table of 256 pages. Each field is an array of its own,
// so that the two that execution touches stay in cache.
type chunk struct {
	// slab, unless it is nil, is all the pages in one piece. With millions of
	// cells, looking a page up would be a cache miss before the cell's own.
	slab  *[chunkPages]page
	pages [chunkPages]*page
	// dirty marks the cells written since the last Root, Clone or Rebase. Such a cell is
	// in a page of this store's alone, and is kept for any branches, so Set needs only one test.
	dirty [chunkCells / 64]uint64
	// stale marks the groups that must be hashed, beside those with a dirty cell.
	stale   [chunkPages]uint64
	trees   [chunkPages]*pageTree     // nil until the page is first hashed
	sharers [chunkPages]*atomic.Int32 // stores that hold the page and its tree; nil for one
	nodes   *[2 * chunkPages]merkle.Hash
	first   Index
	changed bool // some page is dirty or stale

	cloned bool    // its pages may be shared
	fork   *fork   // nil unless the store has or is a branch
	deltas *deltas // a branch has these, and no pages
}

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

func (c *chunk) at(cell uint16) *Cell {
	if c.slab != nil {
		return (*Cell)(unsafe.Add(unsafe.Pointer(c.slab), int(cell)*CellBytes))
	}
	return c.pages[cell>>pageLevel].at(uint8(cell))
}

// read copies out the cells from first on, which lie in one page.
func (c *chunk) read(first uint16, cells []Cell) {
	if c.deltas != nil {
		c.fork.read(c.deltas, first, cells)
	} else {
		copy(cells, unsafe.Slice(c.at(first), len(cells)))
	}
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

func (s *Store) setInBranch(c *chunk, i Index, value *Cell) {
	var old [1]Cell
	c.read(uint16(i), old[:])
	if s.journal != nil {
		s.journal.write(i, new(old[0]), value)
	}
	c.apply(appendChanges(make([]change, 0, cellWords), uint16(i), &old[0], value))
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

func (s *Store) addChunk(i Index) *chunk {
	c := s.newChunk()
	c.first = i >> chunkLevel << chunkLevel
	for p := range c.pages {
		c.pages[p] = &zeroPage
	}
	if !s.isBranch && c.first > 0 && s.chunkAt(c.first-1).full() { // a large region is growing
		c.slab = newSlab()
		for p := range c.slab {
			c.pages[p] = &c.slab[p]
		}
	}
	if s.insert(c); s.family != nil {
		s.join(c)
	}
	return c
}

// newChunk allocates a large store's tables many at a time, so that huge pages can back them too.
func (s *Store) newChunk() *chunk {
	const perBlock = slabBytes / int(unsafe.Sizeof(chunk{}))
	if len(s.chunks) < perBlock/8 || s.isBranch {
		return new(chunk)
	}
	if len(s.spare) == 0 {
		s.spare = make([]chunk, perBlock)
		useHugePages(unsafe.Pointer(&s.spare[0]), slabBytes)
	}
	c := &s.spare[0]
	s.spare = s.spare[1:]
	return c
}

func (c *chunk) full() bool { return c != nil && !slices.Contains(c.pages[:], &zeroPage) }

// newSlab allocates a chunk's pages in one piece, which huge pages can back.
// Execution reads all over the state, and would otherwise miss the TLB each time.
func newSlab() *[chunkPages]page {
	slab := new([chunkPages]page)
	useHugePages(unsafe.Pointer(slab), slabBytes)
	return slab
}

func useHugePages(memory unsafe.Pointer, size uintptr) {
	adviseHugePages(memory, size)
	collapseHugePages(memory, size)
}

func (s *Store) insert(c *chunk) {
	chunks, n := &s.regions[c.first>>RegionBits], int(c.first>>chunkLevel%regionChunks)
	if missing := n + 1 - len(*chunks); missing > 0 {
		*chunks = append(*chunks, make([]*chunk, missing)...)
	}
	(*chunks)[n] = c
	s.chunks = append(s.chunks, c)
}

// edit returns a cell that is safe to write. The chunk is not a branch's.
func (c *chunk) edit(i Index) *Cell {
	if c.isClean(i) {
		c.soil(i)
	}
	return c.at(uint16(i))
}

func (c *chunk) isClean(i Index) bool { return c.dirty[uint16(i)/64]>>(i%64)&1 == 0 }

// soil makes a cell dirty.
func (c *chunk) soil(i Index) {
	if k := c.fork; k != nil {
		k.writing.Lock()
		defer k.writing.Unlock()
		if k.family.branched.Load() {
			k.kept.add(uint16(i), c.at(uint16(i)))
		}
	}
	marks := &c.dirty[uint16(i)/64]
	if *marks == 0 {
		c.own(uint8(i >> pageLevel))
	}
	*marks |= 1 << (i % 64)
}

// settle turns the marks of dirty cells into marks of stale groups.
func (c *chunk) settle() {
	if !c.changed || c.deltas != nil {
		return
	}
	for n, marks := range &c.dirty {
		if marks == 0 {
			continue
		}
		for c.dirty[n] = 0; marks != 0; marks &= marks - 1 {
			c.markStale(uint16(64*n + bits.TrailingZeros64(marks)))
		}
	}
}

func (c *chunk) markStale(cell uint16) {
	c.stale[cell/pageCells] |= 1 << (cell % pageCells / groupCells)
}

// markAll is for a chunk that has cells and no hashes.
func (c *chunk) markAll() {
	for p := range c.stale {
		c.stale[p] = allGroups
	}
	c.changed = true
}

func (c *chunk) copyHashes(from *chunk) {
	c.nodes = duplicate(from.nodes)
	for p, tree := range &from.trees {
		c.trees[p] = duplicate(tree)
	}
}

// own makes page p safe to write.
func (c *chunk) own(p uint8) {
	c.changed = true
	switch {
	case c.slab != nil && !c.cloned: // which spares two cache misses
	case c.pages[p] == &zeroPage:
		c.pages[p] = new(page)
	case c.sharers[p] != nil && c.sharers[p].Load() > 1:
		c.moveTo(new(page), p)
	case c.sharers[p] != nil:
		c.sharers[p] = nil
	}
}

// moveTo replaces the shared page p with a copy.
func (c *chunk) moveTo(copied *page, p uint8) {
	*copied = *c.pages[p]
	c.slab, c.pages[p], c.trees[p] = nil, copied, duplicate(c.trees[p])
	c.sharers[p].Add(-1) // only now, or the last holder could write during the copy
	c.sharers[p] = nil
}

// reclaim frees the page of i, just written, if i is its last cell and all are
// zero. So a queue such as the outbox, cleared in order, keeps only its live pages.
func (c *chunk) reclaim(i Index) {
	if uint8(i) == pageCells-1 {
		c.freeIfEmpty(uint8(i >> pageLevel))
	}
}

func (c *chunk) freeIfEmpty(p uint8) {
	if *c.pages[p] != zeroPage {
		return
	}
	if c.fork != nil {
		c.fork.writing.Lock()
		defer c.fork.writing.Unlock()
	}
	c.slab, c.pages[p], c.trees[p], c.stale[p] = nil, &zeroPage, nil, 1
	clear(c.dirty[int(p)*pageCells/64:][:pageCells/64])
}

func duplicate[T any](original *T) *T {
	if original == nil {
		return nil
	}
	twin := new(T)
	*twin = *original
	return twin
}

// Clone returns an independent copy, which shares pages with s until either
// writes to them. It is cheapest to take the Root first, so both have the hashes.
// The clone of a branch is a whole store, which shares nothing and has no hashes.
func (s *Store) Clone() *Store {
	if s.isBranch {
		return s.flatten()
	}
	s.hashing.Lock()
	defer s.hashing.Unlock()
	twin := &Store{upper: maps.Clone(s.upper), cores: s.cores}
	for _, c := range s.chunks {
		c.settle()
		for p, cells := range &c.pages {
			if cells == &zeroPage {
				continue
			}
			if c.sharers[p] == nil {
				c.sharers[p] = new(atomic.Int32)
				c.sharers[p].Store(1)
			}
			c.sharers[p].Add(1)
		}
		c.cloned = true
		copied := twin.newChunk()
		*copied = *c
		copied.nodes, copied.fork = duplicate(c.nodes), nil
		twin.insert(copied)
	}
	return twin
}

func (s *Store) flatten() *Store {
	twin := &Store{cores: s.cores}
	for _, c := range s.chunks {
		twin.addChunk(c.first)
	}
	s.spread(len(s.chunks), func(i int) {
		to, cells := twin.chunks[i], new(page)
		for p := range to.pages {
			if s.chunks[i].read(uint16(p*pageCells), cells[:]); *cells != zeroPage {
				to.pages[p], to.stale[p], to.changed, cells = cells, allGroups, true, new(page)
			}
		}
	})
	return twin
}

// Copy is Clone for two stores that will both be written all over. It copies
// every page now, on all cores, so that neither writer has to.
func (s *Store) Copy() *Store {
	twin := s.Clone()
	if s.isBranch {
		return twin
	}
	s.spread(len(twin.chunks), func(i int) {
		c := twin.chunks[i]
		var slab *[chunkPages]page
		if c.full() {
			slab = newSlab()
		}
		for p, sharers := range &c.sharers {
			if slab != nil {
				c.moveTo(&slab[p], uint8(p))
			} else if sharers != nil {
				c.moveTo(new(page), uint8(p))
			}
		}
		c.slab, c.cloned = slab, false
	})
	return twin
}

// Release empties the store, so that its clones can write to the pages that
// they shared with it without copying them. Leaving it out only costs copies,
// except that a branch grows with its trunk's changes until it is released.
func (s *Store) Release() {
	if s.isBranch {
		s.family.leave(s)
	} else if s.family == nil || !s.family.branched.Load() { // or else its branches still read the pages
		for _, c := range s.chunks {
			for _, sharers := range &c.sharers {
				if sharers != nil {
					sharers.Add(-1)
				}
			}
		}
	}
	s.regions, s.chunks, s.spare, s.upper, s.family, s.isBranch = [Regions][]*chunk{}, nil, nil, nil, nil, false
}

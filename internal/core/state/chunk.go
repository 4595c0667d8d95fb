package state

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/tidewell/quayside/internal/core/merkle"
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
	slab  [chunkPages]page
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
	slab  *slab
	pages [chunkPages]*page
	// dirty marks the cells written since the last Root or Clone. Such a cell is
	// in a page of this store's alone, so Set needs only one test.
	dirty [chunkCells / 64]uint64
	// stale marks the groups that must be hashed, beside those with a dirty cell.
	stale   [chunkPages]uint64
	trees   [chunkPages]*pageTree     // nil until the page is first hashed
	sharers [chunkPages]*atomic.Int32 // stores that hold the page and its tree; nil for one
	nodes   *[2 * chunkPages]merkle.Hash
	first   Index
	changed bool // some page is dirty or stale
	soiled  bool // some cell may be dirty

	unmarked bool // lanes write it, and mark nothing
	cloned   bool // its pages may be shared
}

func (c *chunk) at(cell uint16) *Cell {
	if c.slab != nil {
		return (*Cell)(unsafe.Add(unsafe.Pointer(c.slab), int(cell)*CellBytes))
	}
	return c.pages[cell>>pageLevel].at(uint8(cell))
}

// read copies out the cells from first on, which lie in one page.
func (c *chunk) read(first uint16, cells []Cell) {
	copy(cells, unsafe.Slice(c.at(first), len(cells)))
}

func (s *Store) addChunk(i Index) *chunk {
	c := s.newChunk()
	c.first = i >> chunkLevel << chunkLevel
	for p := range c.pages {
		c.pages[p] = &zeroPage
	}
	if c.first > 0 && c.first < Outbox && s.isLarge() && (s.lanes != nil || s.chunkAt(c.first-1).full()) { // it will have a slab
		c.slab = reservedSlab()
	}
	if c.slab == nil && s.lanes == nil && c.first > 0 && s.chunkAt(c.first-1).full() {
		c.slab = newSlab(true)
	}
	if c.slab != nil {
		for p := range c.slab {
			c.pages[p] = &c.slab[p]
		}
	}
	if s.lanes != nil {
		reserved := c.slab != nil
		c.open(false)
		s.lanes.list(c)
		if !reserved && c.slab != nil && s.isLarge() {
			go enlargePages(c.slab)
		}
	}
	s.insert(c)
	return c
}

// newChunk allocates a large store's tables many at a time, so that huge pages can back them too.
func (s *Store) newChunk() *chunk {
	const perBlock = slabBytes / int(unsafe.Sizeof(chunk{}))
	if !s.isLarge() {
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

// isLarge says that the store is worth huge pages, which take their memory all at once.
func (s *Store) isLarge() bool { return len(s.chunks) >= 32 }

func (c *chunk) full() bool { return c != nil && !slices.Contains(c.pages[:], &zeroPage) }

// newSlab allocates a chunk's pages in one piece, which huge pages can back.
// Execution reads all over the state, and would otherwise miss the TLB each time.
func newSlab(huge bool) *slab {
	cells := new(slab)
	if huge {
		useHugePages(unsafe.Pointer(cells), slabBytes)
	}
	return cells
}

var enlarging sync.Mutex

// enlargePages is for a slab that is in use. The kernel takes up to 10 ms over each, and the first
// orders of a chain open a hundred at once, so they are done one by one, and nobody waits for them.
func enlargePages(cells *slab) {
	enlarging.Lock()
	defer enlarging.Unlock()
	useHugePages(unsafe.Pointer(cells), slabBytes)
}

func (s *Store) insert(c *chunk) {
	*extend(&s.regions[c.first>>RegionBits], int(c.first>>chunkLevel%regionChunks)) = c
	s.chunks = append(s.chunks, c)
}

// edit returns a cell that is safe to write.
func (c *chunk) edit(i Index) *Cell {
	if c.isClean(i) {
		c.soil(i)
	}
	return c.at(uint16(i))
}

func (c *chunk) isClean(i Index) bool { return c.dirty[uint16(i)/64]>>(i%64)&1 == 0 }

// soil makes a cell dirty.
func (c *chunk) soil(i Index) {
	marks := &c.dirty[uint16(i)/64]
	if *marks == 0 {
		c.own(uint8(i >> pageLevel))
		c.soiled = true
	}
	*marks |= 1 << (i % 64)
}

// settle turns the marks of dirty cells into marks of stale groups.
func (c *chunk) settle() {
	if !c.soiled {
		return
	}
	c.soiled = false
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

// own makes page p safe to write.
func (c *chunk) own(p uint8) {
	c.changed = true
	switch {
	case c.slab != nil && !c.cloned: // which spares two cache misses
	case c.pages[p] == &zeroPage:
		c.pages[p] = newWritten[page]()
	case c.sharers[p] != nil && c.sharers[p].Load() > 1:
		c.moveTo(new(page), p)
	case c.sharers[p] != nil:
		c.sharers[p] = nil
	}
}

// reclaim frees the outbox's page of i, just written, if i is its last cell and all
// are zero. The outbox is cleared in order, and so keeps only its live pages.
func (c *chunk) reclaim(i Index) {
	if uint8(i) == pageCells-1 && c.first >= Outbox {
		c.freeIfEmpty(uint8(i >> pageLevel))
	}
}

func (c *chunk) freeIfEmpty(p uint8) {
	if c.unmarked || *c.pages[p] != zeroPage {
		return
	}
	c.slab, c.pages[p], c.stale[p], c.changed = nil, &zeroPage, allGroups, true // its tree goes when it is next hashed
	clear(c.dirty[int(p)*pageCells/64:][:pageCells/64])
}

// extend returns element n of a slice, which it lengthens if need be.
func extend[T any](s *[]T, n int) *T {
	if missing := n + 1 - len(*s); missing > 0 {
		*s = append(*s, make([]T, missing)...)
	}
	return &(*s)[n]
}

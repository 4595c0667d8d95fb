package state

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/parallel"
)

const (
	groupLevel = 2
	pageLevel  = 8
	chunkLevel = 16

	groupCells = 1 << groupLevel
	pageCells  = 1 << pageLevel
	pageGroups = pageCells / groupCells // 64, so a page's dirty groups fit a word
	chunkPages = 1 << (chunkLevel - pageLevel)

	hugePageBytes = 2 << 20

	regionChunks = 1 << (RegionBits - chunkLevel)
)

type (
	page [pageCells]Cell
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
	pages [chunkPages]*page
	// dirty marks the groups written since the last Root or Clone. A page with
	// a mark is this store's alone, so Set needs only one test.
	dirty [chunkPages]uint64
	// stale holds the marks that Clone took out of dirty.
	stale   [chunkPages]uint64
	trees   [chunkPages]*pageTree     // nil until the page is first hashed
	sharers [chunkPages]*atomic.Int32 // stores that hold the page and its tree; nil for one
	nodes   *[2 * chunkPages]merkle.Hash
	first   Index
	changed bool // some page is dirty or stale
}

// Store is a whole state in memory. The zero value is the empty state.
//
// Any number of goroutines may read a store at once. Set, Patch and Release
// need it to themselves. Root, Clone and the proofs count as reads.
type Store struct {
	regions [Regions][]*chunk
	journal *Journal
	watch   func(Index)
	cores   func() int // nil for all

	// hashing guards what reads may change: marks, sharers and hashes.
	hashing sync.Mutex
	chunks  []*chunk // in order of creation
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

func (s *Store) cell(i Index) *Cell {
	if c := s.chunkAt(i); c != nil {
		return c.pages[uint8(i>>pageLevel)].at(uint8(i))
	}
	return &zeroPage[0]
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
		c = s.addChunk(i)
	}
	cell := c.edit(i)
	if s.journal != nil {
		s.journal.add(i, cell, value)
	}
	*cell = *value
	c.reclaim(i)
}

// Watch makes every Get and Set report its index to f, until Watch(nil).
func (s *Store) Watch(f func(Index)) { s.watch = f }

// Record makes every Set write its change to j, until Record(nil).
func (s *Store) Record(j *Journal) { s.journal = j }

// Throttle makes s, and its later clones, ask how many cores each step of
// hashing, patching or copying may take. Nil gives them all again.
func (s *Store) Throttle(cores func() int) { s.cores = cores }

// spread is [parallel.For] within the throttle.
func (s *Store) spread(n int, task func(i int)) {
	if s.cores == nil {
		parallel.For(n, task)
	} else {
		parallel.ForOn(s.cores(), n, task)
	}
}

func (s *Store) addChunk(i Index) *chunk {
	c := &chunk{first: i >> chunkLevel << chunkLevel}
	for p := range c.pages {
		c.pages[p] = &zeroPage
	}
	if c.first > 0 && s.chunkAt(c.first-1).full() { // a large region is growing
		slab := newSlab()
		for p := range slab {
			c.pages[p] = &slab[p]
		}
	}
	s.insert(c)
	return c
}

func (c *chunk) full() bool { return c != nil && !slices.Contains(c.pages[:], &zeroPage) }

// newSlab allocates a chunk's pages in one piece, which huge pages can back.
// Execution reads all over the state, and would otherwise miss the TLB each time.
func newSlab() *[chunkPages]page {
	slab := new([chunkPages]page)
	adviseHugePages(unsafe.Pointer(slab), unsafe.Sizeof(*slab))
	return slab
}

func (s *Store) insert(c *chunk) {
	chunks, n := &s.regions[c.first>>RegionBits], int(c.first>>chunkLevel%regionChunks)
	if missing := n + 1 - len(*chunks); missing > 0 {
		*chunks = append(*chunks, make([]*chunk, missing)...)
	}
	(*chunks)[n] = c
	s.chunks = append(s.chunks, c)
}

func (c *chunk) edit(i Index) *Cell {
	p := uint8(i >> pageLevel)
	if c.dirty[p] == 0 {
		c.own(p)
	}
	c.dirty[p] |= 1 << (uint8(i) / groupCells)
	return c.pages[p].at(uint8(i))
}

// own makes page p safe to write.
func (c *chunk) own(p uint8) {
	c.changed = true
	switch {
	case c.pages[p] == &zeroPage:
		c.pages[p] = new(page)
	case c.sharers[p] != nil && c.sharers[p].Load() > 1:
		c.moveTo(new(page), p)
	default:
		c.sharers[p] = nil
	}
}

// moveTo replaces the shared page p with a copy.
func (c *chunk) moveTo(copied *page, p uint8) {
	*copied = *c.pages[p]
	c.pages[p], c.trees[p] = copied, duplicate(c.trees[p])
	c.sharers[p].Add(-1) // only now, or the last holder could write during the copy
	c.sharers[p] = nil
}

// reclaim frees the page of i, just written, if i is its last cell and all are
// zero. So a queue such as the outbox, cleared in order, keeps only its live pages.
func (c *chunk) reclaim(i Index) {
	if p := uint8(i >> pageLevel); uint8(i) == pageCells-1 && *c.pages[p] == zeroPage {
		c.pages[p], c.trees[p], c.dirty[p], c.stale[p] = &zeroPage, nil, 0, 1
	}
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
func (s *Store) Clone() *Store {
	s.hashing.Lock()
	defer s.hashing.Unlock()
	twin := &Store{upper: maps.Clone(s.upper), cores: s.cores}
	for _, c := range s.chunks {
		for p, cells := range &c.pages {
			if cells == &zeroPage {
				continue
			}
			c.stale[p], c.dirty[p] = c.stale[p]|c.dirty[p], 0
			if c.sharers[p] == nil {
				c.sharers[p] = new(atomic.Int32)
				c.sharers[p].Store(1)
			}
			c.sharers[p].Add(1)
		}
		copied := duplicate(c)
		copied.nodes = duplicate(c.nodes)
		twin.insert(copied)
	}
	return twin
}

// Copy is Clone for two stores that will both be written all over. It copies
// every page now, on all cores, so that neither writer has to.
func (s *Store) Copy() *Store {
	twin := s.Clone()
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
	})
	return twin
}

// DropHashes frees the hashes of a store that is not expected to need a root.
// If it does, they are all computed again.
func (s *Store) DropHashes() {
	for _, c := range s.chunks {
		for p, tree := range &c.trees {
			if tree != nil {
				c.trees[p], c.stale[p], c.changed = nil, 1<<pageGroups-1, true
			}
		}
	}
}

// Release empties the store, so that its clones can write to the pages that
// they shared with it without copying them. Leaving it out only costs copies.
func (s *Store) Release() {
	for _, c := range s.chunks {
		for _, sharers := range &c.sharers {
			if sharers != nil {
				sharers.Add(-1)
			}
		}
	}
	s.regions, s.chunks, s.upper = [Regions][]*chunk{}, nil, nil
}

package state

import (
	"maps"
	"slices"
	"sync/atomic"
)

// moveTo replaces the shared page p with a copy.
func (c *chunk) moveTo(copied *page, p uint8) {
	*copied = *c.pages[p]
	c.slab, c.pages[p], c.trees[p] = nil, copied, duplicate(c.trees[p])
	c.sharers[p].Add(-1) // only now, or the last holder could write during the copy
	c.sharers[p] = nil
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
// The clone of a store with lanes shares nothing and has no hashes.
func (s *Store) Clone() *Store {
	if s.lanes != nil {
		return s.CopyCells()
	}
	s.hashing.Lock()
	defer s.hashing.Unlock()
	twin := &Store{upper: maps.Clone(s.upper), throttle: s.throttle}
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
		copied.nodes = duplicate(c.nodes)
		for p, cells := range &c.pages {
			if cells == &zeroPage { // it has no sharers to guard a tree
				copied.trees[p] = duplicate(c.trees[p])
			}
		}
		twin.insert(copied)
	}
	return twin
}

// CopyCells returns a copy that shares nothing and has no hashes.
func (s *Store) CopyCells() *Store {
	twin := &Store{throttle: s.throttle}
	for _, c := range s.chunks {
		twin.addChunk(c.first)
	}
	s.spread(len(s.chunks), func(i int) {
		twin.chunks[i].copyCells(s.chunks[i], s.isLarge())
	})
	return twin
}

// copyCells fills a new chunk: in one piece if every page has something, and otherwise with just those pages.
func (c *chunk) copyCells(from *chunk, large bool) {
	if !slices.ContainsFunc(from.pages[:], isBlank) {
		c.slab = newSlab(large)
	}
	for p, cells := range from.pages {
		switch {
		case c.slab != nil:
			c.slab[p], c.pages[p] = *cells, &c.slab[p]
		case isBlank(cells):
			continue
		default:
			c.pages[p] = duplicate(cells)
		}
		c.stale[p], c.changed = allGroups, true
	}
}

func isBlank(cells *page) bool { return cells == &zeroPage || *cells == zeroPage }

// Copy is Clone for two stores that will both be written all over. It copies
// every page now, on all cores, so that neither writer has to.
func (s *Store) Copy() *Store {
	twin := s.Clone()
	if s.lanes != nil {
		return twin
	}
	s.spread(len(twin.chunks), func(i int) {
		c := twin.chunks[i]
		var cells *slab
		if c.full() {
			cells = newSlab(true)
		}
		for p, sharers := range &c.sharers {
			if cells != nil {
				c.moveTo(&cells[p], uint8(p))
			} else if sharers != nil {
				c.moveTo(new(page), uint8(p))
			}
		}
		c.slab, c.cloned = cells, false
	})
	return twin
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
	s.regions, s.chunks, s.spare, s.upper, s.lanes, s.mapping = [Regions][]*chunk{}, nil, nil, nil, nil, nil
}

package state

import (
	"maps"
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

package state

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/tidewell/quayside/internal/core/vector"
)

// Patch applies the journals' changes, on all cores if they are many. That
// redoes them on the state from before, and undoes them on the state from
// after. A journal that is cut short changes nothing. Other damage may leave the store half patched.
func (s *Store) Patch(journals ...Journal) error {
	var gathered gathering
	defer gathered.free()
	shares, err := s.split(journals, func(piece map[Index]*share) { gathered.add(s, piece) })
	if err != nil {
		return err
	}
	shares, reliefs := relieve(shares)
	defer freeShares(shares)
	err = s.forShares(shares, (*climber).patch)
	s.spread(len(reliefs), func(n int) { reliefs[n].add() })
	return err
}

func (c *climber) patch(share *share) error {
	if ch := share.chunk; ch.expands() {
		for n := range share.sections {
			share.sections[min(n+sectionsAhead, len(share.sections)-1)].fetch()
			if !ch.expand(&share.sections[n]) {
				return ErrJournal
			}
		}
		share.sections = slices.DeleteFunc(share.sections, func(s section) bool { return len(s.entries) == 0 })
		share.bytes = len(share.sections) * vector.EntryReach
	}
	return c.forTiles(share, false, share.chunk.apply)
}

// expands reports whether the vector kernel patches the chunk. That takes entries in any order.
func (c *chunk) expands() bool {
	return c != nil && vector.Best.Expands() && !c.cloned && c.first < Outbox
}

// fetchBytes of entries have about as many cells as a core can wait for at once.
const fetchBytes = 256

// fetchCells asks for those of a few entries from an offset on, and returns the offset after them.
func (c *chunk) fetchCells(entries []byte, from int) int {
	limit := min(len(entries), cap(entries)-vector.EntryReach, from+fetchBytes) - from
	if limit <= 0 {
		return len(entries)
	}
	return min(len(entries), from+prefetchEntries(&c.pages, &entries[from], limit))
}

// expand applies a section with the vector kernel, but for any entries at the very end of its memory.
// It fetches the cells of a few entries while it changes those of the few before.
func (c *chunk) expand(s *section) (ok bool) {
	c.changed = true
	for ready := c.fetchCells(s.entries, 0); len(s.entries) > 0; {
		next := c.fetchCells(s.entries, ready)
		for ready > 0 {
			used := vector.Best.XOREntries((*[chunkPages]*byte)(unsafe.Pointer(&c.pages)), &zeroPage[0][0], &c.stale, s.entries[:ready])
			if used > ready {
				return false
			}
			s.entries, ready, next = s.entries[used:], ready-used, next-used
			if ready > 0 && (ready < entryHeaderBytes || c.pages[s.entries[1]] != &zeroPage) {
				return true
			} else if ready > 0 {
				c.own(s.entries[1])
			}
		}
		ready = next
	}
	return true
}

// tileBytes of journal, once decoded and sorted, still fit the second-level cache.
const tileBytes = 64 << 10

// sectionsAhead are read in the time that memory takes to answer.
const sectionsAhead = 3

// forTiles decodes a share a few whole pages at a time. If sorted, each tile's changes are by group and then by journal.
func (c *climber) forTiles(share *share, sorted bool, use func([]change)) error {
	width := max(pageCells, chunkCells>>bits.Len(uint(share.bytes/tileBytes)))
	for first := 0; first < chunkCells; first += width {
		c.decoded = c.decoded[:0]
		for n := range share.sections {
			share.sections[min(n+sectionsAhead, len(share.sections)-1)].fetch()
			var ok bool
			if c.decoded, ok = share.sections[n].appendTo(c.decoded, first+width); !ok {
				return ErrJournal
			}
		}
		if len(c.decoded) > 0 && sorted && len(share.sections) > 1 {
			use(c.sortByGroup(first/groupCells, width/groupCells))
		} else if len(c.decoded) > 0 {
			use(c.decoded)
		}
	}
	return nil
}

// sortByGroup is a counting sort, which keeps each group's changes in order.
func (c *climber) sortByGroup(first, groups int) []change {
	starts, sum := c.starts[first:][:groups], uint32(0)
	clear(starts)
	for i := range c.decoded {
		c.starts[c.decoded[i].cell/groupCells]++
	}
	for i, count := range starts {
		starts[i], sum = sum, sum+count
	}
	c.sorted = slices.Grow(c.sorted[:0], len(c.decoded))[:len(c.decoded)]
	for _, change := range c.decoded {
		at := &c.starts[change.cell/groupCells]
		c.sorted[*at] = change
		*at++
	}
	return c.sorted
}

func (c *chunk) apply(changes []change) {
	c.applyInPlace(changes)
	for i := 0; c.first >= Outbox && i < len(changes); i++ {
		c.reclaim(Index(changes[i].cell))
	}
}

// applyInPlace fetches a few cells while it changes the few before them.
func (c *chunk) applyInPlace(changes []change) {
	const few = 32
	var wanted [few]*Cell
	for ready := changes[:0]; len(ready)+len(changes) > 0; {
		next := changes[:min(few, len(changes))]
		for n := range next {
			wanted[n] = c.at(next[n].cell)
		}
		prefetch(wanted[:len(next)])
		for n := range ready {
			cell := ready[n].cell
			c.own(uint8(cell >> pageLevel))
			c.markStale(cell)
			ready[n].applyTo(c.at(cell))
		}
		ready, changes = next, changes[len(next):]
	}
}

// share is one chunk's sections, in the order of the journals.
type share struct {
	chunk    *chunk
	sections []section
	later    []*share // whose sections follow; a task is given them all
	bytes    int
	top      history // of the chunk's root, after a survey
}

// Shares are used again, since a large state has a thousand for every block.
var spareShares = sync.Pool{New: func() any { return new(share) }}

func freeShares(shares []*share) {
	for _, s := range shares {
		clear(s.sections)
		*s = share{sections: s.sections[:0]}
		spareShares.Put(s)
	}
}

// sortingBytes of journal have thousands of sections, each of which is a cache miss.
// One core joins the pieces, so there are at most about maxPieces.
const sortingBytes, maxPieces = 2 << 20, 64

// split returns each chunk's share of the journals, largest first so that the longest task starts first.
// It sorts a few journals at a time, and gives each such piece to tidy while that is in the cache.
func (s *Store) split(journals []Journal, tidy func(map[Index]*share)) (shares []*share, _ error) {
	starts, bytes, all := []int{0}, 0, 0
	for _, j := range journals {
		all += len(j)
	}
	for number, j := range journals {
		if bytes += len(j); bytes >= max(sortingBytes, all/maxPieces) || number == len(journals)-1 {
			starts, bytes = append(starts, number+1), 0
		}
	}
	sorted, errs := make([]map[Index]*share, len(starts)-1), make([]error, len(starts)-1)
	s.spread(len(sorted), func(n int) {
		sorted[n], errs[n] = sortSections(journals[:starts[n+1]], starts[n])
		if tidy != nil && len(sorted) > 1 {
			tidy(sorted[n])
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	byChunk := map[Index]*share{}
	for _, some := range sorted {
		for first, piece := range some {
			if whole := byChunk[first]; whole != nil {
				whole.later, whole.bytes = append(whole.later, piece), whole.bytes+piece.bytes
			} else {
				byChunk[first] = piece
			}
		}
	}
	for _, first := range slices.Sorted(maps.Keys(byChunk)) { // a new chunk looks at the one before
		whole := byChunk[first]
		whole.chunk = s.chunkAt(first)
		if whole.chunk == nil {
			whole.chunk = s.addChunk(first)
		}
		shares = append(shares, whole)
	}
	slices.SortFunc(shares, func(a, b *share) int { return b.bytes - a.bytes })
	return shares, nil
}

// sortSections returns the shares of the journals from one on, by their chunks' first cells.
func sortSections(journals []Journal, from int) (map[Index]*share, error) {
	byChunk := map[Index]*share{}
	for number := from; number < len(journals); number++ {
		for j := journals[number]; len(j) > 0; {
			first, entries, rest, err := j.cutSection()
			if err != nil {
				return nil, err
			}
			to := byChunk[first]
			if to == nil {
				to = spareShares.Get().(*share)
				byChunk[first] = to
			}
			to.sections = append(to.sections, section{entries: entries, journal: uint32(number)})
			to.bytes, j = to.bytes+len(entries), rest
		}
	}
	return byChunk, nil
}

func (s *Store) forShares(shares []*share, task func(*climber, *share) error) error {
	errs := make([]error, len(shares))
	s.spread(len(shares), func(n int) {
		c := climbers.Get().(*climber)
		defer climbers.Put(c)
		share, own := shares[n], shares[n].sections
		c.sections = append(c.sections[:0], own...)
		for _, piece := range share.later {
			c.sections = append(c.sections, piece.sections...)
		}
		freeShares(share.later)
		share.sections = c.sections
		errs[n] = task(c, share)
		share.sections = own
		clear(c.sections)
	})
	return cmp.Or(errs...)
}

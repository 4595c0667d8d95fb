package state

import (
	"math/bits"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// Root returns the state's root. It hashes what changed since the last call,
// on all cores. A store that never needs a root keeps no hashes.
func (s *Store) Root() merkle.Hash {
	s.hashing.Lock()
	defer s.hashing.Unlock()
	var changed []*chunk
	for _, c := range s.chunks {
		if c.unmarked && (c.nodes == nil || !s.lanes.mark) {
			c.markAll()
		}
		if c.changed {
			changed = append(changed, c)
		}
	}
	s.spread(len(changed), func(i int) { changed[i].rehash() })

	nodes := make([]node, len(changed))
	for i, c := range changed {
		nodes[i] = nodeAbove(c.first, chunkLevel)
		s.setUpper(nodes[i], c.nodes[1])
	}
	rehashAbove(nodes, s.hashOf, s.upper)
	return s.hashOf(1)
}

// rehashAbove writes to upper the hashes of all the ancestors of some nodes of one level.
func rehashAbove(nodes []node, hashOf func(node) merkle.Hash, upper map[node]merkle.Hash) {
	for slices.Sort(nodes); len(nodes) > 0 && nodes[0] > 1; {
		for i := range nodes {
			nodes[i] /= 2
		}
		nodes = slices.Compact(nodes)
		for _, n := range nodes {
			upper[n] = merkle.Pair(hashOf(2*n), hashOf(2*n+1))
		}
	}
}

func (s *Store) setUpper(n node, hash merkle.Hash) {
	if s.upper == nil {
		s.upper = make(map[node]merkle.Hash)
	}
	s.upper[n] = hash
}

func (n node) level() int { return Depth + 1 - bits.Len64(uint64(n)) }

// within renumbers n for a heap whose root is its ancestor, rise levels up.
func (n node) within(rise int) int { return int(n&(1<<rise-1) | 1<<rise) }

// hashOf returns the hash of n as of the last Root.
func (s *Store) hashOf(n node) merkle.Hash {
	level := n.level()
	if level >= chunkLevel {
		if hash, ok := s.upper[n]; ok {
			return hash
		}
		return empty[level]
	}
	first := Index(n << level % Cells)
	c, p := s.chunkAt(first), uint8(first>>pageLevel)
	switch {
	case c == nil || c.nodes == nil:
		return empty[level]
	case level >= pageLevel:
		return c.nodes[n.within(chunkLevel-level)]
	case c.trees[p] == nil:
		return empty[level]
	case level >= groupLevel:
		return c.trees[p][n.within(pageLevel-level)]
	}
	var cells group
	c.read(uint16(first), cells[:1<<level])
	return hashCells(cells[:1<<level])
}

func hashCells(cells []Cell) merkle.Hash {
	if len(cells) == 1 {
		return cells[0].Leaf()
	}
	return merkle.Pair(hashCells(cells[:len(cells)/2]), hashCells(cells[len(cells)/2:]))
}

// fillEmpty makes heap the tree of an all-zero subtree of the given height.
func fillEmpty(heap []merkle.Hash, height int) {
	for n := 1; n < len(heap); n++ {
		heap[n] = empty[height+1-bits.Len(uint(n))]
	}
}

// ownTree makes the hashes of page p and of the chunk safe to write. Other
// goroutines may be reading the cells, so a shared page stays shared.
func (c *chunk) ownTree(p int) {
	if c.nodes == nil {
		c.nodes = new([2 * chunkPages]merkle.Hash)
		fillEmpty(c.nodes[:], chunkLevel)
	}
	if c.trees[p] == nil {
		c.trees[p] = new(pageTree)
		fillEmpty(c.trees[p][:], pageLevel)
	} else if c.sharers[p] != nil {
		c.trees[p] = duplicate(c.trees[p])
	}
}

// rehash brings the chunk's hashes up to date, one level at a time.
func (c *chunk) rehash() {
	h := hashers.Get().(*hasher)
	defer hashers.Put(h)
	var (
		marks [chunkPages]uint64
		pages = make([]int, 0, chunkPages)
	)
	c.settle()
	marks, c.stale, c.changed = c.stale, marks, false
	for p := range marks {
		if marks[p] == 0 {
			continue
		}
		c.ownTree(p)
		pages = append(pages, p)
		for m := marks[p]; m != 0; m &= m - 1 {
			h.stale = append(h.stale, uint16(p*pageCells+bits.TrailingZeros64(m)*groupCells))
		}
	}
	for i, first := range h.stale {
		if ahead := i + groupsAhead; ahead < len(h.stale) {
			c.fetchGroup(h.stale[ahead])
		}
		c.read(first, h.group(&c.trees[first/pageCells][pageGroups+first%pageCells/groupCells])[:])
	}
	h.stale = h.stale[:0]
	h.flushGroups()
	for width := pageGroups / 2; width > 0; width /= 2 {
		for _, p := range pages {
			marks[p] = rehashParents(h, c.trees[p], width, marks[p])
		}
		h.flushPairs()
	}
	c.rehashAbove(h, pages)
}

// rehashAbove takes the new hashes of some rising pages up to the chunk's top. It overwrites the list.
func (c *chunk) rehashAbove(h *hasher, pages []int) {
	for i, p := range pages {
		c.nodes[chunkPages+p], pages[i] = c.trees[p][1], chunkPages+p
		c.dropTreeIfEmpty(p)
	}
	for len(pages) > 0 && pages[0] > 1 {
		for i := range pages {
			pages[i] /= 2
		}
		pages = slices.Compact(pages)
		for _, n := range pages {
			h.pair(&c.nodes[n], &c.nodes[2*n], &c.nodes[2*n+1])
		}
		h.flushPairs()
	}
}

// groupsAhead are read in the time that memory takes to answer.
const groupsAhead = 4

// fetchGroup asks the cache for the group that starts at a cell.
func (c *chunk) fetchGroup(first uint16) {
	if c == nil {
		return
	}
	var cells [groupCells]*Cell
	for i := range cells {
		cells[i] = c.at(first + uint16(i))
	}
	prefetch(cells[:])
}

func (c *chunk) dropTreeIfEmpty(p int) {
	if c.trees[p][1] == empty[pageLevel] {
		c.trees[p] = nil
	}
}

// rehashParents queues the parents of the marked nodes, which lie in the row
// of the given width, and returns their marks.
func rehashParents(h *hasher, tree *pageTree, width int, marks uint64) (parents uint64) {
	for marks != 0 {
		i := bits.TrailingZeros64(marks) / 2
		marks &^= 3 << (2 * i)
		parents |= 1 << i
		n := width + i
		h.pair(&tree[n], &tree[2*n], &tree[2*n+1])
	}
	return parents
}

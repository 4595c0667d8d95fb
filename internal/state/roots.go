package state

import (
	"maps"
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/merkle"
)

// history lists the values that the nodes of one level take as journals are
// applied: one for each journal that changed the node, ordered by node and then
// by journal. Working a level at a time gives the hasher thousands of
// independent pairs, where working a journal at a time would give it a few.
type history struct {
	steps  []step
	hashes []merkle.Hash
}

// step is a node's position within its task in the top half, and a journal in the bottom.
type step uint64

func stepOf(position int, journal uint32) step { return step(position)<<32 | step(journal) }
func (s step) position() int                   { return int(s >> 32) }
func (s step) journal() uint32                 { return uint32(s) }

// climber is one task's working memory.
type climber struct {
	hasher
	level, next history
	sorted, net []change
	starts      [chunkGroups + 1]uint32
}

var climbers = sync.Pool{New: func() any { return new(climber) }}

// PatchRoots is [Store.Patch] that also returns the root after each journal.
func (s *Store) PatchRoots(journals []Journal) ([]merkle.Hash, error) {
	root := s.Root()
	shares, done, err := s.split(journals)
	defer done()
	if err != nil {
		return nil, err
	}
	tops := make([]history, len(shares))
	s.spread(len(shares), func(i int) { tops[i] = shares[i].patchAndHash() })
	row := make(map[node]history, len(shares))
	for i, share := range shares {
		row[nodeAbove(share.chunk.first, chunkLevel)] = tops[i]
	}
	for range Depth - chunkLevel {
		row = s.climbUpper(row)
	}

	roots, top := make([]merkle.Hash, len(journals)), row[1]
	for i := range roots {
		if len(top.steps) > 0 && int(top.steps[0].journal()) == i {
			root, top = top.hashes[0], history{top.steps[1:], top.hashes[1:]}
		}
		roots[i] = root
	}
	s.setUpper(1, root)
	return roots, nil
}

// climbUpper turns the histories of one row of upper nodes into their parents'.
func (s *Store) climbUpper(row map[node]history) map[node]history {
	parents := slices.Sorted(maps.Keys(row))
	for i := range parents {
		parents[i] /= 2
	}
	parents = slices.Compact(parents)
	results := make([]history, len(parents))
	s.spread(len(parents), func(i int) {
		c := climbers.Get().(*climber)
		defer climbers.Put(c)
		left, right := row[2*parents[i]], row[2*parents[i]+1]
		children := [2]merkle.Hash{s.hashOf(2 * parents[i]), s.hashOf(2*parents[i] + 1)}
		c.startLevel(len(left.steps) + len(right.steps))
		c.merge(0, left, right, &children)
		c.endLevel()
		results[i] = c.level.clone()
	})
	for n, h := range row {
		s.setUpper(n, h.hashes[len(h.hashes)-1])
	}
	above := make(map[node]history, len(parents))
	for i, n := range parents {
		above[n] = results[i]
	}
	return above
}

// patchAndHash applies the chunk's changes, updates its hashes, and returns the history of its top.
func (share *share) patchAndHash() history {
	c := climbers.Get().(*climber)
	defer climbers.Put(c)
	ch := share.chunk
	c.sortByGroup(share)

	c.startLevel(len(c.sorted))
	c.net = c.net[:0]
	for rest := c.sorted; len(rest) > 0; {
		rest = c.hashGroup(ch, rest)
	}
	c.flushGroups()
	c.endLevel()
	for i, s := range c.level.steps {
		if p := s.position() / pageGroups; i == 0 || c.level.steps[i-1].position()/pageGroups != p {
			ch.ownTree(p)
		}
	}

	for width := pageGroups; width > 1; width /= 2 {
		c.climb(func(position int) []merkle.Hash { return ch.trees[position/width][width+position%width:] })
	}
	for i, s := range c.level.steps {
		ch.trees[s.position()][1] = c.level.hashes[i]
	}
	for i, s := range c.level.steps {
		if i == 0 || c.level.steps[i-1].position() != s.position() {
			ch.dropTreeIfEmpty(s.position())
		}
	}
	for width := chunkPages; width > 1; width /= 2 {
		c.climb(func(position int) []merkle.Hash { return ch.nodes[width+position:] })
	}
	ch.apply(c.net)
	ch.settle()
	clear(ch.stale[:]) // the hashes are ahead of the cells
	ch.nodes[1], ch.changed = c.level.hashes[len(c.level.hashes)-1], false
	return c.level.clone()
}

// hashGroup takes the changes of the first group off some sorted ones. It adds the
// group's history to the level, and what they come to in all to net.
func (c *climber) hashGroup(ch *chunk, changes []change) (rest []change) {
	var before group
	number := changes[0].cell / groupCells
	ch.read(number*groupCells, before[:])
	cells, n := before, 0
	for ; n < len(changes) && changes[n].cell/groupCells == number; n++ {
		change := &changes[n]
		change.applyTo(&cells[change.cell%groupCells])
		if n+1 == len(changes) || changes[n+1].journal != change.journal || changes[n+1].cell/groupCells != number {
			*c.group(c.add(stepOf(int(number), change.journal))) = cells
		}
	}
	for i := range cells {
		if cells[i] != before[i] {
			c.net = appendChanges(c.net, number*groupCells+uint16(i), &before[i], &cells[i])
		}
	}
	return changes[n:]
}

// sortByGroup is a counting sort, which keeps each group's changes in order.
func (c *climber) sortByGroup(share *share) {
	clear(c.starts[:])
	for _, run := range share.runs {
		for i := range run {
			c.starts[run[i].cell/groupCells+1]++
		}
	}
	for i := range len(c.starts) - 1 {
		c.starts[i+1] += c.starts[i]
	}
	c.sorted = slices.Grow(c.sorted[:0], share.size)[:share.size]
	for _, run := range share.runs {
		for _, change := range run {
			at := &c.starts[change.cell/groupCells]
			c.sorted[*at] = change
			*at++
		}
	}
}

// climb replaces the current level with the one above. stored finds the kept
// hashes of the current level from a position on, which climb brings up to date.
func (c *climber) climb(stored func(position int) []merkle.Hash) {
	steps, hashes := c.level.steps, c.level.hashes
	c.startLevel(len(steps))
	for start := 0; start < len(steps); {
		left := steps[start].position() &^ 1
		middle := start
		for middle < len(steps) && steps[middle].position() == left {
			middle++
		}
		end := middle
		for end < len(steps) && steps[end].position() == left+1 {
			end++
		}
		c.merge(left/2, history{steps[start:middle], hashes[start:middle]}, history{steps[middle:end], hashes[middle:end]},
			(*[2]merkle.Hash)(stored(left)))
		start = end
	}
	c.endLevel()
}

// merge adds the history of one parent. children holds its two children's
// hashes from before the first journal, and is left holding their last.
func (c *climber) merge(parent int, left, right history, children *[2]merkle.Hash) {
	const never = 1<<32 - 1
	l, r := &children[0], &children[1]
	for i, j := 0, 0; i < len(left.steps) || j < len(right.steps); {
		nextLeft, nextRight := uint32(never), uint32(never)
		if i < len(left.steps) {
			nextLeft = left.steps[i].journal()
		}
		if j < len(right.steps) {
			nextRight = right.steps[j].journal()
		}
		if nextLeft <= nextRight {
			l = &left.hashes[i]
			i++
		}
		if nextRight <= nextLeft {
			r = &right.hashes[j]
			j++
		}
		c.pair(c.add(stepOf(parent, min(nextLeft, nextRight))), l, r)
	}
	children[0], children[1] = *l, *r
}

// startLevel makes room for n steps, so that the hasher's pointers into the level stay good.
func (c *climber) startLevel(n int) {
	c.next = history{slices.Grow(c.next.steps[:0], n), slices.Grow(c.next.hashes[:0], n)}
}

// add appends a step to the next level, and returns the place for its hash.
func (c *climber) add(s step) *merkle.Hash {
	n := len(c.next.steps)
	c.next.steps, c.next.hashes = append(c.next.steps, s), c.next.hashes[:n+1]
	return &c.next.hashes[n]
}

func (c *climber) endLevel() {
	c.flushPairs()
	c.level, c.next = c.next, c.level
}

func (h history) clone() history { return history{slices.Clone(h.steps), slices.Clone(h.hashes)} }

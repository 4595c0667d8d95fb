package state

import (
	"maps"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/tidewell/quayside/internal/core/merkle"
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
	level, next history
	pages       history // of the tiles so far
	groups      groupHasher
	// inputs are those of the last steps of next, which are not hashed yet.
	inputs          [hasherPairs]Cell
	waiting         int
	sections        []section
	decoded, sorted []change
	starts          [chunkGroups]uint32
}

var climbers = sync.Pool{New: func() any { return new(climber) }}

// PatchRoots is [Store.Patch] that also returns the root after each journal.
func (s *Store) PatchRoots(journals []Journal) ([]merkle.Hash, error) {
	s.Root()
	if err := s.Patch(journals...); err != nil {
		return nil, err
	}
	return s.Survey(journals)()
}

// Survey follows a Root and then the changes that the journals hold, with no other write
// and no other Root between. It returns at once, with a task that works out the root after
// each journal. That counts as a read, and must be run: Root and Clone wait for it.
func (s *Store) Survey(journals []Journal) (task func() ([]merkle.Hash, error)) {
	s.hashing.Lock()
	return func() ([]merkle.Hash, error) {
		defer s.hashing.Unlock()
		return s.survey(journals)
	}
}

// survey starts with the cells as they are after the journals, and the hashes as they were before.
func (s *Store) survey(journals []Journal) ([]merkle.Hash, error) {
	root := s.hashOf(1)
	shares, err := s.split(journals, nil)
	defer freeShares(shares)
	if err == nil {
		err = s.forShares(shares, (*climber).hashChunk)
	}
	if err != nil {
		return nil, err
	}
	row := make(map[node]history, len(shares))
	for _, share := range shares {
		row[nodeAbove(share.chunk.first, chunkLevel)] = share.top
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
	const perTask = 32 // most rows have fewer, and take less time than waking a core
	s.spread((len(parents)+perTask-1)/perTask, func(task int) {
		c := climbers.Get().(*climber)
		defer climbers.Put(c)
		for i := task * perTask; i < min(len(parents), (task+1)*perTask); i++ {
			left, right := row[2*parents[i]], row[2*parents[i]+1]
			children := [2]merkle.Hash{s.hashOf(2 * parents[i]), s.hashOf(2*parents[i] + 1)}
			c.startLevel(len(left.steps) + len(right.steps))
			c.merge(0, left, right, &children)
			c.endLevel()
			results[i] = c.level.clone()
		}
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

// hashChunk brings the chunk's hashes up to date, and finds the history of its top.
func (c *climber) hashChunk(share *share) error {
	ch := share.chunk
	c.pages = history{c.pages.steps[:0], c.pages.hashes[:0]}
	if err := c.forTiles(share, true, func(changes []change) { c.hashPages(ch, changes) }); err != nil {
		return err
	}
	c.level, c.pages = c.pages, c.level
	for width := chunkPages; width > 1; width /= 2 {
		c.climb(func(position int) []merkle.Hash { return ch.nodes[width+position:] })
	}
	ch.settle()
	clear(ch.stale[:])
	ch.nodes[1], ch.changed = c.level.hashes[len(c.level.hashes)-1], false
	share.top = c.level.clone()
	return nil
}

// hashPages adds the histories of the pages that some sorted changes are all of.
func (c *climber) hashPages(ch *chunk, changes []change) {
	c.startLevel(len(changes))
	for rest, fetched := changes, ch.fetchGroups(changes); len(rest) > 0; {
		stop := len(fetched)
		for fetched = ch.fetchGroups(fetched); len(rest) > stop; {
			rest = c.hashGroup(ch, rest)
		}
	}
	c.next.hashes = append(c.next.hashes, c.groups.flush()...)
	c.endLevel()
	for i, s := range c.level.steps {
		if p := s.position() / pageGroups; i == 0 || c.level.steps[i-1].position()/pageGroups != p {
			ch.ownTree(p)
		}
	}
	for width := pageGroups; width > 1; width /= 2 {
		shift := bits.TrailingZeros(uint(width))
		c.climb(func(position int) []merkle.Hash { return ch.trees[position>>shift][width+position&(width-1):] })
	}
	for i, s := range c.level.steps {
		if i+1 == len(c.level.steps) || c.level.steps[i+1].position() != s.position() {
			ch.trees[s.position()][1] = c.level.hashes[i]
			ch.dropTreeIfEmpty(s.position())
		}
	}
	c.pages = history{append(c.pages.steps, c.level.steps...), append(c.pages.hashes, c.level.hashes...)}
}

// fetchGroups starts loading the first few groups that some sorted changes are in, and returns the rest.
func (c *chunk) fetchGroups(changes []change) (rest []change) {
	const few = 4
	var cells [few * groupCells]*Cell
	count := 0
	for ; count < len(cells) && len(changes) > 0; count += groupCells {
		first := changes[0].cell &^ (groupCells - 1)
		for n := range uint16(groupCells) {
			cells[count+int(n)] = c.at(first + n)
		}
		for len(changes) > 0 && changes[0].cell&^(groupCells-1) == first {
			changes = changes[1:]
		}
	}
	prefetch(cells[:count])
	return changes
}

// hashGroup takes the changes of the first group off some sorted ones, and adds the group's history to the level.
func (c *climber) hashGroup(ch *chunk, changes []change) (rest []change) {
	var cells group
	number := changes[0].cell / groupCells
	ch.read(number*groupCells, cells[:])
	end := 0
	for ; end < len(changes) && changes[end].cell/groupCells == number; end++ {
		changes[end].applyTo(&cells[changes[end].cell%groupCells]) // which undoes it
	}
	changed := uint8(allCells)
	for n := range end {
		change := &changes[n]
		change.applyTo(&cells[change.cell%groupCells])
		if changed |= 1 << (change.cell % groupCells); n+1 < end && changes[n+1].journal == change.journal {
			continue
		}
		if c.groups.isFull() {
			c.next.hashes = append(c.next.hashes, c.groups.flush()...)
		}
		c.groups.add(&cells, changed)
		c.next.steps, changed = append(c.next.steps, stepOf(int(number), change.journal)), 0
	}
	return changes[end:]
}

// climb replaces the current level with the one above. stored finds the kept
// hashes of the current level from a position on, which climb brings up to date.
func (c *climber) climb(stored func(position int) []merkle.Hash) {
	steps, hashes := c.level.steps, c.level.hashes
	c.startLevel(len(steps))
	const few = 32 // parents, whose children's cache misses overlap
	var children [few]*[2]merkle.Hash
	var runs [few]struct{ start, middle, end int }
	for at := 0; at < len(steps); {
		count := 0
		for ; count < few && at < len(steps); count++ {
			left, run := steps[at].position()&^1, &runs[count]
			for run.start = at; at < len(steps) && steps[at].position() == left; {
				at++
			}
			for run.middle = at; at < len(steps) && steps[at].position() == left+1; {
				at++
			}
			run.end, children[count] = at, (*[2]merkle.Hash)(stored(left))
		}
		prefetch(children[:count])
		for i, run := range runs[:count] {
			left := history{steps[run.start:run.middle], hashes[run.start:run.middle]}
			right := history{steps[run.middle:run.end], hashes[run.middle:run.end]}
			c.merge(steps[run.start].position()/2, left, right, children[i])
		}
	}
	c.endLevel()
}

// merge adds the history of one parent. children holds its two children's
// hashes from before the first journal, and is left holding their last.
func (c *climber) merge(parent int, left, right history, children *[2]merkle.Hash) {
	l, r := &children[0], &children[1]
	i, j := 0, 0
	for i < len(left.steps) && j < len(right.steps) {
		// Which comes next cannot be predicted, so this is written to need no branch.
		nextLeft, nextRight := left.steps[i].journal(), right.steps[j].journal()
		lefts, rights := [2]*merkle.Hash{l, &left.hashes[i]}, [2]*merkle.Hash{r, &right.hashes[j]}
		takesLeft, takesRight := 1-(uint64(nextRight)-uint64(nextLeft))>>63, 1-(uint64(nextLeft)-uint64(nextRight))>>63
		l, r, i, j = lefts[takesLeft%2], rights[takesRight%2], i+int(takesLeft), j+int(takesRight)
		c.add(stepOf(parent, min(nextLeft, nextRight)), l, r)
	}
	for ; i < len(left.steps); i++ {
		l = &left.hashes[i]
		c.add(stepOf(parent, left.steps[i].journal()), l, r)
	}
	for ; j < len(right.steps); j++ {
		r = &right.hashes[j]
		c.add(stepOf(parent, right.steps[j].journal()), l, r)
	}
	joinHashes((*Cell)(unsafe.Pointer(children)), l, r)
}

// startLevel makes room for n steps.
func (c *climber) startLevel(n int) {
	c.next = history{slices.Grow(c.next.steps[:0], n), slices.Grow(c.next.hashes[:0], n)}
}

// add appends a step to the next level.
func (c *climber) add(s step, left, right *merkle.Hash) {
	c.next.steps = append(c.next.steps, s)
	joinHashes(&c.inputs[uint8(c.waiting)], left, right)
	if c.waiting++; c.waiting == hasherPairs {
		c.hashWaiting()
	}
}

func (c *climber) hashWaiting() {
	done := len(c.next.hashes)
	c.next.hashes = c.next.hashes[:done+c.waiting]
	out := unsafe.Slice((*[32]byte)(unsafe.Pointer(unsafe.SliceData(c.next.hashes[done:]))), c.waiting)
	hashPairs(out, (*[2 * hasherPairs][32]byte)(unsafe.Pointer(&c.inputs))[:2*c.waiting])
	c.waiting = 0
}

func (c *climber) endLevel() {
	c.hashWaiting()
	c.level, c.next = c.next, c.level
}

func (h history) clone() history { return history{slices.Clone(h.steps), slices.Clone(h.hashes)} }

package state

import (
	"fmt"
	"math/bits"

	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/parallel"
)

// Partial is a witness: some cells, and the hashes that tie them to a root.
// It can read, write and prove those cells. Any number of goroutines may read
// or Clone one that has not been written since its last Root.
//
// Hashes are kept as pairs of siblings, each pair after its parent's. Slot
// 2k and slot 2k+1 are pair k, and the root is slot 1.
type Partial struct {
	*outline
	cells      []Cell
	hashes     []merkle.Hash // by slot
	written    []int32       // the cells that are dirty
	dirtyCells []bool
	dirtyPairs []bool // all false, except during Root
}

// outline is the part of a witness that never changes, and that clones share.
type outline struct {
	members cellSet // gives each cell's place in cells
	indexes []Index // of the cells
	leaves  []int32 // each cell's slot
	parents []int32 // the slot above each pair
}

// Witness returns the part of the state that holds the given cells.
func (s *Store) Witness(indexes []Index) *Partial { return PlanWitness(indexes)(s) }

// PlanWitness does the part of [Store.Witness] that needs no store. What it returns may be called once.
func PlanWitness(indexes []Index) (fill func(*Store) *Partial) {
	members := newCellSet()
	for _, i := range indexes {
		members.add(i)
	}
	d := newDraft(members)
	return func(s *Store) *Partial { return d.fill(s.Root(), s) }
}

func (s *Store) cellsAt(to []Cell, indexes []Index) {
	for n, i := range indexes {
		to[n] = *s.cell(i)
	}
}

func (s *Store) pairsAt(to []merkle.Hash, lefts []node) {
	var inner []int // the places of the pairs that lie within a group, for which the store keeps no hashes
	for k, left := range lefts {
		if left.level() < groupLevel {
			inner = append(inner, k)
		} else {
			to[2*k], to[2*k+1] = s.hashOf(left), s.hashOf(left+1)
		}
	}
	h := hashers.Get().(*hasher)
	defer hashers.Put(h)
	for len(inner) > 0 {
		inner = s.innerPairsAt(h, to, lefts, inner)
	}
}

// innerPairsAt fills in the first of some pairs, from as many groups as the hasher holds, and returns the rest.
func (s *Store) innerPairsAt(h *hasher, to []merkle.Hash, lefts []node, places []int) (rest []int) {
	var groupOf [hasherPairs]uint8 // for each place, its group's among those read. A group has 7 pairs at most
	firsts, taken := make([]Index, 0, hasherPairs/groupCells), 0
	for ; taken < len(places); taken++ {
		left := lefts[places[taken]]
		first := Index(left<<left.level()%Cells) &^ (groupCells - 1)
		if len(firsts) == 0 || first != firsts[len(firsts)-1] {
			if len(firsts) == cap(firsts) {
				break
			}
			firsts = append(firsts, first)
			s.chunkAt(first).fetchGroup(uint16(first))
		}
		groupOf[taken] = uint8(len(firsts) - 1)
	}
	for i, first := range firsts {
		cells := h.groupAt(i)
		if c := s.chunkAt(first); c != nil {
			c.read(uint16(first), cells[:])
		} else {
			*cells = group{}
		}
	}
	from, hashes := h.in[:], h.out[:]
	for level := range groupLevel {
		width := groupCells >> level
		hashPairs(hashes[:width*len(firsts)], from[:2*width*len(firsts)])
		for i, k := range places[:taken] {
			if left := lefts[k]; left.level() == level {
				at := int(groupOf[i])*width + int(left)%width
				to[2*k], to[2*k+1] = hashes[at], hashes[at+1]
			}
		}
		from, hashes = hashes, from
	}
	return places[taken:]
}

// draft is a witness that still lacks its cells and hashes.
type draft struct {
	*Partial
	lefts []node // the first node of each pair
}

func newDraft(members cellSet) draft {
	indexes, pairs := members.list(), 1
	for n := range indexes {
		pairs += unshared(indexes, n)
	}
	leaves, parents, lefts := make([]int32, len(indexes)), make([]int32, 1, pairs), make([]node, 1, pairs)
	path := [Depth + 1]int32{Depth: 1} // the slots above the latest cell, by level
	for n, i := range indexes {
		level := unshared(indexes, n)
		path[level] |= 1 // where it parts from the cell before, it goes right
		for ; level > 0; level-- {
			below := nodeAbove(i, level-1)
			path[level-1] = int32(2*len(parents)) | int32(below&1)
			parents, lefts = append(parents, path[level]), append(lefts, below&^1)
		}
		leaves[n] = path[0]
	}
	return draft{lefts: lefts, Partial: &Partial{
		outline: &outline{members, indexes, leaves, parents},
		cells:   make([]Cell, len(indexes)), dirtyCells: make([]bool, len(indexes)),
		hashes: make([]merkle.Hash, 2*pairs), dirtyPairs: make([]bool, pairs),
	}}
}

func (d draft) fill(root merkle.Hash, from *Store) *Partial {
	const perTask = 1024 // nearly every one is a cache miss
	d.hashes[1] = root
	parallel.For((max(len(d.lefts), len(d.cells))+perTask-1)/perTask, func(task int) {
		if start, end := task*perTask, min(len(d.cells), (task+1)*perTask); start < end {
			from.cellsAt(d.cells[start:end], d.indexes[start:end])
		}
		if start, end := max(1, task*perTask), min(len(d.lefts), (task+1)*perTask); start < end {
			from.pairsAt(d.hashes[2*start:2*end], d.lefts[start:end])
		}
	})
	return d.Partial
}

// unshared returns how many pairs the nth of some rising indexes adds to those before it.
func unshared(indexes []Index, n int) int {
	if n == 0 {
		return Depth
	}
	return bits.Len64(uint64(indexes[n-1]^indexes[n])) - 1
}

// Clone returns an independent copy.
func (p *Partial) Clone() *Partial {
	twin := new(Partial)
	twin.CopyFrom(p)
	return twin
}

// CopyFrom makes p an independent copy of another, in the memory that it has.
func (p *Partial) CopyFrom(from *Partial) {
	*p = Partial{
		from.outline, append(p.cells[:0], from.cells...), append(p.hashes[:0], from.hashes...),
		append(p.written[:0], from.written...), append(p.dirtyCells[:0], from.dirtyCells...), append(p.dirtyPairs[:0], from.dirtyPairs...),
	}
}

// Len returns the number of cells in the witness.
func (p *Partial) Len() int { return len(p.cells) }

// Bytes returns about how much memory the witness takes.
func (p *Partial) Bytes() int {
	const perCell, perPair, perSpan = CellBytes + 13, 2*32 + 5, 24
	return perCell*len(p.cells) + perPair*len(p.parents) + perSpan*len(p.members.spans)
}

// Has reports whether the witness holds the cell at i.
func (p *Partial) Has(i Index) bool { return p.Get(i) != nil }

// Get returns the cell at i, which the caller must not change, or nil if the
// witness does not hold it.
func (p *Partial) Get(i Index) *Cell {
	if n, ok := p.members.find(i); ok {
		return &p.cells[n]
	}
	return nil
}

// Set copies value into the cell at i, which the witness must hold.
func (p *Partial) Set(i Index, value *Cell) {
	n := p.require(i)
	if p.cells[n] = *value; !p.dirtyCells[n] {
		p.dirtyCells[n], p.written = true, append(p.written, n)
	}
}

// Prove returns the [Depth] siblings of the cell at i, lowest first. The
// witness must hold that cell.
func (p *Partial) Prove(i Index) []merkle.Hash {
	p.Root()
	siblings := make([]merkle.Hash, 0, Depth)
	for slot := p.leaves[p.require(i)]; slot > 1; slot = p.parents[slot/2] {
		siblings = append(siblings, p.hashes[slot^1])
	}
	return siblings
}

// Root returns the root of the whole state, with the witness's changes. It
// hashes a level at a time, so that the hasher has independent pairs.
func (p *Partial) Root() merkle.Hash {
	if len(p.written) == 0 {
		return p.hashes[1]
	}
	h := hashers.Get().(*hasher)
	defer hashers.Put(h)
	slots := p.written // those of one level that have changed
	for i, n := range p.written {
		slots[i], p.dirtyCells[n] = p.leaves[n], false
		h.pair(&p.hashes[slots[i]], (*merkle.Hash)(p.cells[n][:32]), (*merkle.Hash)(p.cells[n][32:]))
	}
	h.flushPairs()
	for range Depth {
		pairs := slots[:0]
		for _, slot := range slots {
			if k := slot / 2; !p.dirtyPairs[k] {
				p.dirtyPairs[k], pairs = true, append(pairs, k)
			}
		}
		slots = pairs
		for i, k := range pairs {
			slots[i], p.dirtyPairs[k] = p.parents[k], false
			h.pair(&p.hashes[slots[i]], &p.hashes[2*k], &p.hashes[2*k+1])
		}
		h.flushPairs()
	}
	p.written = p.written[:0]
	return p.hashes[1]
}

func (p *Partial) require(i Index) int32 {
	n, ok := p.members.find(i)
	if !ok {
		panic(fmt.Sprintf("state: cell %#x is not in the witness", uint64(i)))
	}
	return n
}

package state

import (
	"fmt"

	"github.com/tidewell/quayside/internal/core/merkle"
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
	leaves  []int32 // each cell's slot
	parents []int32 // the slot above each pair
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
	const perCell, perPair, perSpan = CellBytes + 5, 2*32 + 5, 24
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

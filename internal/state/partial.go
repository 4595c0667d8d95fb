package state

import (
	"fmt"
	"maps"

	"github.com/tidewell/quayside/internal/merkle"
)

// Partial is a witness: some cells, and the hashes that tie them to a root.
// It can read, write and prove those cells. It is for one goroutine at a time,
// except that any number may Clone one that is not being written.
type Partial struct {
	cells map[Index]*Cell
	// base is never changed, so that clones share it; changes lie over it.
	base, changes map[node]merkle.Hash
	dirty         map[node]struct{} // leaves written since the last Root
}

// Witness returns the part of the state that holds the given cells.
func (s *Store) Witness(indexes []Index) *Partial {
	p := newPartial(map[node]merkle.Hash{1: s.Root()})
	for _, i := range indexes {
		if p.Has(i) {
			continue
		}
		p.cells[i] = duplicate(s.cell(i))
		for n := nodeAbove(i, 0); n > 1; n /= 2 {
			if _, known := p.base[n]; known {
				break
			}
			p.base[n], p.base[n^1] = s.hashOf(n), s.hashOf(n^1)
		}
	}
	return p
}

func newPartial(base map[node]merkle.Hash) *Partial {
	return &Partial{cells: map[Index]*Cell{}, base: base, changes: map[node]merkle.Hash{}, dirty: map[node]struct{}{}}
}

// Clone returns an independent copy.
func (p *Partial) Clone() *Partial {
	return &Partial{cells: maps.Clone(p.cells), base: p.base, changes: maps.Clone(p.changes), dirty: maps.Clone(p.dirty)}
}

// Len returns the number of cells in the witness.
func (p *Partial) Len() int { return len(p.cells) }

// Has reports whether the witness holds the cell at i.
func (p *Partial) Has(i Index) bool { return p.cells[i] != nil }

// Get returns the cell at i, which the caller must not change, or nil if the
// witness does not hold it.
func (p *Partial) Get(i Index) *Cell { return p.cells[i] }

// Set copies value into the cell at i, which the witness must hold.
func (p *Partial) Set(i Index, value *Cell) {
	p.require(i)
	p.cells[i] = duplicate(value)
	p.dirty[nodeAbove(i, 0)] = struct{}{}
}

// Prove returns the [Depth] siblings of the cell at i, lowest first. The
// witness must hold that cell.
func (p *Partial) Prove(i Index) []merkle.Hash {
	p.require(i)
	p.Root()
	return proveRange(i, 1, p.hashOf)
}

// Root returns the root of the whole state, with the witness's changes.
func (p *Partial) Root() merkle.Hash {
	for n := range p.dirty {
		p.changes[n] = p.cells[Index(n-Cells)].Leaf()
	}
	for row := p.dirty; len(row) > 0; {
		parents := make(map[node]struct{}, len(row))
		for n := range row {
			if _, done := parents[n/2]; !done && n > 1 {
				parents[n/2] = struct{}{}
				p.changes[n/2] = merkle.Pair(p.hashOf(n&^1), p.hashOf(n|1))
			}
		}
		row = parents
	}
	clear(p.dirty)
	return p.hashOf(1)
}

func (p *Partial) hashOf(n node) merkle.Hash {
	if hash, ok := p.changes[n]; ok {
		return hash
	}
	return p.base[n]
}

func (p *Partial) require(i Index) {
	if !p.Has(i) {
		panic(fmt.Sprintf("state: cell %#x is not in the witness", uint64(i)))
	}
}

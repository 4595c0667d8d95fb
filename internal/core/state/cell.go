// Package state is the rollup's memory: a sparse array of 2^40 cells of 64
// bytes under one SHA-256 Merkle root.
//
// A leaf is the hash of a cell, a node is [merkle.Pair] of its children, and
// every proof has the full depth. A cell that was never written is all zero,
// so the hash of an untouched subtree is a constant and costs no memory.
//
//	level 40   the root            \
//	level 36   16 regions           > a map of the few nodes in use
//	level 16   chunks              /  one task when hashing in parallel
//	level  8   pages                  the unit of allocation and of copy-on-write
//	level  3   groups of eight cells  the lowest level whose hashes are kept
//	level  0   cells
//
// A [Store] holds a whole state, and a [Partial] just enough of one to run a
// frame. The rules edit a store in place through a [Writer], which can cut what it has
// changed into a [Wave], and that into a [Journal] of old XOR new. Applying a journal
// twice cancels out, so it moves any copy of the state forward or backward, and gives
// the root after each wave without running it again. An [Image] is a store's cells and
// hashes at one moment, from which any other store can start.
package state

import (
	"crypto/sha256"

	"github.com/tidewell/quayside/internal/core/merkle"
)

const (
	// Depth is the height of the tree, and the length of a cell's proof.
	Depth = 40
	// Cells is the number of cells. A valid [Index] is below it.
	Cells = 1 << Depth
	// CellBytes is the size of a cell.
	CellBytes = 64
	// RegionBits is the number of index bits below the region.
	RegionBits = 36
	// Regions is the number of regions. Each is meant to fill from offset 0.
	Regions = 1 << (Depth - RegionBits)
	// OutboxRegion holds withdrawal n at offset n.
	OutboxRegion = Regions - 1
	// Outbox is the index of withdrawal 0.
	Outbox Index = OutboxRegion << RegionBits
)

// Cell is the unit of state.
type Cell [CellBytes]byte

// Index names a cell: a region in the top 4 of its 40 bits, then an offset.
type Index uint64

// At returns the index of the cell at offset in region.
func At(region, offset uint64) Index { return Index(region<<RegionBits | offset) }

// Leaf returns the cell's hash.
func (c *Cell) Leaf() merkle.Hash { return sha256.Sum256(c[:]) }

// node names a subtree in heap order: the root is 1, and the children of n
// are 2n and 2n+1.
type node uint64

func nodeAbove(i Index, level int) node { return node(Cells|i) >> level }

// empty holds the hash of an all-zero subtree of each height.
var empty = func() (hashes [Depth + 1]merkle.Hash) {
	hashes[0] = new(Cell).Leaf()
	for level := range Depth {
		hashes[level+1] = merkle.Pair(hashes[level], hashes[level])
	}
	return hashes
}()

// EmptyRoot returns the root of the state whose cells are all zero.
func EmptyRoot() merkle.Hash { return empty[Depth] }

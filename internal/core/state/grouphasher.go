package state

import (
	"bytes"
	"math/bits"
	"unsafe"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// groupHasher hashes groups of cells through their versions. A store keeps no hashes
// within a group, so the first version takes 15, less those of empty cells, but one that changes a cell then takes 4.
type groupHasher struct {
	cells [hasherPairs]Cell
	// pairs lists, for each level above the cells, the places of each node's children in the level below.
	pairs  [groupLevel][hasherPairs][2]uint8
	counts [groupLevel + 1]int
	latest [groupLevel + 1][groupCells]uint8 // the places of the present group's nodes
	hashes [hasherPairs]merkle.Hash
}

const (
	allCells = 1<<groupCells - 1
	// emptyPlace has the hash of a node with only empty cells, at every level.
	emptyPlace = hasherPairs - 1
)

var allEmpty = func() (places [groupLevel + 1][groupCells]uint8) {
	for level := range places {
		places[level] = [groupCells]uint8(bytes.Repeat([]byte{emptyPlace}, groupCells))
	}
	return places
}()

// filled marks the cells that are not empty.
func (g *group) filled() (marks uint8) {
	for i := range g {
		w := (*[cellWords]uint64)(unsafe.Pointer(&g[i]))
		all := w[0] | w[1] | w[2] | w[3] | w[4] | w[5] | w[6] | w[7]
		marks |= uint8((all|-all)>>63) << i
	}
	return marks
}

// parentMasks has a bit for each pair of bits in which its index has any.
var parentMasks = func() (table [256]uint8) {
	for mask := range table {
		for bit := range groupCells {
			table[mask] |= uint8(mask >> bit & 1 << (bit / 2))
		}
	}
	return table
}()

func (g *groupHasher) isFull() bool { return g.counts[0] > emptyPlace-groupCells }

// add queues a version that differs from the last in the marked cells.
func (g *groupHasher) add(cells *group, changed uint8) {
	if g.counts[0] == 0 || changed == allCells {
		changed, g.latest = max(cells.filled(), 1), allEmpty
	}
	n := g.counts[0]
	for rest := changed; rest != 0; rest, n = rest&(rest-1), n+1 {
		i := bits.TrailingZeros8(rest) % groupCells
		g.cells[uint8(n)].CopyFrom(&cells[i])
		g.latest[0][i] = uint8(n)
	}
	g.counts[0] = n
	for level := range groupLevel {
		changed, n = parentMasks[changed], g.counts[level+1]
		for rest := changed; rest != 0; rest, n = rest&(rest-1), n+1 {
			i := bits.TrailingZeros8(rest) % (groupCells / 2)
			g.pairs[level][uint8(n)], g.latest[level+1][i] = [2]uint8(g.latest[level][2*i:]), uint8(n)
		}
		g.counts[level+1] = n
	}
}

// flush returns the hash of each version that was queued, which is good until the next.
func (g *groupHasher) flush() []merkle.Hash {
	in := (*[2 * hasherPairs][32]byte)(unsafe.Pointer(&g.cells))
	out := (*[hasherPairs][32]byte)(unsafe.Pointer(&g.hashes))
	hashPairs(out[:g.counts[0]], in[:2*g.counts[0]])
	for level := range groupLevel {
		count := g.counts[level+1]
		g.hashes[emptyPlace] = empty[level]
		for n, children := range g.pairs[level][:count] {
			joinHashes(&g.cells[n], &g.hashes[children[0]], &g.hashes[children[1]])
		}
		hashPairs(out[:count], in[:2*count])
	}
	versions := g.counts[groupLevel]
	clear(g.counts[:])
	return g.hashes[:versions]
}

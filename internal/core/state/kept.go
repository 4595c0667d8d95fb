package state

import (
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"
)

// keptCells is how many of a chunk's old cells are allocated at once.
const keptCells = 64

// keptBlock lists cells of one chunk as they were before a write. Of two entries
// for one cell, the first is the anchor's. It holds no pointers, since a hostile
// block writes a million cells, and the collector would follow each.
type keptBlock struct {
	old   [keptCells]Cell
	cell  [keptCells]uint16
	older [keptCells]uint32 // 1 + the place of the group's previous entry
}

// spareBlocks is never shrunk. Its blocks come many at a time, for huge pages to back,
// since a large state has a thousand in use and the writer would miss the TLB on each.
var spareBlocks struct {
	sync.Mutex
	list []*keptBlock
}

func newKeptBlock() *keptBlock {
	spareBlocks.Lock()
	defer spareBlocks.Unlock()
	if len(spareBlocks.list) == 0 {
		blocks := make([]keptBlock, slabBytes/unsafe.Sizeof(keptBlock{}))
		useHugePages(unsafe.Pointer(&blocks[0]), slabBytes)
		for i := range blocks {
			spareBlocks.list = append(spareBlocks.list, &blocks[i])
		}
	}
	last := len(spareBlocks.list) - 1
	b := spareBlocks.list[last]
	spareBlocks.list = spareBlocks.list[:last]
	return b
}

func freeKeptBlocks(blocks []*keptBlock) {
	spareBlocks.Lock()
	defer spareBlocks.Unlock()
	spareBlocks.list = append(spareBlocks.list, blocks...)
}

// keeping is the cells that a trunk's chunk has written since the anchor.
type keeping struct {
	blocks []*keptBlock
	// The last block, as slices, since Go would test a pointer by loading from it.
	old   []Cell
	cell  []uint16
	count int
	// Readers link the entries by group, so that the writer only appends.
	linked int
	newest *[chunkGroups]uint32 // 1 + the place of an entry
}

func (k *keeping) add(cell uint16, old *Cell) {
	n := k.count % keptCells
	if n == 0 {
		b := newKeptBlock()
		k.blocks, k.old, k.cell = append(k.blocks, b), b.old[:], b.cell[:]
	}
	k.old[n], k.cell[n] = *old, cell
	k.count++
}

// restore puts the anchor's value in each of some cells of one page that has been written, and marks it.
func (k *keeping) restore(first uint16, cells []Cell) (restored [pageCells / 64]uint64) {
	k.link()
	for g := int(first) / groupCells; k.linked > 0 && g*groupCells < int(first)+len(cells); g++ {
		for place := k.newest[g]; place != 0; {
			b, n := k.blocks[(place-1)/keptCells], (place-1)%keptCells
			if at := b.cell[n] - first; int(at) < len(cells) {
				cells[at] = b.old[n]
				restored[at/64] |= 1 << (at % 64)
			}
			place = b.older[n]
		}
	}
	return restored
}

func (k *keeping) link() {
	if k.newest == nil && k.count > 0 {
		k.newest = new([chunkGroups]uint32)
	}
	for ; k.linked < k.count; k.linked++ {
		b, n := k.blocks[k.linked/keptCells], k.linked%keptCells
		newest := &k.newest[b.cell[n]/groupCells]
		b.older[n], *newest = *newest, uint32(k.linked+1)
	}
}

// moveTo empties the list, and adds to some moves what has happened to each cell since it was kept.
func (k *keeping) moveTo(to *moves, trunk *chunk) {
	var seen [chunkCells / 64]uint64
	changes := make([]change, 0, (keptCells+1)*cellWords)
	for i, b := range k.blocks {
		cells := b.cell[:min(keptCells, k.count-i*keptCells)]
		var now [keptCells]Cell
		for n, cell := range cells { // in a loop of their own, these cache misses overlap
			now[n] = *trunk.at(cell)
		}
		changes = changes[:0]
		for n, cell := range cells {
			if seen[cell/64]>>(cell%64)&1 == 0 {
				changes = appendChanges(changes, cell, &b.old[n], &now[n])
			}
			if seen[cell/64] |= 1 << (cell % 64); k.linked > 0 {
				k.newest[cell/groupCells] = 0
			}
		}
		to.add(changes)
	}
	freeKeptBlocks(k.blocks)
	*k = keeping{newest: k.newest}
}

// appendChanges appends what turns one value of a cell into another.
func appendChanges(changes []change, cell uint16, old, value *Cell) []change {
	n := len(changes)
	changes = slices.Grow(changes, cellWords)[:n+cellWords]
	for w := range cellWords {
		// Without a branch: a word that did not change is overwritten by the next.
		xor := binary.LittleEndian.Uint64(old[8*w:]) ^ binary.LittleEndian.Uint64(value[8*w:])
		changes[n] = change{xor: xor, cell: cell, word: uint8(w)}
		n += int((xor | -xor) >> 63)
	}
	return changes[:n]
}

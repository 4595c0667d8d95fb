package state

import (
	"slices"
	"sync"
)

const blockChanges = 256

// moves is changes to one chunk of an anchor, in any order, that its branches have yet to be told of.
type moves struct {
	blocks []*[blockChanges]change
	count  int
}

var (
	moveBlocks    = sync.Pool{New: func() any { return newWritten[[blockChanges]change]() }}
	changeBuffers = sync.Pool{New: func() any { return new([]change) }}
)

func (m *moves) add(changes []change) {
	for len(changes) > 0 {
		if m.count%blockChanges == 0 {
			m.blocks = append(m.blocks, moveBlocks.Get().(*[blockChanges]change))
		}
		n := copy(m.blocks[len(m.blocks)-1][m.count%blockChanges:], changes)
		m.count, changes = m.count+n, changes[n:]
	}
}

func (m *moves) block(i int) []change { return m.blocks[i][:min(blockChanges, m.count-i*blockChanges)] }

// applyTo XORs the moves into some deltas, a page at a time.
func (m *moves) applyTo(to []*deltas) {
	var starts [chunkPages + 1]int
	for i := range m.blocks {
		for _, c := range m.block(i) {
			starts[c.cell/pageCells+1]++
		}
	}
	for p := range chunkPages {
		starts[p+1] += starts[p]
	}
	buffer := changeBuffers.Get().(*[]change)
	defer changeBuffers.Put(buffer)
	sorted := slices.Grow((*buffer)[:0], m.count)[:m.count]
	*buffer = sorted
	for i := range m.blocks {
		for _, c := range m.block(i) {
			sorted[starts[c.cell/pageCells]] = c
			starts[c.cell/pageCells]++
		}
	}
	for _, d := range to {
		d.apply(sorted)
	}
}

func (m *moves) clear() {
	for _, b := range m.blocks {
		moveBlocks.Put(b)
	}
	clear(m.blocks)
	m.blocks, m.count = m.blocks[:0], 0
}

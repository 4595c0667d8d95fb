package state

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// rowCells is how many cells' words one mask covers.
const (
	rowCells = 64 / cellWords
	pageRows = pageCells / rowCells
)

// deltas holds the words in which a branch's chunk differs from the anchor. A page that does not differ has nil.
type deltas [chunkPages]*delta

// delta is one page's words, packed in order.
type delta struct {
	words  []uint64
	zeros  int              // words that have cancelled out, and wait to be dropped
	before [pageRows]uint16 // how many words the earlier rows have
	masks  [pageRows]uint64 // which words are there
}

func (ds *deltas) apply(changes []change) {
	for i := range changes {
		c := &changes[i]
		d := &ds[c.cell/pageCells]
		if *d == nil {
			*d = new(delta)
		}
		if (*d).xor(c); (*d).zeros == len((*d).words) {
			*d = nil
		}
	}
}

func (d *delta) xor(c *change) {
	row, bit := c.cell/rowCells%pageRows, uint64(1)<<(c.cell%rowCells*cellWords+uint16(c.word%cellWords))
	at := int(d.before[row]) + bits.OnesCount64(d.masks[row]&(bit-1))
	if d.masks[row]&bit == 0 {
		d.insert(int(row), at)
		d.masks[row] |= bit
	}
	if d.words[at] == 0 {
		d.zeros--
	}
	if d.words[at] ^= c.xor; d.words[at] == 0 {
		// Dropping each at once would move a busy page's words at every change.
		if d.zeros++; d.zeros > minDroppedWords+len(d.words)/2 {
			d.dropZeros()
		}
	}
}

const (
	// minDroppedWords are not worth a pass over the page.
	minDroppedWords = 8
	// spareWords, and a quarter more, are added when a page's words outgrow their memory.
	spareWords = 8
)

// insert makes a zero word at a place in a row.
func (d *delta) insert(row, at int) {
	if n := len(d.words); n == cap(d.words) {
		d.words = append(make([]uint64, 0, min(n+n/4+spareWords, pageCells*cellWords)), d.words...)
	}
	d.words = d.words[:len(d.words)+1]
	copy(d.words[at+1:], d.words[at:])
	d.words[at] = 0
	d.zeros++
	for r := row + 1; r < pageRows; r++ {
		d.before[r]++
	}
}

func (d *delta) dropZeros() {
	old := d.words
	d.words, d.zeros = make([]uint64, 0, len(old)-d.zeros), 0
	for row, mask := range &d.masks {
		d.before[row] = uint16(len(d.words))
		for ; mask != 0; mask, old = mask&(mask-1), old[1:] {
			if old[0] != 0 {
				d.words = append(d.words, old[0])
			} else {
				d.masks[row] &^= mask & -mask
			}
		}
	}
}

// xorInto applies the delta to some cells of one page, from first on.
func (ds *deltas) xorInto(first uint16, cells []Cell) {
	d := ds[first/pageCells]
	if d == nil {
		return
	}
	start := int(first % pageCells)
	for row := start / rowCells; row*rowCells < start+len(cells); row++ {
		at := d.before[row]
		for mask := d.masks[row]; mask != 0; mask, at = mask&(mask-1), at+1 {
			bit := bits.TrailingZeros64(mask)
			if n := row*rowCells + bit/cellWords - start; uint(n) < uint(len(cells)) {
				word := cells[n][bit%cellWords*8:]
				binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)^d.words[at])
			}
		}
	}
}

func (ds *deltas) clone() (twin deltas) {
	for p, d := range ds {
		if d != nil {
			twin[p] = duplicate(d)
			twin[p].words = slices.Clone(d.words)
		}
	}
	return twin
}

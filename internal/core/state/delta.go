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

// manyChanges to a page cost less by unpacking it than one at a time.
const manyChanges = 96

func (ds *deltas) apply(changes []change) {
	for len(changes) > 0 {
		p, n := changes[0].cell/pageCells, 1
		for n < len(changes) && changes[n].cell/pageCells == p {
			n++
		}
		if ds[p] == nil {
			ds[p] = new(delta)
		}
		d := ds[p]
		if n >= manyChanges {
			d.repack(changes[:n])
		} else {
			for i := range n {
				d.xor(&changes[i])
			}
		}
		if changes = changes[n:]; d.zeros == len(d.words) {
			ds[p] = nil
		}
	}
}

// repack applies changes, and drops the words that are zero.
func (d *delta) repack(changes []change) {
	var words [pageCells * cellWords]uint64
	at := 0
	for row, mask := range &d.masks {
		for ; mask != 0; mask, at = mask&(mask-1), at+1 {
			words[64*row+bits.TrailingZeros64(mask)] = d.words[at]
		}
	}
	for i := range changes {
		word := changes[i].cell%pageCells*cellWords + uint16(changes[i].word%cellWords)
		words[word] ^= changes[i].xor
		d.masks[word/64] |= 1 << (word % 64)
	}
	at = 0
	for row, mask := range &d.masks {
		d.before[row] = uint16(at)
		var used uint64
		for ; mask != 0; mask &= mask - 1 {
			bit := bits.TrailingZeros64(mask)
			word := words[64*row+bit]
			isUsed := (word | -word) >> 63
			words[at], at, used = word, at+int(isUsed), used|isUsed<<bit
		}
		d.masks[row] = used
	}
	if cap(d.words) < at || cap(d.words) > 2*at+spareWords {
		d.words = make([]uint64, at, at+at/8)
	}
	d.words, d.zeros = append(d.words[:0], words[:at]...), 0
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
			d.repack(nil)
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

package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
)

// A snapshot lists the pages that hold anything, in order, and then endOfPages:
//
//	first index (u64) | for each of 256 cells, a mask of its nonzero words | those words
const (
	endOfPages      = Cells
	pageHeaderBytes = 8 + pageCells
)

// ErrSnapshot means that some bytes are not a snapshot.
var ErrSnapshot = errors.New("malformed state snapshot")

// WriteSnapshot writes every cell to w, which should be buffered. Equal states
// give equal bytes. The caller adds a version and a checksum.
func (s *Store) WriteSnapshot(w io.Writer) error {
	buffer := make([]byte, pageHeaderBytes+pageCells*CellBytes)
	for _, c := range slices.SortedFunc(slices.Values(s.chunks), byIndex) {
		for p, cells := range &c.pages {
			if cells == &zeroPage {
				continue
			}
			if size := cells.pack(buffer); size > pageHeaderBytes {
				binary.LittleEndian.PutUint64(buffer, uint64(c.first)+uint64(p)<<pageLevel)
				if _, err := w.Write(buffer[:size]); err != nil {
					return err
				}
			}
		}
	}
	return binary.Write(w, binary.LittleEndian, uint64(endOfPages))
}

func byIndex(a, b *chunk) int { return cmp.Compare(a.first, b.first) }

func (p *page) pack(out []byte) (size int) {
	size = pageHeaderBytes
	for i := range p {
		var mask uint64
		for w := range cellWords {
			x := binary.LittleEndian.Uint64(p[i][8*w:])
			binary.LittleEndian.PutUint64(out[size:], x)
			used := (x | -x) >> 63
			mask |= used << w
			size += 8 * int(used)
		}
		out[8+i] = byte(mask)
	}
	return size
}

// ReadSnapshot reads what [Store.WriteSnapshot] wrote, and no further. The
// result deserves no trust until its Root has been compared with a known one.
func ReadSnapshot(r io.Reader) (*Store, error) {
	s := New()
	buffer := make([]byte, pageHeaderBytes+pageCells*CellBytes)
	for next, pages := Index(0), 0; ; pages++ {
		if _, err := io.ReadFull(r, buffer[:8]); err != nil {
			return nil, fmt.Errorf("%w: after %d pages: %w", ErrSnapshot, pages, err)
		}
		first := Index(binary.LittleEndian.Uint64(buffer))
		if first == endOfPages {
			return s, nil
		}
		if first < next || first > Cells || first%pageCells != 0 {
			return nil, fmt.Errorf("%w: page %d starts at cell %#x", ErrSnapshot, pages, uint64(first))
		}
		if err := s.readPage(r, first, buffer[8:]); err != nil {
			return nil, fmt.Errorf("%w: page %d: %w", ErrSnapshot, pages, err)
		}
		next = first + pageCells
	}
}

func (s *Store) readPage(r io.Reader, first Index, buffer []byte) error {
	masks, size := buffer[:pageCells], 0
	if _, err := io.ReadFull(r, masks); err != nil {
		return err
	}
	for _, mask := range masks {
		size += 8 * bits.OnesCount8(mask)
	}
	if size == 0 {
		return errors.New("it is empty")
	}
	words := buffer[pageCells:][:size]
	if _, err := io.ReadFull(r, words); err != nil {
		return err
	}
	c := s.chunkAt(first)
	if c == nil {
		c = s.addChunk(first)
	}
	for i, mask := range masks {
		if mask == 0 {
			continue
		}
		cell := c.edit(first + Index(i))
		for ; mask != 0; mask &= mask - 1 {
			binary.LittleEndian.PutUint64(cell[8*bits.TrailingZeros8(mask):], binary.LittleEndian.Uint64(words))
			words = words[8:]
		}
	}
	return nil
}

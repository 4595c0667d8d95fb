package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// A snapshot lists the pages that hold anything, in order, and then endOfPages:
//
//	first index (u64) | for each of 256 cells, a mask of its nonzero words | those words
const (
	endOfPages      = Cells
	pageHeaderBytes = 8 + pageCells
	maxPageBytes    = pageHeaderBytes + pageCells*CellBytes
)

// ErrSnapshot means that some bytes are not a snapshot.
var ErrSnapshot = errors.New("malformed state snapshot")

// WriteSnapshot writes every cell to w. Equal states give equal bytes. The
// caller adds a version and a checksum. To go on writing to a store
// meanwhile, take the snapshot from an [Image].
func (s *Store) WriteSnapshot(w io.Writer) error {
	var buffer []byte
	for _, c := range s.sortedChunks() {
		buffer = c.appendPages(buffer[:0])
		if _, err := w.Write(buffer); err != nil {
			return err
		}
	}
	_, err := w.Write(binary.LittleEndian.AppendUint64(nil, endOfPages))
	return err
}

func (s *Store) sortedChunks() []*chunk {
	return slices.SortedFunc(slices.Values(s.chunks), func(a, b *chunk) int { return cmp.Compare(a.first, b.first) })
}

func (c *chunk) appendPages(dst []byte) []byte {
	for p, cells := range &c.pages {
		if cells == &zeroPage || *cells == zeroPage {
			continue
		}
		dst = slices.Grow(dst, maxPageBytes)
		out := dst[len(dst):cap(dst)]
		binary.LittleEndian.PutUint64(out, uint64(c.first)+uint64(p)<<pageLevel)
		dst = dst[:len(dst)+cells.pack(out)]
	}
	return dst
}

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

// Extent is the run of cells from First up to, and not including, End.
type Extent struct {
	First, End Index
	pages      uint64 // the most that hold anything, or 0 if all may
}

// Sparse returns the extent, of which only so many cells are in use, in so many unbroken runs.
func (e Extent) Sparse(cells, runs uint64) Extent {
	e.pages = cells/pageCells + 2*runs
	return e
}

// takePage counts a page that meets the extent, which closes once it has had all.
func (e *Extent) takePage() {
	if e.pages--; e.pages == 0 {
		e.End = e.First
	}
}

// ReadSnapshot reads what [Store.WriteSnapshot] wrote, and no further. The
// result deserves no trust until its Root has been compared with a known one.
func ReadSnapshot(r io.Reader) (*Store, error) { return ReadSnapshotWithin(r, Cells, nil) }

// ReadSnapshotWithin is [ReadSnapshot] for a stranger's bytes, of which a few
// hundred can take a whole page of memory. Once it has read the cells below head, it
// asks size where the others may be, and stops at a page that meets no such extent.
func ReadSnapshotWithin(r io.Reader, head Index, size func(head *Store) ([]Extent, error)) (*Store, error) {
	s := New()
	err := walkSnapshot(r, head, func() ([]Extent, error) { return size(s) }, s.setPage)
	if err != nil {
		return nil, err
	}
	return s, nil
}

// HashSnapshotWithin returns the root of what [ReadSnapshotWithin] would read. It holds only a hash for each page.
func HashSnapshotWithin(r io.Reader, head Index, size func(head *Store) ([]Extent, error)) (merkle.Hash, error) {
	s, row, cells := New(), map[node]merkle.Hash{}, new(page)
	err := walkSnapshot(r, head, func() ([]Extent, error) { return size(s) }, func(first Index, packed []byte) {
		if first < head {
			s.setPage(first, packed)
		}
		cells.unpack(packed[:len(packed)+CellBytes])
		row[nodeAbove(first, pageLevel)] = hashCells(cells[:])
	})
	for level := pageLevel; level < Depth; level++ {
		above := map[node]merkle.Hash{}
		for n := range row {
			above[n/2] = merkle.Pair(cmp.Or(row[n&^1], empty[level]), cmp.Or(row[n|1], empty[level]))
		}
		row = above
	}
	return cmp.Or(row[1], EmptyRoot()), err
}

// walkSnapshot lends each page to take, with its header.
func walkSnapshot(r io.Reader, head Index, size func() ([]Extent, error), take func(first Index, packed []byte)) error {
	extents := []Extent{{End: head}}
	buffer := make([]byte, maxPageBytes+CellBytes) // as [page.unpack] needs
	for next, pages := Index(0), 0; ; pages++ {
		if _, err := io.ReadFull(r, buffer[:8]); err != nil {
			return fmt.Errorf("%w: after %d pages: %w", ErrSnapshot, pages, err)
		}
		first := Index(binary.LittleEndian.Uint64(buffer))
		if first == endOfPages {
			return nil
		}
		if first < next || first > Cells || first%pageCells != 0 {
			return fmt.Errorf("%w: page %d starts at cell %#x", ErrSnapshot, pages, uint64(first))
		}
		if first >= head && next <= head {
			var err error
			if extents, err = size(); err != nil {
				return err
			}
		}
		at := slices.IndexFunc(extents, func(e Extent) bool { return max(first, e.First) < min(first+pageCells, e.End) })
		if at < 0 {
			return fmt.Errorf("%w: page %d starts at cell %#x, where the state has nothing", ErrSnapshot, pages, uint64(first))
		}
		extents[at].takePage()
		packed, err := readPage(r, buffer)
		if err != nil {
			return fmt.Errorf("%w: page %d: %w", ErrSnapshot, pages, err)
		}
		take(first, packed)
		next = first + pageCells
	}
}

// readPage reads the rest of a page, whose index is at the start of buffer.
func readPage(r io.Reader, buffer []byte) (packed []byte, _ error) {
	masks, size := buffer[8:pageHeaderBytes], 0
	if _, err := io.ReadFull(r, masks); err != nil {
		return nil, err
	}
	for _, mask := range masks {
		size += 8 * bits.OnesCount8(mask)
	}
	if size == 0 {
		return nil, errors.New("it is empty")
	}
	_, err := io.ReadFull(r, buffer[pageHeaderBytes:][:size])
	return buffer[:pageHeaderBytes+size], err
}

func (s *Store) setPage(first Index, packed []byte) {
	masks, words := packed[8:pageHeaderBytes], packed[pageHeaderBytes:]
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
}

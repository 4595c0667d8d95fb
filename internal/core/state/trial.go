package state

// Trial lays edits over a store, which it only reads, and notes the cells that are used.
// The zero value is ready for Start, which uses its memory again.
type Trial struct {
	under   *Store
	writer  *Writer
	indexes []Index            // in the order of their first use
	cells   []*[pageCells]Cell // in the same order
	places  []int32            // open addressing, at most half full: 1 + a place in both
}

// Start begins again over a store, and returns the writer to use, whose Cut gives what it has changed.
func (t *Trial) Start(under *Store) *Writer {
	if t.writer == nil {
		t.writer, t.places = (&Store{trial: t}).Recorder(), make([]int32, 1024)
	}
	t.writer.Cut().Discard()
	clear(t.places)
	t.under, t.indexes = under, t.indexes[:0]
	return t.writer
}

// Used returns the cells that have been read or written since Start.
func (t *Trial) Used() []Index { return t.indexes }

// Peek is [Store.Get] for a prefetcher, and is not watched. In a trial, a cell that has not been used looks empty, which ends the search.
// Guesses can read several times as many cells as the rules do, and a witness would have to hold them all.
func (s *Store) Peek(i Index) *Cell {
	if s.via != nil {
		if t := s.via.store.trial; t != nil && *t.slot(i) == 0 {
			return &zeroPage[0]
		}
	}
	return s.cell(i)
}

func (t *Trial) slot(i Index) *int32 {
	for at := uint64(i) * spreader >> 32; ; at++ {
		if slot := &t.places[at&uint64(len(t.places)-1)]; *slot == 0 || t.indexes[*slot-1] == i {
			return slot
		}
	}
}

func (t *Trial) cell(i Index) *Cell {
	slot := t.slot(i)
	if *slot != 0 {
		return &t.cells[(*slot-1)/pageCells][(*slot-1)%pageCells]
	}
	n := len(t.indexes)
	if n/pageCells == len(t.cells) {
		t.cells = append(t.cells, new([pageCells]Cell))
	}
	t.indexes, *slot = append(t.indexes, i), int32(n+1)
	if 2*n > len(t.places) {
		t.places = make([]int32, 4*len(t.places))
		for place, i := range t.indexes {
			*t.slot(i) = int32(place + 1)
		}
	}
	cell := t.cells[n/pageCells][n%pageCells:][:1]
	if c := t.under.chunkAt(i); c != nil {
		c.read(uint16(i), cell)
	} else {
		cell[0] = Cell{}
	}
	return &cell[0]
}

package state

// spareEdits is how many buffers a writer has back to use again. At full speed they would be most of the garbage.
// Past the first spareLargeEdits it keeps only those of up to frameCells, which are from single frames.
const spareEdits, spareLargeEdits, frameCells = 192, 16, 1 << 14

// edits is the cells that one writer has kept between two cuts.
type edits struct {
	indexes []Index
	// cells are as they were before an edit, and once cut old XOR new.
	cells []Cell
	marks []mark

	home      chan *edits
	underused int      // times running
	_         [40]byte // so that no two lanes' share a line of the cache
}

func (e *edits) keep(i Index, old *Cell) {
	n := len(e.cells)
	if n == cap(e.cells) {
		e.grow()
	}
	e.indexes, e.cells = e.indexes[:n+1], e.cells[:n+1]
	e.indexes[n] = i
	copyCell(&e.cells[n], old)
}

func (e *edits) grow() {
	size := max(256, 2*cap(e.cells))
	e.indexes, e.cells = append(make([]Index, 0, size), e.indexes...), append(make([]Cell, 0, size), e.cells...)
}

// reset keeps the memory, unless a heavy wave has left far more than many since have used.
func (e *edits) reset() {
	const manyCells, manyUses = 1 << 17, 16
	if e.underused++; cap(e.cells) <= manyCells || len(e.cells) >= cap(e.cells)/8 {
		e.underused = 0
	}
	if e.underused == manyUses {
		e.indexes, e.cells, e.underused = nil, nil, 0
	}
	e.indexes, e.cells, e.marks = e.indexes[:0], e.cells[:0], e.marks[:0]
}

func (e *edits) release() {
	if e.reset(); cap(e.cells) > frameCells && len(e.home) >= spareLargeEdits {
		return
	}
	select {
	case e.home <- e:
	default:
	}
}

func (w *Writer) renew() { w.edits = takeEdits(w.spare) }

func takeEdits(spare chan *edits) *edits {
	select {
	case e := <-spare:
		return e
	default:
		return &edits{home: spare}
	}
}

// Cut ends a wave, and returns what has been edited since the last. That is empty unless the writer records.
func (w *Writer) Cut() *Wave {
	e := w.edits
	if e == nil {
		return new(Wave)
	}
	if len(e.indexes) == 0 {
		e.marks = e.marks[:0]
		return new(Wave)
	}
	w.compare(e)
	if !w.isLane {
		w.markStale(e)
	} else if l := w.store.lanes; l.mark {
		l.mu.Lock()
		w.markStale(e)
		l.mu.Unlock()
	}
	if len(e.indexes) > recentCells/32 {
		clear(w.recent[:])
	} else {
		for _, i := range e.indexes {
			place, _ := w.recentAt(i)
			*place = 0
		}
	}
	w.renew()
	return &Wave{edits: e}
}

// markStale is for the cells that a recorder went straight to.
func (w *Writer) markStale(e *edits) {
	for _, i := range e.indexes {
		if w.slabs.find(i) != nil {
			c := w.store.chunkAt(i)
			c.markStale(uint16(i))
			c.changed = true
		}
	}
}

// compare turns the old cells into old XOR new. It is the costly part of a cut.
func (w *Writer) compare(e *edits) {
	const ahead = 32 // cells are fetched so many at a time
	var cells [ahead]*Cell
	for first := 0; first < len(e.indexes); first += ahead {
		indexes := e.indexes[first:min(first+ahead, len(e.indexes))]
		for n, i := range indexes {
			cells[n] = w.Get(i)
		}
		prefetch(cells[:len(indexes)])
		for n := range indexes {
			xorCell(&e.cells[first+n], cells[n])
		}
	}
}

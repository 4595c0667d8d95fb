package state

// spares are buffers to use again. At full speed they would be most of the garbage. Small ones have up to
// frameCells, and are from single frames. If both waited in one queue, each long wave would have to grow a small one.
type spares struct{ small, large chan *edits }

const smallSpares, largeSpares, frameCells = 176, 16, 1 << 14

func newSpares() *spares {
	return &spares{small: make(chan *edits, smallSpares), large: make(chan *edits, largeSpares)}
}

// take returns a spare from the first queue that has one, or else a new buffer.
func (s *spares) take(queues ...chan *edits) *edits {
	for _, queue := range queues {
		select {
		case e := <-queue:
			return e
		default:
		}
	}
	return &edits{home: s}
}

// edits is the cells that one writer has kept between two cuts.
type edits struct {
	indexes []Index
	// cells are as they were before an edit, and once folded or cut old XOR new.
	cells []Cell
	folds []uint32 // for each cell that has been folded, where its fold ends
	marks []mark

	home      *spares
	underused int      // times running
	_         [16]byte // so that no two lanes' share a line of the cache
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
		e.indexes, e.cells, e.folds, e.underused = nil, nil, nil, 0
	}
	e.indexes, e.cells, e.folds, e.marks = e.indexes[:0], e.cells[:0], e.folds[:0], e.marks[:0]
}

// foldedBetween reports whether a fold came between an entry and a later one.
func (e *edits) foldedBetween(place, later int) bool {
	return place < len(e.folds) && int(e.folds[place]) <= later
}

func (e *edits) release() {
	e.reset()
	queue := e.home.small
	if cap(e.cells) > frameCells {
		queue = e.home.large
	}
	select {
	case queue <- e:
	default:
	}
}

func (w *Writer) renew() { w.edits = w.spare.take(w.spare.small, w.spare.large) }

// ExpectLong says, just after a cut, that the next wave is of many frames. It changes only speed.
func (w *Writer) ExpectLong() {
	if e := w.edits; e != nil && len(e.cells) == 0 && cap(e.cells) <= frameCells && len(w.spare.large) > 0 {
		w.edits = w.spare.take(w.spare.large)
		e.release()
	}
}

// Fold does the costly part of the next cut for the edits so far, while their cells are in the cache. The wave's journal
// is the same for it. As after a cut, no earlier pointer from Edit may be used. A lane that is cut by [Join] must not fold.
func (w *Writer) Fold() {
	e := w.edits
	if e == nil {
		return
	}
	w.compare(e)
	for len(e.folds) < len(e.cells) {
		e.folds = append(e.folds, uint32(len(e.cells)))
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
	w.renew()
	return &Wave{edits: e}
}

// forget empties recent, given all the cells that it may hold.
func (w *Writer) forget(indexes []Index) {
	if len(indexes) > recentCells/32 {
		clear(w.recent[:])
		return
	}
	for _, i := range indexes {
		place, _ := w.recentAt(i)
		*place = 0
	}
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

// compare turns the cells that were kept since the last fold into old XOR new. Their next edits keep them again.
func (w *Writer) compare(e *edits) {
	const ahead = 32 // cells are fetched so many at a time
	var cells [ahead]*Cell
	w.forget(e.indexes[len(e.folds):])
	for first := len(e.folds); first < len(e.indexes); first += ahead {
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

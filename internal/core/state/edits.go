package state

import "sync/atomic"

// spareEdits is how many buffers a writer has back to use again. At full speed they would be most of the garbage.
const spareEdits = 16

// edits is the cells that one writer has kept between two cuts.
type edits struct {
	indexes []Index
	// cells are as they were before an edit, and once folded old XOR new.
	cells []Cell
	folds []fold

	users     atomic.Int32 // waves that have a part of it
	home      chan *edits
	underused int // times running
}

// fold is the entries from first to end, which belong to one wave.
type fold struct{ wave, first, end int }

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
	e.indexes, e.cells, e.folds = e.indexes[:0], e.cells[:0], e.folds[:0]
}

func (e *edits) release() {
	if e.users.Add(-1) > 0 {
		return
	}
	e.reset()
	select {
	case e.home <- e:
	default:
	}
}

func (w *Writer) renew() {
	select {
	case w.edits = <-w.spare:
	default:
		w.edits = &edits{home: w.spare}
	}
}

// Enter makes the edits from now on belong to a wave of that number. Between two cuts the numbers must not fall.
func (w *Writer) Enter(wave int) {
	if wave != w.wave {
		w.fold()
		w.wave = wave
	}
}

// fold ends the writer's part of its wave. It is the costly part of a cut.
func (w *Writer) fold() {
	e := w.edits
	if e == nil {
		return
	}
	f := fold{wave: w.wave, end: len(e.indexes)}
	if len(e.folds) > 0 {
		f.first = e.folds[len(e.folds)-1].end
	}
	if f.first == f.end {
		return
	}
	e.folds = append(e.folds, f)
	w.compare(e, f)
	if f.end-f.first > recentCells/32 {
		clear(w.recent[:])
		return
	}
	for _, i := range e.indexes[f.first:] {
		place, _ := w.recentAt(i)
		*place = 0
	}
}

// compare turns a fold's old cells into old XOR new.
func (w *Writer) compare(e *edits, f fold) {
	const ahead = 32 // cells are fetched so many at a time
	var cells [ahead]*Cell
	for first := f.first; first < f.end; first += ahead {
		indexes := e.indexes[first:min(first+ahead, f.end)]
		for n, i := range indexes {
			cells[n] = w.Get(i)
		}
		prefetch(cells[:len(indexes)])
		for n := range indexes {
			xorCell(&e.cells[first+n], cells[n])
		}
	}
}

// Cut ends a wave, and returns what has been edited since the last. The writer must be one that records, and stay in wave 0.
func (w *Writer) Cut() *Wave {
	var waves [1][]*Wave
	if w.CutWaves(waves[:]); len(waves[0]) == 0 {
		return new(Wave)
	}
	return waves[0][0]
}

// CutWaves adds a piece to each of the waves, by number, in which the writer has made an edit since its last cut.
func (w *Writer) CutWaves(waves [][]*Wave) {
	w.fold()
	e := w.edits
	if e == nil || len(e.folds) == 0 {
		return
	}
	e.users.Store(int32(len(e.folds)))
	for _, f := range e.folds {
		waves[f.wave] = append(waves[f.wave], &Wave{parts: []part{{e, f.first, f.end}}})
	}
	w.renew()
}

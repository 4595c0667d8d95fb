package state

import (
	"slices"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/hint"
)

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

// Expect fetches the memory that about so many more edits will write.
func (w *Writer) Expect(count int) {
	if e := w.edits; e != nil {
		hint.WillWrite(e.cells[len(e.cells):min(len(e.cells)+count, cap(e.cells))])
	}
}

// Enter makes the edits from now on belong to a wave of that number. Between two cuts the numbers must not fall.
func (w *Writer) Enter(wave int) {
	if wave != w.wave {
		w.Fold()
		w.wave = wave
	}
}

// Fold ends the writer's part of its wave. It is the costly part of a cut, which each writer can do for itself.
func (w *Writer) Fold() {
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

// compare turns a fold's old cells into old XOR new, or back.
func (w *Writer) compare(e *edits, f fold) {
	if w.undoes {
		return
	}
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

// Undo puts back every cell that the writer has edited since its last cut. No other may have written those since.
func (w *Writer) Undo() {
	w.Fold()
	e := w.edits
	w.edits = nil // putting back is no edit
	for _, f := range slices.Backward(e.folds) {
		w.compare(e, f)
		for k := f.end - 1; k >= f.first; k-- {
			w.Set(e.indexes[k], &e.cells[k])
		}
	}
	e.reset()
	w.edits = e
}

// Cut ends a wave, and returns what has been edited since the last. The writer must be one that records, and stay in wave 0.
func (w *Writer) Cut() *Wave {
	var waves [1][]*Wave
	if CutTogether(waves[:], w); len(waves[0]) == 0 {
		return new(Wave)
	}
	return waves[0][0]
}

// CutTogether cuts some writers, and adds one piece to each of the waves in which any has made an edit. No two
// may have edited one cell, and none may have gone on in a wave that it has folded.
func CutTogether(waves [][]*Wave, writers ...*Writer) {
	pieces := make([]*Wave, len(waves))
	for _, w := range writers {
		w.Fold()
		e := w.edits
		if e == nil || len(e.folds) == 0 {
			continue
		}
		if w.undoes {
			e.reset()
			continue
		}
		e.users.Store(int32(len(e.folds)))
		for _, f := range e.folds {
			if pieces[f.wave] == nil {
				pieces[f.wave] = &Wave{parts: make([]part, 0, len(writers))}
				waves[f.wave] = append(waves[f.wave], pieces[f.wave])
			}
			pieces[f.wave].parts = append(pieces[f.wave].parts, part{e, f.first, f.end})
		}
		w.renew()
	}
}

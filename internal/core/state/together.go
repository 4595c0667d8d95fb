package state

import (
	"cmp"
	"slices"
)

// mark is where a writer's edits of one step begin.
type mark struct {
	step  uint64
	first int
}

// Step says that the lane's next edits are of that step. Steps rise, and a lane's first edit after a cut needs one.
// Lanes that are cut by [Join] may write the same cell in different steps, with no cut between.
func (w *Writer) Step(step uint64) {
	if e := w.edits; e != nil {
		e.marks = append(e.marks, mark{step, w.kept.count})
	}
}

// Join makes one wave of those that some lanes have cut, with no write between the cuts.
func Join(waves []*Wave) *Wave {
	joined := new(Wave)
	for _, w := range waves {
		if !w.IsEmpty() {
			joined.parts = append(joined.parts, w.edits)
		}
	}
	return joined
}

// spareJoined is [Writer.spare] for joined waves.
var spareJoined = newSpares()

// merge puts a joined wave's edits in the order of their steps, so that a cell's first entry has its oldest value.
func (w *Wave) merge() {
	type run struct {
		mark
		end  int
		part *edits
	}
	var runs []run
	for _, part := range w.parts {
		end := len(part.indexes)
		for _, m := range slices.Backward(part.marks) {
			runs, end = append(runs, run{m, end, part}), m.first
		}
	}
	slices.SortFunc(runs, func(a, b run) int { return cmp.Or(cmp.Compare(a.step, b.step), cmp.Compare(a.first, b.first)) })
	all := spareJoined.take(spareJoined.large, spareJoined.small)
	for _, r := range runs {
		all.indexes, all.cells = append(all.indexes, r.part.indexes[r.first:r.end]...), append(all.cells, r.part.cells[r.first:r.end]...)
	}
	w.Discard()
	w.edits = all
}

package segmentlog

import (
	"iter"
	"slices"
)

// Older yields a view of each run of blocks before a gap, newest first. Each ends where its gap begins.
func (v *View) Older() iter.Seq[*View] {
	return func(yield func(*View) bool) {
		for _, run := range slices.Backward(v.Held()) {
			if run.To.Height < v.Start().Height && !yield(v.endingAt(run.To)) {
				return
			}
		}
	}
}

// endingAt returns the view of a log that has nothing after the end of one of v's parts.
func (v *View) endingAt(end Position) *View {
	all := slices.DeleteFunc(slices.Clone(v.all), func(s segment) bool { return s.start.Height >= end.Height })
	earlier := newView(append(all, segment{files: new(files), start: end, end: end}), v.archived)
	earlier.bounds, earlier.ctx, earlier.beforeArchive = v.bounds, v.ctx, v.beforeArchive
	return earlier
}

package segmentlog

import (
	"context"
	"errors"
	"slices"
)

// ErrArchived means that a read needs the archive, and that its view may not wait for that.
var ErrArchived = errors.New("that part of history is in the archive")

// Archive reads blocks that are kept elsewhere. It gives [ErrDropped] unless it has every block between the bounds' heights.
type Archive interface {
	Scan(context.Context, Bounds) Records
	Find(context.Context, Query) Records
}

// Archived says what a log's archive has. The zero value is no archive.
type Archived struct {
	Archive Archive
	Spans   Spans
	// Damaged blocks are still read from the archive, for what is left of them, but are otherwise a gap.
	Damaged Spans
	// Unseen blocks have files that have not been looked for in the archive yet.
	Unseen Spans
}

func (a Archived) sound() Spans { return a.Spans.Without(a.Damaged) }

// SetArchived tells the log what its archive has now. Any goroutine may call it.
func (l *Log) SetArchived(archived Archived) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.view.Store(newView(l.View().all, archived))
}

// Unarchived returns the oldest run of sealed blocks that is ripe for the archive, or an empty span.
//
// A run is ripe once it takes a quarter of the budget, or so many bytes. A shorter one is if it can
// never grow, or if it lies before a gap while more than the budget waits. On a cramped disk, any is.
func (l *Log) Unarchived(most int64) Span {
	v := l.View()
	sound := v.archived.sound()
	cramped := l.isCramped()
	crowded := cramped || v.WaitingBytes() > l.budget
	var run Span
	var bytes int64
scan:
	for i := range v.all {
		s := &v.all[i]
		for _, rest := range (Spans{s.span()}).Without(sound) {
			if rest.From != run.To {
				if crowded && !run.IsEmpty() {
					return run
				}
				run.From, bytes = rest.From, 0
			}
			if s.sealed == nil {
				break scan
			}
			run.To, bytes = rest.To, bytes+s.bytes()
			if bytes >= min(l.budget/4, most) || slices.ContainsFunc(sound, func(next Span) bool { return next.From.Height == run.To.Height }) {
				return run
			}
		}
	}
	if cramped && !run.IsEmpty() {
		return run
	}
	return Span{}
}

// WaitingBytes returns the disk taken by segments that the archive lacks.
func (v *View) WaitingBytes() (sum int64) {
	sound := v.archived.sound()
	for i := range v.all {
		if s := &v.all[i]; !sound.Covers(s.span()) {
			sum += s.bytes()
		}
	}
	return sum
}

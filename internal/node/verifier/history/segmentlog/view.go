package segmentlog

import (
	"context"
	"errors"
	"iter"
	"slices"
)

// Records is a sequence that ends after its first error. A record, with its payload, lasts until the next, and may not be changed.
type Records = iter.Seq2[*Record, error]

// View is the log at one moment. If a segment is dropped meanwhile, and the archive lacks it, reading it gives [ErrDropped].
type View struct {
	all      []segment
	archived Archived
	parts    []part // those after the last gap
	bounds   Bounds

	// The archive is read only for a caller that has said how long it can wait.
	ctx           context.Context
	beforeArchive func() error
}

// part is a run of blocks in one place.
type part struct {
	Span
	segment *segment // nil for the archive
}

// arrange lists where each block is read from, oldest first. A segment goes before the archive's copy.
func arrange(all []segment, archived Spans) []part {
	parts := make([]part, 0, len(all)+len(archived))
	var end Position
	for i := range all {
		for _, span := range archived.Within(Span{end, all[i].start}) {
			parts = append(parts, part{Span: span})
		}
		parts = append(parts, part{all[i].span(), &all[i]})
		end = all[i].end
	}
	return parts
}

func newView(all []segment, archived Archived) *View {
	parts := arrange(all, archived.Spans)
	first := max(0, len(parts)-1)
	for first > 0 && parts[first-1].To == parts[first].From {
		first--
	}
	return &View{all: all, archived: archived, parts: parts[first:], bounds: Everything}
}

func (v *View) withParts(parts []part) *View {
	other := *v
	other.parts = parts
	return &other
}

// WithOlder returns a view in which [View.FindNewest] also searches what lies before gaps.
// It is for finding one record: a list from it could have holes.
func (v *View) WithOlder() *View { return v.withParts(arrange(v.all, v.archived.Spans)) }

// Lasting is [View.WithOlder] without the archived blocks that are to be written anew.
func (v *View) Lasting() *View { return v.withParts(arrange(v.all, v.archived.sound())) }

// Outdated returns a view for [View.FindNewest] of the segments that still have an earlier release's terms, or nil if none has.
func (v *View) Outdated() *View {
	var parts []part
	for i := range v.all {
		if s := &v.all[i]; s.isOutdated() {
			parts = append(parts, part{s.span(), s})
		}
	}
	if parts == nil {
		return nil
	}
	return v.withParts(parts)
}

// Reindexing reports whether some segments still have an earlier release's terms.
func (v *View) Reindexing() bool { return v.Outdated() != nil }

// Between returns a view that yields only the records of the blocks after one height and through another.
// It starts and ends where v does.
func (v *View) Between(after, through uint64) *View {
	other := *v
	other.bounds = v.bounds.Within(Span{Position{Height: after}, Position{Height: through}})
	return &other
}

// WithArchive returns a view that may wait for the archive until ctx ends. Any other gives [ErrArchived] in place of that.
// If before is not nil, it is called first each time, and its error ends the read.
func (v *View) WithArchive(ctx context.Context, before func() error) *View {
	other := *v
	other.ctx, other.beforeArchive = ctx, before
	return &other
}

func (v *View) last() *segment { return &v.all[len(v.all)-1] }

// Start returns the position before the oldest block.
func (v *View) Start() Position { return v.parts[0].From }

// End returns the position after the newest block.
func (v *View) End() Position { return v.last().end }

// Held returns all the blocks that the log or its archive has.
func (v *View) Held() Spans { return spansOf(v.WithOlder().parts) }

// Sound is [View.Held] without the archived blocks that are to be written anew.
func (v *View) Sound() Spans { return spansOf(v.Lasting().parts) }

func spansOf(parts []part) Spans {
	spans := make([]Span, len(parts))
	for i, p := range parts {
		spans[i] = p.Span
	}
	return Spans{}.With(spans...)
}

// Bytes returns the disk that the log takes, without its archive.
func (v *View) Bytes() (sum int64) {
	for i := range v.all {
		sum += v.all[i].bytes()
	}
	return sum
}

// Scan yields the record that holds transaction number from, and every later one.
func (v *View) Scan(from uint64) Records {
	if from < v.Start().Transactions {
		return failure(ErrDropped)
	}
	return v.scan(v.boundsFrom(from))
}

// Records yields every record of a span's blocks, wherever that lies.
func (v *View) Records(span Span) Records {
	if !v.Held().Covers(span) {
		return failure(ErrDropped)
	}
	bounds := Everything.Within(span)
	bounds.Reaching = span.From.Transactions
	return v.WithOlder().scan(bounds)
}

// Find is [View.Scan] for the records that have a term from low to high.
func (v *View) Find(low, high Term, from uint64) Records {
	if from < v.Start().Transactions {
		return failure(ErrDropped)
	}
	return v.find(Query{Bounds: v.boundsFrom(from), Low: low, High: high})
}

// FindNewest yields all the records that have a term from low to high, newest first.
func (v *View) FindNewest(low, high Term) Records {
	return v.FindBefore(low, high, Everything.Before)
}

// FindAnywhere is [View.FindNewest] on both sides of any gap, for finding one record. It searches blocks that the archive
// is known to have lost last, since that fails. So it may yield a record twice.
func (v *View) FindAnywhere(low, high Term) Records {
	views := []*View{v.Lasting()}
	if len(v.archived.Damaged) > 0 {
		views = append(views, v.WithOlder())
	}
	return func(yield func(*Record, error) bool) {
		for _, in := range views {
			for r, err := range in.FindNewest(low, high) {
				if !yield(r, err) || err != nil {
					return
				}
			}
		}
	}
}

// FindBefore is [View.FindNewest] for the records that start before a transaction number.
func (v *View) FindBefore(low, high Term, before uint64) Records {
	q := Query{Bounds: v.bounds, Low: low, High: high, Newest: true}
	q.Before = before
	return v.find(q)
}

func (v *View) boundsFrom(number uint64) Bounds {
	bounds := v.bounds
	bounds.Reaching = min(number, v.End().Transactions) + 1
	return bounds
}

func failure(err error) Records {
	return func(yield func(*Record, error) bool) { yield(nil, err) }
}

func (v *View) scan(b Bounds) Records {
	return v.read(slices.All(v.parts), b,
		func(s *segment, yield func(*Record) bool) error { return s.scan(b, yield) },
		func(span Span) Records { return v.archived.Archive.Scan(v.ctx, b.Within(span)) })
}

func (v *View) find(q Query) Records {
	parts := slices.All(v.parts)
	if q.Newest {
		parts = slices.Backward(v.parts)
	}
	return v.read(parts, q.Bounds,
		func(s *segment, yield func(*Record) bool) error { return s.search(q, yield) },
		func(span Span) Records {
			return v.archived.Archive.Find(v.ctx, Query{q.Within(span), q.Low, q.High, q.Newest})
		})
}

// errEnough means that a reader wants no more records.
var errEnough = errors.New("the reader has stopped")

func (v *View) read(parts iter.Seq2[int, part], b Bounds, local func(*segment, func(*Record) bool) error, archived func(Span) Records) Records {
	return func(yield func(*Record, error) bool) {
		pass := func(r *Record) bool { return yield(r, nil) }
		for _, p := range parts {
			if !b.Meets(p.Span) {
				continue
			}
			err := ErrDropped
			if p.segment != nil {
				err = local(p.segment, pass) // which finds its files gone before it yields anything
			}
			if errors.Is(err, ErrDropped) && v.archived.Archive != nil {
				err = v.readArchive(p.Span, archived, pass)
			}
			if err != nil {
				if !errors.Is(err, errEnough) {
					yield(nil, err)
				}
				return
			}
		}
	}
}

func (v *View) readArchive(span Span, archived func(Span) Records, yield func(*Record) bool) error {
	if v.ctx == nil {
		return ErrArchived
	}
	if v.beforeArchive != nil {
		if err := v.beforeArchive(); err != nil {
			return err
		}
	}
	for r, err := range archived(span) {
		if err != nil {
			return err
		} else if !yield(r) {
			return errEnough
		}
	}
	return nil
}

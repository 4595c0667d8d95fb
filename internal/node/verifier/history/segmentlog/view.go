package segmentlog

import (
	"errors"
	"iter"
	"slices"
	"sort"
)

// View is the log at one moment. If a segment is dropped meanwhile, reading it gives [ErrDropped].
//
// The sequences that a view returns end after their first error. A record that
// they yield, with its payload, lasts until the next.
type View struct {
	all      []segment
	segments []segment // those after the last gap
}

func newView(all []segment) *View {
	first := max(0, len(all)-1)
	for first > 0 && all[first-1].end == all[first].start {
		first--
	}
	return &View{all: all, segments: all[first:]}
}

// WithOlder returns a view in which [View.FindNewest] also searches what lies before gaps.
// It is for finding one record: a list from it could have holes.
func (v *View) WithOlder() *View { return &View{all: v.all, segments: v.all} }

func (v *View) last() *segment { return &v.segments[len(v.segments)-1] }

// Start returns the position before the oldest block.
func (v *View) Start() Position { return v.segments[0].start }

// End returns the position after the newest block.
func (v *View) End() Position { return v.last().end }

// Bytes returns the disk that the log takes.
func (v *View) Bytes() (sum int64) {
	for i := range v.all {
		sum += v.all[i].bytes()
	}
	return sum
}

// from returns the segments that hold transaction number and later ones.
func (v *View) from(number uint64) []segment {
	return v.segments[sort.Search(len(v.segments), func(i int) bool { return v.segments[i].end.Transactions > number }):]
}

// seek returns an offset at or shortly before the record that holds transaction number.
func (s *segment) seek(number uint64) int64 {
	if i := sort.Search(len(s.marks), func(i int) bool { return s.marks[i].First > number }); i > 0 {
		return s.marks[i-1].Offset
	}
	return logHeaderBytes
}

// Scan yields the record that holds transaction number from, and every later one.
func (v *View) Scan(from uint64) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		if from < v.Start().Transactions {
			yield(nil, ErrDropped)
			return
		}
		for _, s := range v.from(from) {
			if !goesOn(s.scan(from, yield), yield) {
				return
			}
		}
	}
}

// errEnough means that a reader wants no more records.
var errEnough = errors.New("the reader has stopped")

// goesOn yields the error that ended a read of one segment, and reports whether to read the next.
func goesOn(err error, yield func(*Record, error) bool) bool {
	if err != nil && !errors.Is(err, errEnough) {
		yield(nil, err)
	}
	return err == nil
}

func (s *segment) scan(from uint64, yield func(*Record, error) bool) error {
	return s.read(func(r *reader) error {
		var record Record
		for offset := s.seek(from); offset < s.size; {
			size, err := r.read(offset, &record)
			if err != nil {
				return err
			}
			if offset += size; record.Next() > from && !yield(&record, nil) {
				return errEnough
			}
		}
		return nil
	})
}

// Find is [View.Scan] for the records that have a term from low to high.
func (v *View) Find(low, high Term, from uint64) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		if from < v.Start().Transactions {
			yield(nil, ErrDropped)
			return
		}
		for _, s := range v.from(from) {
			offsets, err := s.find(spanOf(low, high))
			first, _ := slices.BinarySearch(offsets, s.seek(from))
			more := s.visit(offsets[first:], err, func(r *Record, err error) bool {
				return err == nil && r.Next() <= from || yield(r, err)
			})
			if !more {
				return
			}
		}
	}
}

// FindNewest yields all the records that have a term from low to high, newest first.
func (v *View) FindNewest(low, high Term) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		for _, s := range slices.Backward(v.segments) {
			offsets, err := s.find(spanOf(low, high))
			if slices.Reverse(offsets); !s.visit(offsets, err, yield) {
				return
			}
		}
	}
}

// find returns the offsets of the records in a span, in order and once each.
func (s *segment) find(terms span) (offsets []int64, err error) {
	if s.sealed != nil {
		offsets, err = s.sealed.find(s.files, terms)
	} else {
		offsets = s.growing.find(nil, terms)
	}
	slices.Sort(offsets)
	return slices.Compact(offsets), err
}

// visit yields err or the records at offsets, and reports whether to go on.
func (s *segment) visit(offsets []int64, err error, yield func(*Record, error) bool) bool {
	if err != nil || len(offsets) == 0 {
		return goesOn(err, yield)
	}
	return goesOn(s.read(func(r *reader) error {
		var record Record
		for _, offset := range offsets {
			if _, err := r.read(offset, &record); err != nil {
				return err
			} else if !yield(&record, nil) {
				return errEnough
			}
		}
		return nil
	}), yield)
}

package segmentlog

import (
	"slices"
	"sort"
)

// seek returns the offsets between which the records within bounds start.
func (s *segment) seek(b Bounds) (from, to int64) {
	from, to = logHeaderBytes, s.size
	if i := sort.Search(len(s.marks), func(i int) bool { return s.marks[i].First >= b.Reaching }); i > 0 {
		from = s.marks[i-1].Offset
	}
	if i := sort.Search(len(s.marks), func(i int) bool { return s.marks[i].First >= b.Before }); i < len(s.marks) {
		to = s.marks[i].Offset
	}
	return from, to
}

func (s *segment) scan(b Bounds, yield func(*Record) bool) error {
	return s.read(func(r *reader) error {
		var record Record
		for offset, end := s.seek(b); offset < end && record.Height <= b.Through; {
			size, err := r.read(offset, &record)
			if err != nil {
				return err
			}
			offset += size
			if b.Holds(&record) && !yield(&record) {
				return errEnough
			}
		}
		return nil
	})
}

func (s *segment) search(q Query, yield func(*Record) bool) error {
	offsets, err := s.find(entriesOf(q.Low, q.High))
	from, to := s.seek(q.Bounds)
	offsets = slices.DeleteFunc(offsets, func(offset int64) bool { return offset < from || offset >= to })
	if err != nil || len(offsets) == 0 {
		return err
	}
	if q.Newest {
		slices.Reverse(offsets)
	}
	return s.read(func(r *reader) error {
		var record Record
		for _, offset := range offsets {
			if _, err := r.read(offset, &record); err != nil {
				return err
			} else if q.Holds(&record) && !yield(&record) {
				return errEnough
			}
		}
		return nil
	})
}

// find returns the offsets of the records in a range, in order and once each.
func (s *segment) find(terms entryRange) (offsets []int64, err error) {
	if s.sealed != nil {
		offsets, err = s.sealed.find(s.files, terms)
	} else {
		offsets = s.growing.find(nil, terms)
	}
	slices.Sort(offsets)
	return slices.Compact(offsets), err
}

package segmentlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/parallel"
)

// partRecords are written and indexed on one core. Full pages make a few runs' worth of entries.
const partRecords = 256

// writer extends segments, for one goroutine at a time.
type writer struct {
	indexer Indexer
	buffer  []byte
}

// write spreads a large block over the cores.
func (w *writer) write(s *segment, records []Record) error {
	start, offsets := s.size, make([]int64, len(records))
	for i := range records {
		offsets[i] = s.size
		if err := s.extend(&records[i]); err != nil {
			return err
		}
	}
	w.buffer = slices.Grow(w.buffer[:0], int(s.size-start))[:s.size-start]
	parts := (len(records) + partRecords - 1) / partRecords
	entries, failures := make([][]uint64, parts), make([]error, parts)
	parallel.For(parts, func(part int) {
		from, to := part*partRecords, min((part+1)*partRecords, len(records))
		for i := from; i < to; i++ {
			records[i].append(w.buffer[:offsets[i]-start])
		}
		entries[part], failures[part] = w.index(records[from:to], offsets[from:to])
	})
	if err := errors.Join(failures...); err != nil {
		return err
	}
	for _, part := range entries {
		s.growing.add(part)
	}
	_, err := s.log.WriteAt(w.buffer, start)
	return err
}

// index returns the entries of records at these offsets, for [growingIndex.add].
func (w *writer) index(records []Record, offsets []int64) (entries []uint64, err error) {
	var terms []Term
	for i := range records {
		if terms, err = w.indexer(terms[:0], &records[i]); err != nil {
			return nil, err
		}
		if i == 0 {
			entries = make([]uint64, 0, len(terms)*len(records)*9/8)
		}
		for _, term := range terms {
			entries = append(entries, uint64(term>>FineBits)<<offsetBits|uint64(offsets[i]/alignment))
		}
	}
	if len(entries) >= runEntries {
		return SortAbove(offsetBits, entries), nil
	}
	return entries, nil
}

// note extends s by a record that is in its file already.
func (w *writer) note(s *segment, r *Record) error {
	entries, err := w.index([]Record{*r}, []int64{s.size})
	if err != nil {
		return err
	}
	s.growing.add(entries)
	return s.extend(r)
}

func (s *segment) extend(r *Record) error {
	size := paddedSize(int64(len(r.Payload)))
	if s.size+size > maxOffset {
		return fmt.Errorf("the history of block %d passes %d bytes", r.Height, maxOffset)
	}
	if len(s.marks) == 0 || s.size >= s.marks[len(s.marks)-1].Offset+markBytes {
		s.marks = append(s.marks, mark{Offset: s.size, First: r.First})
	}
	s.size += size
	if r.Kind == BlockEnd {
		s.end = Position{Height: r.Height, Transactions: r.First}
	}
	return nil
}

package segmentlog

import (
	"errors"
	"os"
	"slices"
)

// Gap is a run of blocks that the log lacks.
type Gap struct{ From, To Position }

// Gaps returns the gaps that are worth filling, oldest first. The one before the
// oldest segment is not if there is little room, since it would be dropped again.
func (l *Log) Gaps() (gaps []Gap) {
	if l.closed.Load() {
		return nil
	}
	v := l.View()
	var end Position
	if l.Trimmed() || v.Bytes() > l.budget/4*3 || l.freeIsUnder(2*l.reserve.Load()) {
		end = v.all[0].start
	}
	for i := range v.all {
		if s := &v.all[i]; s.start != end {
			gaps = append(gaps, Gap{From: end, To: s.start})
		}
		end = v.all[i].end
	}
	return gaps
}

// Reopen drops the segment that has a block, or the log's last block if that is earlier, and so leaves a gap.
// Any goroutine may call it. After an error the log may only be closed.
func (l *Log) Reopen(height uint64) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	height = min(height, l.View().End().Height)
	s, found, err := l.retire(func(s segment) bool { return s.start.Height < height && height <= s.end.Height })
	if err != nil || !found {
		return err
	}
	return l.drop(s)
}

// Filler writes the blocks of gaps, beside the log's own writer. A log has one at a time.
type Filler struct {
	log    *Log
	writer writer
	open   *segment // not yet in the view
}

// Filler returns a filler.
func (l *Log) Filler() *Filler {
	return &Filler{log: l, writer: writer{indexer: l.writer.indexer}}
}

// Append adds the records of a block in a gap, which follows the position before.
// Blocks are shown to readers a segment at a time, and when the gap is closed.
func (f *Filler) Append(before Position, records []Record) error {
	return f.whileOpen(func() error { return f.append(before, records) })
}

// Flush syncs what has been appended, and adds it to the log. The filler then has no open file.
func (f *Filler) Flush() error { return f.whileOpen(f.flush) }

func (f *Filler) whileOpen(change func() error) error {
	f.log.filling.Lock()
	defer f.log.filling.Unlock()
	if !f.log.closed.Load() {
		return change()
	}
	if f.open != nil {
		_ = f.open.close() // the next log to open recovers it
		f.open = nil
	}
	return os.ErrClosed
}

func (f *Filler) append(before Position, records []Record) error {
	if f.open != nil && f.open.end != before {
		if err := f.flush(); err != nil {
			return err
		}
	}
	if f.open == nil {
		s, err := f.log.create(before)
		if err != nil {
			return err
		}
		f.open = &s
	}
	longer := *f.open
	if err := f.writer.write(&longer, records); err != nil {
		return err
	}
	*f.open = longer
	if f.log.isFull(f.open) || slices.ContainsFunc(f.log.View().all, func(s segment) bool { return s.start == longer.end }) {
		return f.flush()
	}
	return nil
}

func (f *Filler) flush() error {
	s := f.open
	if s == nil {
		return nil
	}
	f.open = nil
	if s.isEmpty() {
		return errors.Join(s.close(), s.remove())
	}
	if err := s.seal(); err != nil {
		return errors.Join(err, s.close(), s.remove())
	}
	f.log.writing.Lock()
	defer f.log.writing.Unlock()
	f.log.put(*s)
	if err := f.log.awaitSeal(); err != nil {
		return err
	}
	return f.log.trim()
}

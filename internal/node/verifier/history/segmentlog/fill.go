package segmentlog

import (
	"errors"
	"os"
	"slices"
)

// Gaps returns the runs of blocks that are worth filling, oldest first. Those before the
// oldest segment are not if there is little room, since they would be dropped again.
func (l *Log) Gaps() Spans {
	if l.closed.Load() || l.OutOfRoom() {
		return nil
	}
	v := l.View()
	wanted := Span{To: v.End()}
	if !l.hasRoomForMore(v) {
		wanted.From = v.all[0].start
	}
	return Spans{wanted}.Without(v.Sound())
}

// Reopen drops the segments that have any of a span's blocks, and so leaves a gap unless the archive has them.
// Any goroutine may call it. After an error the log may only be closed.
func (l *Log) Reopen(span Span) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	for {
		s, found, err := l.retire(func(s segment) bool { return !s.span().Within(span).IsEmpty() })
		if err != nil || !found {
			return err
		}
		if err := l.drop(s); err != nil {
			return err
		}
	}
}

// Filler writes the blocks of gaps, beside the log's own writer. If two fill the same blocks, the later one's are thrown away.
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
	if f.log.OutOfRoom() {
		return ErrNoRoom
	}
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
	if f.log.isFull(f.open) || slices.ContainsFunc(f.log.View().Lasting().parts, func(p part) bool { return p.From == longer.end }) {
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
	if len(f.log.View().Sound().Within(s.span())) > 0 {
		return s.remove()
	}
	f.log.put(*s)
	if err := f.log.awaitSeal(); err != nil {
		return err
	}
	return f.log.trim()
}

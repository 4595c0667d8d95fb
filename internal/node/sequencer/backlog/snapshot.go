package backlog

import (
	"encoding/binary"
	"fmt"
	"time"
)

const snapshotVersion = 1

// A snapshot is a version byte, this, the marks, and then records that add the
// steps again. Raft's snapshot store adds the checksum.
type snapshotHead struct {
	ID, Session, Serial   uint64
	Head                  Link
	Adopted, First, Inbox uint64
	Adoptions             uint64
	Tickets               uint64 // before the first step
	Marks                 uint64
}

// Snapshot returns the log as bytes.
func (l *Log) Snapshot() []byte {
	head := snapshotHead{l.ID, l.session, l.serial, l.Head, l.adopted, l.first, l.Inbox, l.Adoptions,
		l.Dropped(), uint64(len(l.Marks))}
	data := append(make([]byte, 0, l.Size.Bytes+10*len(l.steps)+32<<10), snapshotVersion)
	data, _ = binary.Append(data, le, head) // both types have a fixed size
	data, _ = binary.Append(data, le, l.Marks)
	records, chunks := Entry(data), l.Chunks
	if l.Open != 0 {
		records.Open(time.UnixMilli(l.Open))
	}
	var stamp Stamp
	for i, step := range l.steps {
		if step.Places() && step.Stamp != stamp.Take() {
			stamp = step.Stamp
			records.Stamp(stamp.Take())
		}
		switch {
		case step.Frame != nil:
			records.Told(step.Told)
			records.Frame(step.Frame)
		case step.Join != nil:
			records.Join(step.Join.Count, step.Join.Frame)
		default:
			records.Inbox(step.Inbox)
		}
		if len(chunks) > 0 && chunks[0].end == l.first+uint64(i)+1 {
			records.Cut()
			chunks = chunks[1:]
		}
	}
	if l.Stamp != stamp {
		records.Stamp(l.Stamp)
	}
	return records
}

// Restore returns the log that made a snapshot. It keeps pointers into data.
func Restore(data []byte) (*Log, error) {
	if len(data) == 0 || data[0] == 0 {
		return nil, ErrGarbled
	} else if data[0] > snapshotVersion {
		return nil, fmt.Errorf("the sequencer's snapshot has version %d, and this release reads up to %d", data[0], snapshotVersion)
	}
	var h snapshotHead
	size, err := binary.Decode(data[1:], le, &h)
	if err != nil || h.Marks > keptMarks {
		return nil, ErrGarbled
	}
	l := &Log{ID: h.ID, session: h.Session, serial: h.Serial, Head: h.Head, adopted: h.Adopted, first: h.First,
		Inbox: h.Inbox, Adoptions: h.Adoptions, Tickets: h.Tickets, Marks: make([]Mark, h.Marks)}
	data = data[1+size:]
	if size, err = binary.Decode(data, le, l.Marks); err != nil {
		return nil, ErrGarbled
	}
	return l, l.applyRecords(data[size:])
}

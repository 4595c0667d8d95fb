package backlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// An entry of the Raft log is
//
//	u8 version ‖ u64 session ‖ u64 serial ‖ records
//
// and each record is a tag and the fields listed here.
const (
	tagFrame  = 1 // a sequenced frame
	tagInbox  = 2 // u64 item
	tagCut    = 3
	tagPosted = 4 // u64 number ‖ hash ‖ u64 height
	tagAdopt  = 5 // u64 number ‖ hash ‖ u64 log id
	tagOpen   = 6 // u64 Unix milliseconds; only from edition 2, so no earlier release meets one
	tagJoin   = 7 // u8 count less 1 ‖ a sequenced frame; likewise
	tagStamp  = 8 // u64 basis ‖ u64 paid ‖ u8 lead ‖ u8 first; only from edition 4
	tagTold   = 9 // u16 size ‖ the [Step.Told] of the entry's next frame; likewise

	entryVersion = 1
	entryHead    = 1 + 8 + 8
	linkRecord   = 8 + len(merkle.Hash{}) + 8
)

var (
	le = binary.LittleEndian

	// ErrGarbled means that bytes are not an entry or a snapshot.
	ErrGarbled = errors.New("garbled record in the sequencer's log")
)

// Entry is an entry that a leader is writing. Each method adds one record.
type Entry []byte

// NewEntry begins an entry in buffer. A leader draws a session at random and
// counts its entries from 0.
func NewEntry(buffer []byte, session, serial uint64) Entry {
	return le.AppendUint64(le.AppendUint64(append(buffer[:0], entryVersion), session), serial)
}

// Empty reports whether the entry has no records.
func (e Entry) Empty() bool { return len(e) == entryHead }

// Frame accepts the transactions of a sequenced frame.
func (e *Entry) Frame(data []byte) { *e = append(append(*e, tagFrame), data...) }

// Told comes before a frame, and is at most [MaxTold] bytes.
func (e *Entry) Told(data []byte) {
	if len(data) > 0 {
		*e = append(le.AppendUint16(append(*e, tagTold), uint16(len(data))), data...)
	}
}

// Join has the open chunk's last count frames posted as this one, which holds the same transactions in the same order.
func (e *Entry) Join(count int, data []byte) {
	*e = append(append(*e, tagJoin, byte(count-1)), data...)
}

// Inbox begins a new chunk, which asks for inbox items through this one.
func (e *Entry) Inbox(item uint64) { *e = le.AppendUint64(append(*e, tagInbox), item) }

// Open says that the leader takes transactions now.
func (e *Entry) Open(now time.Time) {
	*e = le.AppendUint64(append(*e, tagOpen), uint64(now.UnixMilli()))
}

// Cut ends the open chunk, if there is one.
func (e *Entry) Cut() { *e = append(*e, tagCut) }

// Posted drops the chunks through this one, which the block at height holds.
// It does nothing unless the log has a chunk with that number and hash.
func (e *Entry) Posted(chunk Link, height uint64) { e.link(tagPosted, chunk, height) }

// Adopt moves the unposted chunks behind one that is not the log's own, and gives the log a new id.
func (e *Entry) Adopt(chunk Link, id uint64) { e.link(tagAdopt, chunk, id) }

// Rename gives the log a new id, and changes nothing else. Head must be the log's.
func (e *Entry) Rename(head Link, id uint64) { e.Adopt(head, id) }

func (e *Entry) link(tag byte, chunk Link, number uint64) {
	*e = le.AppendUint64(append(le.AppendUint64(append(*e, tag), chunk.Number), chunk.Hash[:]...), number)
}

// Apply applies a committed entry, and keeps pointers into it. It ignores one
// that is not the next of the newest session: its leader made it in the belief
// that entries were there which are not. After an error the log is of no use.
func (l *Log) Apply(entry []byte) (applied bool, err error) {
	if len(entry) > 0 && entry[0] > entryVersion {
		return false, fmt.Errorf("the sequencer's log has an entry of version %d, and this release reads up to %d", entry[0], entryVersion)
	}
	if len(entry) < entryHead || entry[0] != entryVersion {
		return false, ErrGarbled
	}
	session, serial := le.Uint64(entry[1:]), le.Uint64(entry[9:])
	if serial != 0 && (session != l.session || serial != l.serial+1) {
		return false, nil
	}
	l.session, l.serial = session, serial
	if l.ID == 0 {
		l.ID = session
	}
	return true, l.applyRecords(entry[entryHead:])
}

func (l *Log) applyRecords(records []byte) error {
	var told []byte
	for len(records) > 0 {
		tag, rest := records[0], records[1:]
		header, _ := frame.ReadHeader(rest)
		var size int
		switch {
		case tag == tagFrame && len(rest) >= header.Size():
			size = header.Size()
			l.add(Step{Frame: rest[:size:size], Told: told})
			told = nil
		case tag == tagTold && len(rest) >= 2 && len(rest) >= 2+int(le.Uint16(rest)):
			size = 2 + int(le.Uint16(rest))
			told = rest[2:size:size]
		case tag == tagJoin && len(rest) > 0:
			header, _ = frame.ReadHeader(rest[1:])
			size = 1 + header.Size()
			if len(rest) < size || !l.join(Join{int(rest[0]) + 1, rest[1:size:size]}) {
				return fmt.Errorf("%w: a frame is not of those that it joins", ErrGarbled)
			}
		case tag == tagInbox && len(rest) >= 8:
			size = 8
			l.cut()
			l.add(Step{Inbox: le.Uint64(rest)})
		case tag == tagOpen && len(rest) >= 8:
			size, l.Open = 8, int64(le.Uint64(rest))
		case tag == tagStamp && len(rest) >= stampRecord:
			l.cut()
			size, l.Stamp = stampRecord, readStamp(rest)
		case tag == tagCut:
			l.cut()
		case tag == tagPosted && len(rest) >= linkRecord:
			size = linkRecord
			l.drop(Link{le.Uint64(rest), merkle.Hash(rest[8:])}, le.Uint64(rest[size-8:]))
		case tag == tagAdopt && len(rest) >= linkRecord:
			size = linkRecord
			l.adopt(Link{le.Uint64(rest), merkle.Hash(rest[8:])}, le.Uint64(rest[size-8:]))
		default:
			return fmt.Errorf("%w: tag %d with %d bytes left", ErrGarbled, tag, len(rest))
		}
		records = rest[size:]
	}
	return nil
}

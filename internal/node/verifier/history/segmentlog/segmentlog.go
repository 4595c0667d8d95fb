// Package segmentlog is an append-only log of records with an inverted index, which
// stays within a budget of disk by leaving its oldest part to an [Archive], or else by dropping it.
//
// History is written once, in order, at hundreds of thousands of entries a
// second, and read rarely. So nothing here is ever rewritten or compacted. The
// log is a run of segments, each of which is three files:
//
//	00000042.log    the records, each with its own checksum
//	00000042.index  sorted 8-byte entries: a term, and the offset of a record that has it
//	00000042.meta   what stays in memory: a fence and a checksum for every 4 KiB
//	                of the index, and a mark for every 64 KiB of the log
//
// The newest segment has only its log, and its index is in memory. No other's
// files stay open. A lookup costs one small read for each segment. Memory is one segment's index plus
// about a thousandth of the disk used.
//
// Records are appended a ledger block at a time, and a block is visible whole
// or not at all, also after a crash. One goroutine writes. Any number read
// from a [View], which never changes, so a reader cannot hold the writer up.
//
// Skipped blocks and damage leave gaps between segments. A view starts after
// the last gap, and what lies before it is only in [View.Older] until a [Filler] has closed it:
//
//	blocks   1        40     70        120
//	         ├────────┤ gap  ├─────────┤
//	                         Start     End
package segmentlog

import (
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	maxSegmentBytes = 64 << 20
	minSegmentBytes = 4 << 10
	// budgetParts is the fewest segments that a full budget is cut into, so that
	// dropping one loses little.
	budgetParts = 32
)

// ErrDropped means that the records wanted are older than the view's start.
var ErrDropped = errors.New("that part of history is not kept")

// Position is a point between two ledger blocks.
type Position struct {
	Height       uint64 // of the block before
	Transactions uint64 // posted up to and in that block
}

// Indexer appends a record's terms to dst. It must depend on the record alone,
// because a segment's index is rebuilt with it after a restart or damage. It is called from
// several goroutines at once.
type Indexer func(dst []Term, r *Record) ([]Term, error)

// Log is the writing end.
type Log struct {
	dir       string
	budget    int64
	room      atomic.Pointer[Room]
	view      atomic.Pointer[View]
	numbers   atomic.Uint64 // of the next segment; they say nothing of the order
	trimmed   atomic.Bool   // a segment has been dropped for room
	outOfRoom atomic.Bool

	// filling is held by each call of a filler, and to close the log. Another may then open the folder.
	filling sync.Mutex
	closed  atomic.Bool

	// mu orders changes to the view.
	mu sync.Mutex

	// writing is held to append, to mend, and to add or drop a segment.
	writing sync.Mutex
	writer  writer
	// sealing holds the result of the one segment being sealed, if there is one.
	sealing chan error
}

// Open recovers the log in dir. The caller will append the blocks after start
// that it lacks, so it ends there or later.
func Open(dir string, budget int64, start Position, indexer Indexer, archived Archived) (*Log, error) {
	if err := disk.MkdirAll(dir); err != nil {
		return nil, err
	}
	l := &Log{dir: dir, budget: budget, writer: writer{indexer: indexer}}
	l.room.Store(new(Room))
	l.view.Store(newView(nil, archived))
	if err := l.load(start); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// Absent returns a closed log that holds nothing, and so starts and ends at one position.
func Absent(at Position) *Log {
	l := new(Log)
	l.closed.Store(true)
	l.room.Store(new(Room))
	l.view.Store(newView([]segment{{files: new(files), start: at, end: at}}, Archived{}))
	return l
}

// View returns the log as it is now.
func (l *Log) View() *View { return l.view.Load() }

// put adds a segment, or replaces the one with its number.
func (l *Log) put(s segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := without(l.View().all, s.number)
	i := len(all)
	for i > 0 && all[i-1].start.Height > s.start.Height {
		i--
	}
	l.view.Store(newView(slices.Insert(all, i, s), l.View().archived))
}

// drop takes a segment out of the view, and deletes it.
func (l *Log) drop(s segment) error {
	l.mu.Lock()
	l.view.Store(newView(without(l.View().all, s.number), l.View().archived))
	l.mu.Unlock()
	return errors.Join(s.close(), s.remove())
}

func without(segments []segment, number uint64) []segment {
	return slices.DeleteFunc(slices.Clone(segments), func(s segment) bool { return s.number == number })
}

// Append adds the next block's records. The last, and no other, must be of
// kind [BlockEnd]. After any error but [ErrNoRoom] the log may only be closed.
func (l *Log) Append(records []Record) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.trim(); err != nil { // others may have filled the disk
		return err
	} else if l.OutOfRoom() {
		return ErrNoRoom
	}
	open := *l.View().last()
	if err := l.writer.write(&open, records); err != nil {
		return err
	}
	l.put(open)
	if !l.isFull(&open) {
		return nil
	}
	return l.roll(open.end)
}

func (l *Log) isFull(s *segment) bool {
	return s.size >= min(max(l.budget/budgetParts, minSegmentBytes), maxSegmentBytes)
}

// Skip goes on from a later position, and leaves a gap.
func (l *Log) Skip(to Position) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.roll(to)
}

// roll starts a new segment, and seals the last one meanwhile.
func (l *Log) roll(start Position) error {
	if err := l.awaitSeal(); err != nil {
		return err
	}
	full := *l.View().last()
	if err := l.begin(start); err != nil {
		return err
	}
	if full.isEmpty() {
		return l.drop(full)
	}
	if err := l.trim(); err != nil {
		return err
	}
	done := make(chan error, 1)
	l.sealing = done
	go func() {
		err := full.seal()
		if err == nil {
			l.put(full)
		}
		done <- err
	}()
	return nil
}

func (l *Log) awaitSeal() error {
	done := l.sealing
	if done == nil {
		return nil
	}
	l.sealing = nil
	return <-done
}

func (l *Log) create(start Position) (segment, error) {
	return create(l.dir, l.numbers.Add(1)-1, start)
}

func (l *Log) begin(start Position) error {
	s, err := l.create(start)
	if err == nil {
		l.put(s)
	}
	return err
}

// Sync makes every block appended so far survive a power loss. Any goroutine may call it.
func (l *Log) Sync() error {
	for _, s := range l.View().all {
		if s.log == nil {
			continue
		}
		if err := disk.SyncGently(s.log, s.size); err != nil && !errors.Is(err, os.ErrClosed) {
			return err
		}
	}
	return nil
}

// Close closes the files, and with them every view.
func (l *Log) Close() error {
	l.filling.Lock()
	defer l.filling.Unlock()
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.closed.Swap(true) {
		return nil
	}
	err := l.awaitSeal()
	for _, s := range l.View().all {
		s.gone.Store(true)
		err = errors.Join(err, s.close())
	}
	return err
}

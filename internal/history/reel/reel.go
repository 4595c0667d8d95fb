// Package reel is an append-only log of records with an inverted index, which
// drops its oldest part to stay within a budget of disk.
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
// The newest segment has only its log, and its index is in memory. A lookup
// costs one small read for each segment. Memory is one segment's index plus
// about a thousandth of the disk used.
//
// Records are appended a ledger block at a time, and a block is visible whole
// or not at all, also after a crash. One goroutine writes. Any number read
// from a [View], which never changes, so a reader cannot hold the writer up.
package reel

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/durable"
)

const (
	maxSegmentBytes = 64 << 20
	minSegmentBytes = 4 << 10
	// budgetParts is the fewest segments that a full budget is cut into, so that
	// dropping one loses little.
	budgetParts = 32
)

// ErrDropped means that the records wanted are older than the oldest kept.
var ErrDropped = errors.New("that part of history is no longer kept")

// Position is a point between two ledger blocks.
type Position struct {
	Height       uint64 // of the block before
	Transactions uint64 // posted up to and in that block
}

// Indexer appends a record's terms to dst. It must depend on the record alone,
// because the newest segment's index is rebuilt with it after a restart.
type Indexer func(dst []Term, r *Record) ([]Term, error)

// Log is the writing end of a reel.
type Log struct {
	dir     string
	budget  int64
	reserve int64 // see [Log.LeaveFree]
	indexer Indexer
	view    atomic.Pointer[View]

	// mu orders the writer's changes to the view and the sealer's.
	mu sync.Mutex
	// sealing holds the result of the one segment being sealed, if there is one.
	sealing chan error

	buffer []byte
	terms  []Term
}

// Open recovers the log in dir. A new one starts at the given position.
func Open(dir string, budget int64, start Position, indexer Indexer) (*Log, error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	l := &Log{dir: dir, budget: budget, indexer: indexer}
	segments, err := l.load()
	l.view.Store(&View{segments: segments})
	switch {
	case err != nil:
	case len(segments) == 0:
		err = l.begin(start)
	case segments[len(segments)-1].sealed != nil:
		err = l.begin(l.View().End())
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// LeaveFree makes the log drop its oldest part, whatever its budget, while the disk has fewer bytes free.
func (l *Log) LeaveFree(bytes int64) { l.reserve = bytes }

// tooLarge spares the open segment and the one that is being sealed.
func (l *Log) tooLarge(v *View) bool {
	if len(v.segments) <= 2 {
		return false
	}
	free, err := durable.FreeBytes(l.dir)
	return v.Bytes() > l.budget || err == nil && free < l.reserve
}

// View returns the log as it is now.
func (l *Log) View() *View { return l.view.Load() }

func (l *Log) update(change func(segments []segment) []segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.view.Store(&View{segments: change(slices.Clone(l.View().segments))})
}

// Append adds the next block's records. The last, and no other, must be of
// kind [BlockEnd]. After an error the log may only be closed.
func (l *Log) Append(records []Record) error {
	open := *l.View().last()
	at := open.size
	l.buffer = l.buffer[:0]
	for i := range records {
		before := len(l.buffer)
		l.buffer = records[i].append(l.buffer)
		if err := l.note(&open, &records[i], int64(len(l.buffer)-before)); err != nil {
			return err
		}
	}
	if _, err := open.log.WriteAt(l.buffer, at); err != nil {
		return err
	}
	l.update(func(segments []segment) []segment {
		segments[len(segments)-1] = open
		return segments
	})
	if open.size < min(max(l.budget/budgetParts, minSegmentBytes), maxSegmentBytes) {
		return nil
	}
	return l.roll(open)
}

// note extends s by a record of the given size.
func (l *Log) note(s *segment, r *Record, size int64) (err error) {
	if s.size+size > maxOffset {
		return fmt.Errorf("the history of block %d passes %d bytes", r.Height, maxOffset)
	}
	if l.terms, err = l.indexer(l.terms[:0], r); err != nil {
		return err
	}
	s.growing.add(l.terms, s.size)
	if len(s.marks) == 0 || s.size >= s.marks[len(s.marks)-1].Offset+markBytes {
		s.marks = append(s.marks, mark{Offset: s.size, First: r.First})
	}
	s.size += size
	if r.Kind == BlockEnd {
		s.end = Position{Height: r.Height, Transactions: r.First}
	}
	return nil
}

// roll starts a new segment, and seals the full one meanwhile.
func (l *Log) roll(full segment) error {
	if err := l.awaitSeal(); err != nil {
		return err
	}
	if err := l.begin(full.end); err != nil {
		return err
	}
	if err := l.dropOldest(l.tooLarge); err != nil {
		return err
	}
	done := make(chan error, 1)
	l.sealing = done
	go func() {
		err := full.seal()
		if err == nil {
			l.update(func(segments []segment) []segment {
				segments[len(segments)-2] = full
				return segments
			})
		}
		done <- err
	}()
	return nil
}

func (l *Log) awaitSeal() error {
	done := l.sealing
	if l.sealing = nil; done == nil {
		return nil
	}
	return <-done
}

func (l *Log) begin(start Position) error {
	var number uint64
	if v := l.View(); len(v.segments) > 0 {
		number = v.last().number + 1
	}
	s, err := create(l.dir, number, start)
	if err == nil {
		l.update(func(segments []segment) []segment { return append(segments, s) })
	}
	return err
}

func (l *Log) dropOldest(while func(*View) bool) error {
	for while(l.View()) {
		oldest := l.View().segments[0]
		l.update(func(segments []segment) []segment { return segments[1:] })
		if err := errors.Join(oldest.close(), remove(oldest.path)); err != nil {
			return err
		}
	}
	return nil
}

// Restart drops everything, and goes on from a later position.
func (l *Log) Restart(start Position) error {
	if err := l.awaitSeal(); err != nil {
		return err
	}
	old := l.View().segments
	s, err := create(l.dir, old[len(old)-1].number+1, start)
	if err != nil {
		return err
	}
	l.update(func([]segment) []segment { return []segment{s} })
	for i := range old {
		err = errors.Join(err, old[i].close(), remove(old[i].path))
	}
	return errors.Join(err, durable.SyncDir(l.dir))
}

// Sync makes every block appended so far survive a power loss. Any goroutine may call it.
func (l *Log) Sync() error {
	for _, s := range l.View().segments {
		if s.sealed != nil {
			continue
		}
		if err := s.log.Sync(); err != nil && !errors.Is(err, os.ErrClosed) {
			return err
		}
	}
	return nil
}

// Close closes the files, and with them every view.
func (l *Log) Close() error {
	err := l.awaitSeal()
	for _, s := range l.View().segments {
		err = errors.Join(err, s.close())
	}
	return err
}

// load opens the segments on disk, and mends what a crash can leave: a torn
// last block, an unsealed segment, or files of one that was being dropped.
func (l *Log) load() (segments []segment, err error) {
	numbers, err := sweep(l.dir)
	if err != nil {
		return nil, err
	}
	for i, number := range numbers {
		s, err := l.open(number)
		if err != nil {
			return segments, err
		}
		if n := len(segments); n > 0 && segments[n-1].end != s.start {
			// What came before the hole is of no use to a reader, who is promised no gaps.
			for _, old := range segments {
				err = errors.Join(err, old.close(), remove(old.path))
			}
			segments = nil
		}
		if err == nil && s.sealed == nil && i < len(numbers)-1 {
			var whole bool
			if whole, err = l.continues(&s, numbers[i+1]); err == nil && !whole {
				// A power loss tore this segment, and the later ones were never synced.
				for _, later := range slices.Backward(numbers[i+1:]) {
					err = errors.Join(err, remove(segmentPath(l.dir, later)))
				}
				return append(segments, s), err
			} else if err == nil {
				err = s.seal()
			}
		}
		if segments = append(segments, s); err != nil {
			return segments, err
		}
	}
	return segments, nil
}

func (l *Log) continues(s *segment, next uint64) (bool, error) {
	file, start, err := openLog(segmentPath(l.dir, next))
	if err != nil {
		return false, err
	}
	return start == s.end, file.Close()
}

// sweep removes files that belong to no log, and lists the segments in order.
func sweep(dir string) (numbers []uint64, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		var number uint64
		var kind string
		if _, err := fmt.Sscanf(entry.Name(), "%d.%s", &number, &kind); err != nil {
			continue
		}
		if kind == "log" {
			numbers = append(numbers, number)
		} else if _, err := os.Stat(segmentPath(dir, number) + ".log"); errors.Is(err, os.ErrNotExist) || filepath.Ext(kind) == ".tmp" {
			if err := os.Remove(filepath.Join(dir, entry.Name())); err != nil {
				return nil, err
			}
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

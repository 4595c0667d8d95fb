// Package wal keeps Raft's log in append-only files.
//
// An append is one write, and several may share a sync. The files are the only record of what the
// log holds, so a crash cannot leave it at odds with an index. Every entry has a
// checksum, which is checked when the log is opened and at each read.
package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// Log is a [raft.LogStore] that holds consecutive entries. After an error from
// a write, it must be opened again.
type Log struct {
	dir          string
	segmentBytes int

	writing sync.Mutex // held by whoever changes the end of the log
	buffer  []byte
	syncing sync.Mutex
	failure error // of a sync

	mu       sync.RWMutex
	segments []*segment // none is empty
}

// Open opens the log in dir, and drops the end of a write that a crash cut short.
// It begins a new file once one has segmentBytes.
func Open(dir string, segmentBytes int) (*Log, error) { return OpenAfter(dir, segmentBytes, 0) }

// OpenAfter is [Open] for a caller that can do without the entries up to spare. A copy that ran while those were being deleted can lack any of their files.
func OpenAfter(dir string, segmentBytes int, spare uint64) (*Log, error) {
	if err := disk.MkdirAll(dir); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	files = slices.DeleteFunc(files, func(file os.DirEntry) bool { return filepath.Ext(file.Name()) != ".wal" })
	l := &Log{dir: dir, segmentBytes: segmentBytes}
	for i, file := range files {
		if err := l.load(file.Name(), i == len(files)-1, spare); err != nil {
			return nil, errors.Join(fmt.Errorf("%s: %w", filepath.Join(dir, file.Name()), err), l.Close())
		}
	}
	// A process that was killed may have left files that are not on disk yet.
	return l, disk.SyncDir(dir)
}

func (l *Log) load(name string, newest bool, spare uint64) (err error) {
	s, path := new(segment), filepath.Join(l.dir, name)
	if read, err := fmt.Sscanf(name, "%d-%x.wal", &s.first, &s.salt); read == 0 {
		return err
	}
	if _, last := l.bounds(); last != 0 && s.first != last+1 {
		if s.first <= last || s.first > spare+1 {
			return fmt.Errorf("%w: the file before it ends with entry %d", disk.ErrDamaged, last)
		} else if err := l.deleteFrom(0); err != nil {
			return err
		}
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := s.scan(content, newest); err != nil {
		return err
	}
	if len(s.ends) == 0 {
		return disk.Remove(path)
	}
	if s.file, err = disk.OpenFile(path, os.O_RDWR, 0); err != nil {
		return err
	}
	l.segments = append(l.segments, s)
	if newest {
		return s.settle(content)
	}
	return nil
}

// Close closes the files.
func (l *Log) Close() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

func (l *Log) bounds() (first, last uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.segments) == 0 {
		return 0, 0
	}
	return l.segments[0].first, l.segments[len(l.segments)-1].next() - 1
}

// FirstIndex returns the first entry's index, or 0 if there is none.
func (l *Log) FirstIndex() (uint64, error) {
	first, _ := l.bounds()
	return first, nil
}

// LastIndex returns the last entry's index, or 0 if there is none.
func (l *Log) LastIndex() (uint64, error) {
	_, last := l.bounds()
	return last, nil
}

// IsMonotonic makes Raft empty the log when it installs a snapshot.
func (*Log) IsMonotonic() bool { return true }

// GetLog reads an entry, or returns [raft.ErrLogNotFound].
func (l *Log) GetLog(index uint64, entry *raft.Log) error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range slices.Backward(l.segments) {
		if index < s.first || index >= s.next() {
			continue
		}
		data := make([]byte, s.offset(index+1)-s.offset(index))
		if _, err := s.file.ReadAt(data, int64(s.offset(index))); err != nil {
			return fmt.Errorf("entry %d: %w", index, err)
		}
		if size, _ := s.decodeRecord(data, entry); size == 0 || entry.Index != index {
			return fmt.Errorf("%s: entry %d fails its checksum", s.file.Name(), index)
		}
		return nil
	}
	return raft.ErrLogNotFound
}

// StoreLog is [Log.StoreLogs] for one entry.
func (l *Log) StoreLog(entry *raft.Log) error { return l.StoreLogs([]*raft.Log{entry}) }

// StoreLogs appends entries, and returns once they are on disk.
func (l *Log) StoreLogs(entries []*raft.Log) error {
	if err := l.Append(entries); err != nil {
		return err
	}
	return l.Sync()
}

// newest returns a copy of the last segment, and the segment itself or nil.
func (l *Log) newest() (segment, *segment) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.segments) == 0 {
		return segment{}, nil
	}
	s := l.segments[len(l.segments)-1]
	return *s, s
}

// Append adds entries, which can be read at once and are on disk after the next Sync.
func (l *Log) Append(entries []*raft.Log) (err error) {
	if len(entries) == 0 {
		return nil
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	tail, s := l.newest()
	first := entries[0].Index
	if s != nil && first != tail.next() {
		return fmt.Errorf("entry %d does not follow entry %d", first, tail.next()-1)
	}
	at, data := 0, l.buffer[:0]
	if s != nil && tail.offset(first) < l.segmentBytes {
		at = tail.offset(first)
	} else {
		if s, err = l.create(first); err != nil {
			return err
		}
		tail, data = *s, le.AppendUint32(append(data, magic...), version)
	}
	for _, entry := range entries {
		data = tail.appendRecord(data, entry, tail.synced)
		tail.ends = append(tail.ends, at+len(data))
	}
	data = tail.fillAhead(data, at, l.segmentBytes)
	l.buffer = data
	if _, err := s.file.WriteAt(data, int64(at)); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s.ends, s.filled = tail.ends, tail.filled
	if at == 0 {
		l.segments = append(l.segments, s)
	}
	return nil
}

// create makes an empty file, once the one before is whole on disk (fault R2).
func (l *Log) create(first uint64) (*segment, error) {
	if err := l.Sync(); err != nil {
		return nil, err
	}
	salt := rand.Uint32()
	file, err := disk.OpenFile(filepath.Join(l.dir, fmt.Sprintf("%020d-%08x.wal", first, salt)), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return &segment{file: file, first: first, salt: salt}, disk.SyncDir(l.dir)
}

// Sync returns once all that was appended before the call is on disk. Appends may go on meanwhile.
func (l *Log) Sync() error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	tail, s := l.newest()
	if s == nil || l.failure != nil || tail.synced == tail.offset(tail.next()) {
		return l.failure
	}
	// A second sync can succeed though the first lost data.
	l.failure = s.file.Sync()
	if l.failure != nil {
		return l.failure
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s.synced = tail.offset(tail.next())
	return nil
}

// Synced reports whether the entries that the log holds through index are on disk.
func (l *Log) Synced(index uint64) bool {
	tail, s := l.newest()
	return s == nil || index < tail.first || tail.synced >= tail.offset(min(index, tail.next()-1)+1)
}

// DeleteRange removes the start or the end of the log. Of the start it removes
// whole files only. A crash leaves consecutive entries.
func (l *Log) DeleteRange(from, through uint64) error {
	if _, last := l.bounds(); last != 0 && through >= last {
		return l.deleteFrom(from)
	}
	for {
		l.mu.Lock()
		if len(l.segments) < 2 || l.segments[0].first < from || l.segments[0].next() > through+1 {
			l.mu.Unlock()
			return nil
		}
		s := l.segments[0]
		l.segments = l.segments[1:]
		l.mu.Unlock()
		if err := l.remove(s); err != nil {
			return err
		}
	}
}

func (l *Log) deleteFrom(index uint64) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range slices.Backward(l.segments) {
		if s.first < index {
			return s.cut(min(index, s.next()))
		}
		l.segments = l.segments[:len(l.segments)-1]
		if err := l.remove(s); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) remove(s *segment) error {
	return errors.Join(s.file.Close(), disk.Remove(s.file.Name()), disk.SyncDir(l.dir))
}

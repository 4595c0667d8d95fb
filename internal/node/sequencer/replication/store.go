package replication

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell/quayside/internal/node/sequencer/wal"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// store is Raft's disk. It stops the node at the first error, where Raft would
// retry for ever or panic.
type store struct {
	*wal.Log
	ballot
	snapshots *snapshots
	dir       string
	stop      func(error)
	leading   func() bool // this node leads, and needs a follower to commit

	writing          sync.Map     // the *time.Time at which each write in progress began
	lastSync         atomic.Int64 // how long it took
	appended, synced clock.Signal
	syncTime         prometheus.Histogram
}

func openStore(dir string, segmentBytes int, stop func(error)) (*store, error) {
	// A process that was killed may have left a snapshot whose name is not on disk yet.
	if err := errors.Join(disk.MkdirAll(dir), disk.SyncDir(dir)); err != nil {
		return nil, err
	}
	s := &store{dir: dir, stop: stop, leading: func() bool { return false }, path: filepath.Join(dir, "ballot")}
	s.syncTime = prometheus.NewHistogram(prometheus.HistogramOpts{Name: "sync_seconds",
		Help: "Time to sync the log.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 13)})
	if err := s.load(); err != nil {
		return nil, s.damaged(err)
	}
	var err error
	if s.snapshots, err = openSnapshots(filepath.Join(dir, "snapshot")); err != nil {
		return nil, s.damaged(err)
	}
	if err := migrateSnapshots(dir, s.snapshots); err != nil {
		return nil, s.damaged(err)
	}
	if s.Log, err = wal.OpenAfter(filepath.Join(dir, "log"), segmentBytes, s.snapshots.position().Index); err != nil {
		return nil, s.damaged(err)
	}
	if err := s.alignWithSnapshot(); err != nil {
		return nil, s.damaged(errors.Join(err, s.Close()))
	}
	return s, nil
}

func (s *store) damaged(err error) error {
	return fmt.Errorf("cannot read the Raft log in %s: %w; start the node again, and if that fails too, delete that folder: "+
		"it will copy the log from its peers", s.dir, err)
}

// alignWithSnapshot finishes a snapshot install that a crash cut short, by
// dropping the log that the snapshot replaced (fault R3).
func (s *store) alignWithSnapshot() error {
	snapshot := s.snapshots.position()
	first, firstErr := s.FirstIndex()
	last, lastErr := s.LastIndex()
	switch {
	case firstErr != nil || lastErr != nil || last == 0:
		return errors.Join(firstErr, lastErr)
	case first > snapshot.Index+1:
		return fmt.Errorf("%w: entries %d to %d are in neither the log nor a snapshot", disk.ErrDamaged, snapshot.Index+1, first-1)
	case first > snapshot.Index:
		return nil
	case last >= snapshot.Index:
		var entry raft.Log
		if err := s.Log.GetLog(snapshot.Index, &entry); err != nil || entry.Term == snapshot.Term {
			return err
		}
	}
	return s.Log.DeleteRange(first, last)
}

// holds reports whether the node has a committed entry, and so all before it.
func (s *store) holds(committed Position) bool {
	var entry raft.Log
	inLog := s.Log.GetLog(committed.Index, &entry) == nil && entry.Term == committed.Term
	return inLog || committed.Index <= s.snapshots.position().Index
}

// standing returns the term and the end of the log as they are on disk. It
// reads the log first: an install writes its snapshot before it drops the log.
func (s *store) standing() (term uint64, end Position, err error) {
	last, err := s.LastIndex()
	if err != nil {
		return 0, end, err
	}
	if last > 0 {
		var entry raft.Log
		if err := s.Log.GetLog(last, &entry); err != nil {
			return 0, end, err
		}
		end = Position{Term: entry.Term, Index: entry.Index}
	}
	snapshot := s.snapshots.position()
	term, err = s.GetUint64([]byte(termKey))
	return term, later(end, snapshot), err
}

// halt stops the node and ends the calling goroutine, which is one of Raft's,
// so that it acts on nothing more.
func (s *store) halt(err error) {
	s.stop(err)
	runtime.Goexit()
}

// write makes a change to the disk, and times it. A frozen file system holds up any kind, and not only a sync.
func (s *store) write(change func() error) error {
	began := new(time.Now())
	s.writing.Store(began, nil)
	defer s.writing.Delete(began)
	defer stage.Start("raft_log").Wait(stage.Disk).Stop()
	if err := change(); err != nil {
		s.halt(fmt.Errorf("cannot write the Raft log in %s: %w", s.dir, err))
	}
	return nil
}

func (s *store) GetLog(index uint64, entry *raft.Log) error {
	err := s.Log.GetLog(index, entry)
	if err != nil && !errors.Is(err, raft.ErrLogNotFound) {
		s.halt(s.damaged(err))
	}
	return err
}

func (s *store) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

// StoreLogs returns before a leader's entries are on disk, so that its sync and
// its followers' overlap. Raft then counts them too early, so the transport holds
// back every acknowledgement, given or received, until they are.
func (s *store) StoreLogs(entries []*raft.Log) error {
	if err := s.write(func() error { return s.Append(entries) }); err != nil {
		return err
	}
	if !s.leading() {
		return s.sync()
	}
	s.appended.Notify()
	return nil
}

func (s *store) sync() error {
	began := time.Now()
	err := s.write(s.Sync)
	s.lastSync.Store(int64(time.Since(began)))
	s.syncTime.Observe(time.Since(began).Seconds())
	s.synced.Notify()
	return err
}

// keepSynced syncs a leader's entries until ctx ends.
func (s *store) keepSynced(ctx context.Context) {
	for ctx.Err() == nil {
		appended := s.appended.Next()
		if last, _ := s.LastIndex(); !s.Synced(last) {
			_ = s.sync() // it does not return from a failure
		}
		s.synced.Notify()
		select {
		case <-appended:
		case <-ctx.Done():
		}
	}
}

// awaitSynced returns once the entries through index are on disk.
func (s *store) awaitSynced(ctx context.Context, index uint64) error {
	for synced := s.synced.Next(); !s.Synced(index); synced = s.synced.Next() {
		select {
		case <-synced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (s *store) DeleteRange(first, last uint64) error {
	return s.write(func() error { return s.Log.DeleteRange(first, last) })
}

func (s *store) Set(key, value []byte) error {
	return s.write(func() error { return s.update(func() { s.stored.Texts[string(key)] = value }) })
}

func (s *store) SetUint64(key []byte, value uint64) error {
	return s.write(func() error { return s.update(func() { s.stored.Numbers[string(key)] = value }) })
}

// slowness returns how long the disk takes at present.
func (s *store) slowness() time.Duration {
	return max(s.stalledFor(), time.Duration(s.lastSync.Load()))
}

// stalledFor returns how long the oldest write in progress has taken so far.
func (s *store) stalledFor() (longest time.Duration) {
	for began := range s.writing.Range {
		longest = max(longest, time.Since(*began.(*time.Time)))
	}
	return longest
}

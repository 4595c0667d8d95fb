package quorum

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/sequencer/wal"
	"github.com/tidewell/quayside/internal/wake"
)

// store is Raft's disk. It stops the node at the first error, where Raft would
// retry for ever or panic.
type store struct {
	*wal.Log
	ballot
	snapshots *raft.FileSnapshotStore
	dir       string
	stop      func(error)
	leading   func() bool // this node leads, and needs a follower to commit

	syncingSince     atomic.Pointer[time.Time] // nil between syncs
	lastSync         atomic.Int64              // how long it took
	appended, synced wake.Signal
	syncTime         prometheus.Histogram
}

func openStore(dir string, segmentBytes int, log hclog.Logger, stop func(error)) (*store, error) {
	snapshotDir := filepath.Join(dir, "snapshots")
	if err := durable.MkdirAll(snapshotDir); err != nil {
		return nil, err
	}
	unfinished, _ := filepath.Glob(filepath.Join(snapshotDir, "*.tmp")) // the pattern is well formed
	for _, path := range unfinished {
		if err := os.RemoveAll(path); err != nil {
			return nil, err
		}
	}
	s := &store{dir: dir, stop: stop, leading: func() bool { return false }, ballot: ballot{path: filepath.Join(dir, "ballot")}}
	s.syncTime = prometheus.NewHistogram(prometheus.HistogramOpts{Name: "sync_seconds",
		Help: "Time to sync the log.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 13)})
	if err := s.load(); err != nil {
		return nil, s.damaged(err)
	}
	var err error
	if s.snapshots, err = raft.NewFileSnapshotStoreWithLogger(dir, 1, log); err != nil {
		return nil, err
	}
	if err := s.checkSnapshots(snapshotDir); err != nil {
		return nil, s.damaged(err)
	}
	if s.Log, err = wal.Open(filepath.Join(dir, "log"), segmentBytes); err != nil {
		return nil, s.damaged(err)
	}
	if err := s.alignWithSnapshot(); err != nil {
		return nil, errors.Join(s.damaged(err), s.Close())
	}
	return s, nil
}

func (s *store) damaged(err error) error {
	return fmt.Errorf("cannot read the Raft log in %s: %w; if it is damaged, delete that folder and start the node again, "+
		"and it will copy the log from its peers", s.dir, err)
}

// checkSnapshots checks the newest snapshot's description, which has no checksum,
// against what else is known. Raft passes over one that it cannot read.
func (s *store) checkSnapshots(dir string) error {
	folders, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	var newest string
	var at Position
	for _, folder := range folders {
		var p Position
		if _, err := fmt.Sscanf(folder.Name(), "%d-%d-", &p.Term, &p.Index); err == nil && !p.before(at) {
			newest, at = folder.Name(), p
		}
	}
	if newest == "" {
		return nil
	}
	meta, state, err := s.snapshots.Open(newest)
	if err != nil {
		return fmt.Errorf("snapshot %s: %w", newest, err)
	}
	defer state.Close()
	size, err := io.Copy(io.Discard, state)
	if err == nil && (meta.ID != newest || (Position{meta.Term, meta.Index}) != at || meta.Size != size ||
		meta.Version != raft.SnapshotVersionMax || meta.ConfigurationIndex != 1) { // the group is set by the first entry, for good
		err = fmt.Errorf("snapshot %s has a description that does not fit it", newest)
	}
	return err
}

// alignWithSnapshot finishes a snapshot install that a crash cut short, by
// dropping the log that the snapshot replaced (fault R3).
func (s *store) alignWithSnapshot() error {
	snapshot, err := s.snapshotPosition()
	if err != nil {
		return err
	}
	first, firstErr := s.FirstIndex()
	last, lastErr := s.LastIndex()
	switch {
	case firstErr != nil || lastErr != nil || last == 0:
		return errors.Join(firstErr, lastErr)
	case first > snapshot.Index+1:
		return fmt.Errorf("entries %d to %d are in neither the log nor a snapshot", snapshot.Index+1, first-1)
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

func (s *store) snapshotPosition() (Position, error) {
	list, err := s.snapshots.List()
	if err != nil || len(list) == 0 {
		return Position{}, err
	}
	return Position{Term: list[0].Term, Index: list[0].Index}, nil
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
	snapshot, err := s.snapshotPosition()
	if err != nil {
		return 0, end, err
	}
	term, err = s.GetUint64([]byte(termKey))
	return term, later(end, snapshot), err
}

// halt stops the node and ends the calling goroutine, which is one of Raft's,
// so that it acts on nothing more.
func (s *store) halt(err error) {
	s.stop(err)
	runtime.Goexit()
}

func (s *store) written(err error) error {
	if err != nil {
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
	if err := s.written(s.Append(entries)); err != nil {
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
	s.syncingSince.Store(&began)
	err := s.written(s.Sync())
	s.syncingSince.CompareAndSwap(&began, nil)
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
	return s.written(s.Log.DeleteRange(first, last))
}

func (s *store) Set(key, value []byte) error {
	return s.written(s.update(func() { s.stored.Texts[string(key)] = value }))
}

func (s *store) SetUint64(key []byte, value uint64) error {
	return s.written(s.update(func() { s.stored.Numbers[string(key)] = value }))
}

// slowness returns how long a sync takes at present.
func (s *store) slowness() time.Duration {
	return max(s.stalledFor(), time.Duration(s.lastSync.Load()))
}

// stalledFor returns how long the sync in progress has taken so far.
func (s *store) stalledFor() time.Duration {
	if since := s.syncingSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

package replication

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// A snapshot's file holds a line of JSON that describes it, and then the state.
var snapshotFormat = disk.Format{Name: "seq-snapshot", Version: 1}

const pieceBytes = 1 << 20

// snapshots is a [raft.SnapshotStore] that keeps the newest in one file, which is
// replaced whole. Raft's own store does not sync the folder that holds a snapshot.
type snapshots struct {
	path   string
	failed func(error) // told of a failure that Raft would only log

	writing sync.Mutex
	mu      sync.Mutex
	newest  *raft.SnapshotMeta // nil if there is none
}

func openSnapshots(path string) (*snapshots, error) {
	s := &snapshots{path: path, failed: func(error) {}}
	meta, _, err := s.Open("")
	if errors.Is(err, os.ErrNotExist) {
		return s, nil
	}
	s.newest = meta
	return s, err
}

// position returns the last entry that the snapshot stands for.
func (s *snapshots) position() Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newest == nil {
		return Position{}
	}
	return Position{Term: s.newest.Term, Index: s.newest.Index}
}

func (s *snapshots) List() ([]*raft.SnapshotMeta, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newest == nil {
		return nil, nil
	}
	return []*raft.SnapshotMeta{s.newest}, nil
}

// Open returns the newest snapshot, which serves wherever an older one would.
func (s *snapshots) Open(string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	data, err := snapshotFormat.ReadBytes(s.path)
	if err != nil {
		s.failed(err)
		return nil, nil, err
	}
	description, state, _ := bytes.Cut(data, []byte{'\n'})
	meta := new(raft.SnapshotMeta)
	if err := json.Unmarshal(description, meta); err != nil {
		return nil, nil, fmt.Errorf("%s: %w: %w", s.path, disk.ErrDamaged, err)
	}
	return meta, io.NopCloser(bytes.NewReader(state)), nil
}

func (s *snapshots) Create(version raft.SnapshotVersion, index, term uint64,
	group raft.Configuration, groupIndex uint64, _ raft.Transport) (raft.SnapshotSink, error) {
	return &snapshotSink{store: s, meta: raft.SnapshotMeta{Version: version, ID: fmt.Sprintf("%d-%d", term, index),
		Index: index, Term: term, Configuration: group, ConfigurationIndex: groupIndex}}, nil
}

// save keeps a snapshot, unless a later one came from the leader while it was being made.
func (s *snapshots) save(meta raft.SnapshotMeta, state ...[]byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if meta.Index <= s.position().Index {
		return nil
	}
	meta.Size = 0
	for _, piece := range state {
		meta.Size += int64(len(piece))
	}
	err := snapshotFormat.Write(s.path, func(w io.Writer) error {
		if err := json.NewEncoder(w).Encode(meta); err != nil {
			return err
		}
		for _, piece := range state {
			if _, err := w.Write(piece); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		s.failed(err)
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.newest = &meta
	return nil
}

type snapshotSink struct {
	pieces [][]byte
	store  *snapshots
	meta   raft.SnapshotMeta
	done   bool
}

// Write keeps the state in pieces. One copy of a whole backlog could not be interrupted,
// so a collection would stop every goroutine until it ended. Nor is any one sync large.
func (k *snapshotSink) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, pieceBytes) {
		k.pieces = append(k.pieces, bytes.Clone(piece))
	}
	return len(data), nil
}

func (k *snapshotSink) ID() string { return k.meta.ID }

func (k *snapshotSink) Cancel() error {
	k.done = true
	return nil
}

func (k *snapshotSink) Close() error {
	if k.done {
		return nil
	}
	k.done = true
	return k.store.save(k.meta, k.pieces...)
}

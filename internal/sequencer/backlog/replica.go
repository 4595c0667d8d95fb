package backlog

import (
	"io"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/wake"
)

// Replica is one node's copy of the log, as Raft's state machine. It holds only
// committed entries, and is rebuilt from Raft's snapshot at each start, so there
// is no applied index to keep in step (fault R1).
type Replica struct {
	// Changed fires on every entry, Cut when Chunks change, and Marked when Marks or ID do.
	Changed, Cut, Marked wake.Signal

	stop    func(error)
	current atomic.Pointer[Log]
	broken  bool
}

// NewReplica returns an empty replica, which calls stop if it cannot go on.
func NewReplica(stop func(error)) *Replica {
	r := &Replica{stop: stop}
	r.current.Store(new(Log))
	return r
}

// Log returns the committed log, which the caller must not change.
func (r *Replica) Log() *Log { return r.current.Load() }

func (r *Replica) publish(next *Log) {
	last := r.current.Swap(next)
	r.Changed.Notify()
	if last.Head != next.Head || len(last.Chunks) != len(next.Chunks) {
		r.Cut.Notify()
	}
	if last.ID != next.ID || last.Posted() != next.Posted() {
		r.Marked.Notify()
	}
}

// Apply implements [raft.FSM]. The result is true if the entry took effect.
func (r *Replica) Apply(entry *raft.Log) any {
	if r.broken {
		return false
	}
	next := *r.Log()
	applied, err := next.Apply(entry.Data)
	if err != nil {
		r.broken = true
		r.stop(err)
		return false
	}
	r.publish(&next)
	return applied
}

// Snapshot implements [raft.FSM].
func (r *Replica) Snapshot() (raft.FSMSnapshot, error) {
	if r.broken {
		return nil, ErrGarbled
	}
	return frozen{r.Log(), r.stop}, nil
}

// Restore implements [raft.FSM].
func (r *Replica) Restore(from io.ReadCloser) error {
	data, err := io.ReadAll(from)
	if err != nil {
		return err
	}
	log, err := Restore(data)
	if err != nil {
		r.broken = true
		r.stop(err)
		return err
	}
	r.publish(log)
	return nil
}

type frozen struct {
	log  *Log
	stop func(error)
}

func (frozen) Release() {}

func (f frozen) Persist(sink raft.SnapshotSink) error {
	_, err := sink.Write(f.log.Snapshot())
	if err == nil {
		err = sink.Close()
	}
	if err != nil {
		f.stop(err)
	}
	return err
}

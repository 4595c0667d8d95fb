package backlog

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/sys/clock"
)

// Replica is one node's copy of the log, as Raft's state machine. It holds only
// committed entries, and is rebuilt from Raft's snapshot at each start, so there
// is no applied index to keep in step (fault R1).
type Replica struct {
	// Changed fires on every entry, Cut when Chunks change, and Marked when Marks or ID do.
	Changed, Cut, Marked clock.Signal

	stop    func(error)
	current atomic.Pointer[Log]
	drain   atomic.Pointer[drain]
	broken  bool
}

// drain is the last time that a block took part of the backlog.
type drain struct {
	at       time.Time
	from, to Size
}

// burstSignatures take well under 100 ms to accept.
const burstSignatures = 1 << 15

// Pressure is [Size.Pressure] as if all but burstSignatures of each block's chunks
// left evenly over the next blockTime. Room that opened all at once would be taken
// in one burst, whose answers would wait for a whole block's worth of work. Holding
// back a small one gains nothing, and can leave the next block short.
func (r *Replica) Pressure(block Size, blockTime time.Duration) float64 {
	pressure := r.Log().Size.Pressure(block)
	d := r.drain.Load()
	if d == nil || d.from.Signatures-d.to.Signatures <= burstSignatures {
		return pressure
	}
	held := 1 - burstSignatures/float64(d.from.Signatures-d.to.Signatures)
	left := max(0, 1-float64(time.Since(d.at))/float64(blockTime))
	return pressure + held*left*max(0, d.from.Pressure(block)-d.to.Pressure(block))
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
	last := r.Log()
	if last.Head != next.Head {
		r.drain.Store(&drain{time.Now(), last.Size, next.Size})
	}
	r.current.Store(next)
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

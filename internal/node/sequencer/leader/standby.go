package leader

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// standbyEvery leaves a new leader a few milliseconds' work at the highest rate.
const standbyEvery = 50 * time.Millisecond

// Standby reads the committed log's tickets and sequence numbers while the node follows. A new
// leader must know those of the whole backlog, which takes 270 ms for two million transactions.
// The zero value is ready for use.
type Standby struct {
	mu      sync.Mutex
	leading bool

	sequences *sequences // nil until the log is next read
	logID     uint64
	position  uint64 // of the next step
	posted    uint64 // ticket, when the log was last read
}

// Run follows a replica until ctx ends.
func (s *Standby) Run(ctx context.Context, replica *backlog.Replica) {
	for clock.Sleep(ctx, standbyEvery) {
		s.mu.Lock()
		if !s.leading {
			s.read(replica.Log())
		}
		s.mu.Unlock()
	}
}

// read brings sequences to the end of log. It starts afresh if that is not the one it was reading, or has gone too far on.
func (s *Standby) read(log *backlog.Log) {
	if s.sequences == nil || s.logID != log.ID || s.position > log.End() || s.position < log.End() && len(log.At(s.position)) == 0 {
		s.sequences, s.logID, s.position = newSequences(log.Dropped()+1), log.ID, log.Start()
	}
	for s.position < log.End() {
		steps := log.At(s.position)
		s.sequences.read(steps)
		s.position += uint64(len(steps))
	}
	if posted := log.Posted().Ticket; posted != s.posted {
		s.sequences.tickets.forget(posted)
		s.posted = posted
	}
}

// lend gives a session the sequences at the end of log. They never come back, since it adds what may not commit.
func (s *Standby) lend(log *backlog.Log) (lent *sequences, resign func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.read(log)
	s.sequences.dropped = log.Dropped()
	lent, s.sequences, s.leading = s.sequences, nil, true
	return lent, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.leading = false
	}
}

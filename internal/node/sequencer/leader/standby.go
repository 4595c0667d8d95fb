package leader

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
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
	after     uint64 // the last ticket that it has not read
	position  uint64 // of the next step
	posted    uint64 // ticket, when the log was last read
}

// Run follows a replica until ctx ends.
func (s *Standby) Run(ctx context.Context, replica *backlog.Replica, view *posted.View) {
	for clock.Sleep(ctx, standbyEvery) {
		s.mu.Lock()
		if !s.leading {
			s.read(replica.Log())
			if signers := view.Signers(); signers != nil {
				s.sequences.prepare(signers.KeyCount())
			}
		}
		s.mu.Unlock()
	}
}

// read brings sequences to the end of log. It starts afresh if that is not the one it was reading, or has gone too far on.
func (s *Standby) read(log *backlog.Log) {
	if s.sequences == nil || s.logID != log.ID || s.position > log.End() || s.position < log.End() && len(log.At(s.position)) == 0 {
		s.sequences, s.logID, s.after, s.position = newSequences(log.Dropped()+1), log.ID, log.Dropped(), log.Start()
	}
	for s.position < log.End() {
		steps := log.At(s.position)
		s.sequences.read(steps)
		s.position += uint64(len(steps))
	}
	if last := log.Posted().Ticket; last != s.posted {
		s.sequences.tickets.forget(last)
		s.posted = last
	}
}

// suffices reports whether a posted state, which lacks chunks that the log has dropped,
// knows every key's next number with what the standby has read. A new leader then need not wait for a busy block's run.
func (s *Standby) suffices(log *backlog.Log, ran *posted.Head) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.read(log)
	return ran.Chunk.Number >= log.Adopted() && s.after <= runThrough(log, ran)
}

// runThrough returns a ticket through which the log has dropped all, and a posted state has run them.
func runThrough(log *backlog.Log, ran *posted.Head) uint64 {
	if ran.Chunk.Number >= log.Head.Number {
		return log.Dropped()
	}
	for _, mark := range slices.Backward(log.Marks) {
		if mark.Height <= ran.Height {
			return mark.Ticket
		}
	}
	return 0
}

// lend gives a session the sequences at the end of log. They never come back, since it adds what may not commit.
func (s *Standby) lend(log *backlog.Log, ran *posted.Head) (lent *sequences, resign func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.read(log)
	s.sequences.run = runThrough(log, ran)
	lent, s.sequences, s.leading = s.sequences, nil, true
	return lent, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.leading = false
	}
}

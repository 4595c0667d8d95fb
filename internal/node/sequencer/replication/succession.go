package replication

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// looksPerTimeout is how often a follower looks whether its leader has fallen silent.
	looksPerTimeout = 16
	// After 1/knockAfter of a timeout it begins to knock at the leader's port.
	knockAfter = 4
)

// call is the last request that came from a leader.
type call struct {
	at     time.Time
	leader string
}

// noteCall is called as a request arrives, so that a slow disk does not pass for a silent leader.
func (m *Member) noteCall(request *raft.AppendEntriesRequest) {
	if r := m.raft.Load(); r != nil && request.Term >= r.CurrentTerm() {
		m.called.Store(&call{time.Now(), string(request.ID)})
	}
}

// silence returns how long this node has followed a leader that says nothing, or 0.
func (m *Member) silence() time.Duration {
	last, r := m.called.Load(), m.raft.Load()
	if last == nil || r == nil || r.State() == raft.Leader {
		return 0
	}
	return time.Since(last.at)
}

// succeed shortens the election of a group of three whose leader has gone.
//
// In Raft each follower notices after one to three timeouts, and the first is refused
// until the second has. Here the two compare notes after one, and the better log stands
// at once. By then a leader that is alive would be standing down, so this starts no election
// that would not have come. It is an ordinary election, and Raft's own follows if it fails.
// If the leader's machine says that nothing listens there, they need not wait out the timeout.
func (m *Member) succeed(ctx context.Context, a, b string) {
	var stoodAfter *call
	for clock.Sleep(ctx, m.timeout/looksPerTimeout) {
		last, silence := m.called.Load(), m.silence()
		if silence < m.timeout/knockAfter || silence > 3*m.timeout || last == stoodAfter || m.Doubt() != "" || m.aside.Load() {
			continue
		}
		patience := m.timeout
		if silence < m.timeout {
			if !m.refuses(ctx, last.leader, m.timeout-silence) {
				continue
			}
			patience /= knockAfter
		}
		other := a
		if last.leader == a {
			other = b
		}
		report, err := m.ask(ctx, other, nil)
		if err != nil || report.Silence < patience || !m.outranks(other, report) {
			continue
		}
		if r := m.raft.Load(); m.called.Load() == last && r.State() == raft.Follower && m.Leader() == last.leader {
			stoodAfter = last
			m.Log.Warn("neither follower hears the leader, so this one stands for election", "leader", last.leader)
			m.Stand(ctx)
		}
	}
}

// Stand starts an election at once. Raft must be running.
func (m *Member) Stand(ctx context.Context) {
	stand := &raft.TimeoutNowRequest{ProtocolVersion: raft.ProtocolVersionMax}
	m.link.forward(ctx, raft.RPC{Command: stand, RespChan: make(chan raft.RPCResponse, 1)})
}

// refuses reports whether a peer's port is found closed within limit. A large process takes a while to die, so ask again.
func (m *Member) refuses(ctx context.Context, name string, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, err := m.ask(ctx, name, nil)
	return errors.Is(err, syscall.ECONNREFUSED)
}

// fallback is Raft's own timeout. It leaves [Member.succeed] time to go first,
// since a node that is already a candidate cannot be prompted.
func (m *Member) fallback() time.Duration { return m.timeout + m.timeout/4 }

// outranks reports whether this node has more of the log than a peer of the same term, or as much and the earlier name.
func (m *Member) outranks(name string, peer Report) bool {
	term, end, err := m.store.standing()
	return err == nil && term == peer.Term && (peer.End.before(end) || peer.End == end && m.Network.Self() < name)
}

package replication

import (
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"
)

// sureVote marks the vote of a node that is sure, in a field that Raft no longer uses.
var sureVote = []byte{1}

// lineage tells a leader whether its log holds all that was ever committed.
//
// If every disk goes back to a backup, the group agrees on an old log, and no
// disk can show it. Only memory can. A node is sure if it has its bounds from
// peers that were sure, so that a chain of running processes links it to the past.
// Sure nodes vote as if they had forgotten nothing, so a leader that a majority
// of them elected has every entry. Any other leader must tell the clients, in its
// first entry, that the past may be lost. From that entry on, all are sure again.
type lineage struct {
	raft.FSM
	sure atomic.Bool

	mu    sync.Mutex
	since uint64 // the term in which this node began, or lost its bounds
	term  uint64
	votes map[raft.ServerID]bool // that sure peers gave this node in term
	led   uint64                 // the last term of which an entry has been applied
}

// Apply implements [raft.FSM].
func (l *lineage) Apply(entry *raft.Log) any {
	result := l.FSM.Apply(entry)
	l.mu.Lock()
	defer l.mu.Unlock()
	// A node that is not sure begins above every term that it has heard of, so even that term's leader was elected since.
	if entry.Term >= l.since {
		l.sure.Store(true)
	}
	if entry.Term > l.since {
		l.led = entry.Term
	}
	return result
}

// begin says whether the node is sure until it applies an entry of term or a later one.
func (l *lineage) begin(term uint64, sure bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.since = max(l.since, term)
	l.sure.Store(sure)
}

func (l *lineage) countVote(term uint64, voter raft.ServerID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if term > l.term {
		l.term, l.votes = term, map[raft.ServerID]bool{}
	}
	if term == l.term {
		l.votes[voter] = true
	}
}

// Unbroken reports whether this node, as the leader of term, is known to have every entry
// that the group has committed since it last said otherwise.
func (m *Member) Unbroken(term uint64) bool {
	l := &m.lineage
	l.mu.Lock()
	defer l.mu.Unlock()
	votes := 0
	if l.term == term {
		votes = len(l.votes)
	}
	if l.sure.Load() {
		votes++
	}
	return l.led == term || 2*votes > len(m.Network.Others())+1
}

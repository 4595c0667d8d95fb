package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hashicorp/raft"
)

// Raft never doubts what it has committed, so a node whose log proves to be of an abandoned branch drops it. See terms.go.

// ErrStrayLog is passed to [Options.Stop] if the member's log is not the group's. [Member.Close] deletes it, so start again.
var ErrStrayLog = errors.New("this node's Raft log has to be replaced by its peers'")

// checkBranch compares a starting node's log with what its peers recall.
func checkBranch(end Position, past memory) error {
	if past.sure && end.Term > past.term { // a majority has been in the term of any entry
		return fmt.Errorf("%w: it ends in term %d, which they have never been in", ErrStrayLog, end.Term)
	}
	return nil
}

// disown stops the node, and has its log deleted.
func (m *Member) disown(why error) error {
	m.stray.Store(&why)
	m.Stop(why)
	return why
}

// excludes reports whether no log can have entries at both p and q.
func (p Position) excludes(q Position) bool {
	return p.Index <= q.Index && p.Term > q.Term || p.Index >= q.Index && p.Term < q.Term
}

// checkLeader compares entries of the leader of term with the last that this node has committed.
// A leader looks for a follower's place from its own end, and never skips that entry, so it names a rival before it sends any.
func (t *transport) checkLeader(term uint64, entries ...Position) error {
	r, committed := t.member.raft.Load(), t.committed()
	if term >= r.CurrentTerm() && committed.Index > 0 && slices.ContainsFunc(entries, committed.excludes) {
		return t.member.disown(fmt.Errorf("%w: the leader lacks its entry %d, so it is from before most disks were lost or restored",
			ErrStrayLog, committed.Index))
	}
	return nil
}

func (t *transport) committed() Position {
	committed := t.member.store.snapshots.position()
	var entry raft.Log
	if index := t.member.raft.Load().CommitIndex(); index > committed.Index && t.entries.GetLog(index, &entry) == nil {
		return Position{entry.Term, entry.Index}
	}
	return committed
}

// nextGuess returns where a leader should look next, if this node has another entry than the one that it has named.
// Raft would go back by one. This doubles the distance from the end, so it passes the fork by no more than the tail's length.
func (t *transport) nextGuess(named Position) (index uint64, differs bool) {
	var entry raft.Log
	if named.Index == 0 || t.entries.GetLog(named.Index, &entry) != nil || entry.Term == named.Term {
		return 0, false
	}
	last, _ := t.member.store.LastIndex()
	step := 1 + max(last, named.Index) - named.Index
	return max(named.Index-min(step, named.Index), t.committed().Index, 1), true
}

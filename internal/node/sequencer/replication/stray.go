package replication

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

// When a majority of disks is lost or restored, the group's history forks, and a disk of the abandoned branch can come back later.
// Raft takes two entries of one index and term for the same, and never doubts what it has committed. So a
// node that is not sure starts at a term that no branch has used, and one whose log proves to be another branch's drops it.

// ErrStrayLog is passed to [Options.Stop] if the member's log is not the group's. [Member.Close] deletes it, so start again.
var ErrStrayLog = errors.New("this node's Raft log has to be replaced by its peers'")

// unusedTerm is a node's proposal.
func unusedTerm() uint64 { return uint64(max(countedTerms, time.Now().UnixMilli())) }

// middle returns the proposal that all who start together take, so that none deposes their first leader. Raft prefers
// the branch with the highest term, so one clock that is ahead must not choose it. Of two proposals it is the higher.
func middle(proposals map[string]uint64) uint64 {
	return slices.Sorted(maps.Values(proposals))[len(proposals)/2]
}

// newTerm returns a term past known that no branch has used. If wrong clocks have put known in the future, the date
// is no help, and another branch may have counted on from the same term. A random step then sets the two apart.
func (past memory) newTerm(known uint64) uint64 {
	const counted, longestStep = 1000, 1 << 20 // the first is for those who have started just before
	if known > past.unused+counted {
		return known + 1 + rand.Uint64N(longestStep)
	}
	return max(known+1, past.unused)
}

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
// A leader looks for a follower's place from its own end, entry by entry, so it names a rival before it sends any.
func (t *transport) checkLeader(term uint64, entries ...Position) error {
	r, committed := t.member.raft.Load(), t.member.store.snapshots.position()
	var entry raft.Log
	if index := r.CommitIndex(); index > committed.Index && t.entries.GetLog(index, &entry) == nil {
		committed = Position{entry.Term, entry.Index}
	}
	if term >= r.CurrentTerm() && committed.Index > 0 && slices.ContainsFunc(entries, committed.excludes) {
		return t.member.disown(fmt.Errorf("%w: the leader lacks its entry %d, so it is from before most disks were lost or restored",
			ErrStrayLog, committed.Index))
	}
	return nil
}

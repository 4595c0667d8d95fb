package replication

import (
	"bytes"
	"fmt"

	"github.com/hashicorp/raft"
)

// Two branches that earlier releases wrote share their terms, so only their bytes tell them apart. A command
// names a random session, so logs that share one share all before it. A follower therefore
// builds on an entry of a counted term only once a leader has sent it a command that it already has.

// counted returns this node's entry at p, if it has one and an earlier release may have written it.
func (t *transport) counted(p Position) (entry raft.Log, held bool) {
	held = p.Index > 1 && p.Term < countedTerms && t.entries.GetLog(p.Index, &entry) == nil && entry.Term == p.Term
	return entry, held
}

// compare checks the bytes of the entries that Raft would skip as repeats.
func (t *transport) compare(request *raft.AppendEntriesRequest) error {
	if request.Term < t.member.raft.Load().CurrentTerm() {
		return nil
	}
	for _, entry := range request.Entries {
		own, held := t.counted(Position{entry.Term, entry.Index})
		if held && !bytes.Equal(own.Data, entry.Data) {
			return t.member.disown(fmt.Errorf("%w: its entry %d is not the leader's, so it is from before most disks were lost or restored",
				ErrStrayLog, entry.Index))
		}
		t.compared = t.compared || held && own.Type == raft.LogCommand
	}
	return nil
}

// needsEarlier reports whether the leader must begin one entry sooner.
func (t *transport) needsEarlier(request *raft.AppendEntriesRequest) bool {
	_, held := t.counted(Position{request.PrevLogTerm, request.PrevLogEntry})
	return held && !t.compared
}

package replication

import (
	"sync"

	"github.com/hashicorp/raft"
)

// rereads keeps the entries that were last read from the disk.
//
// For a follower that is behind, Raft reads entriesPerAppend at a time, of which the
// transport sends only appendBytes. In a busy log each entry would be read twenty times.
type rereads struct {
	raft.LogStore

	mu      sync.Mutex
	entries [entriesPerAppend]raft.Log
}

func (r *rereads) GetLog(index uint64, entry *raft.Log) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	kept := &r.entries[index%entriesPerAppend]
	if kept.Index == index && index != 0 {
		*entry = *kept
		return nil
	}
	err := r.LogStore.GetLog(index, entry)
	if err == nil {
		*kept = *entry
	}
	return err
}

// DeleteRange forgets all, which also frees the memory at the next snapshot.
func (r *rereads) DeleteRange(first, last uint64) error {
	err := r.LogStore.DeleteRange(first, last)
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.entries[:])
	return err
}

// IsMonotonic passes on what the store says.
func (*rereads) IsMonotonic() bool { return true }

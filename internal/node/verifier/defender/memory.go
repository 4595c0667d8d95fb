package defender

import (
	"fmt"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

const (
	memoryCheckInterval = 10 * time.Second
	// duelMemoryLife outlasts the time for which the engine keeps a duel's memory.
	duelMemoryLife = 10 * time.Minute
)

// memoryCheck finds out, from the first block on, whether a duel would fit in memory.
// A duel moves one more state through the undecided batches, so a node can follow a chain
// for months and then be killed at its first move.
type memoryCheck struct {
	tasks sync.WaitGroup

	mu       sync.Mutex
	next     time.Time
	shortage string
}

// review returns the last finding, and starts another check if one is due. It never waits for replay.
func (m *memoryCheck) review(r *replica.Replica, duels int) (shortage string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if duels > 0 {
		m.next = now.Add(duelMemoryLife) // that memory is no longer spare, and is not needed twice
	} else if now.After(m.next) {
		m.next = now.Add(memoryCheckInterval)
		m.tasks.Go(func() { m.check(r) })
	}
	return m.shortage
}

func (m *memoryCheck) check(r *replica.Replica) {
	need := uint64(r.Engine.DuelBytes())
	spare, err := r.SpareMemory()

	m.mu.Lock()
	defer m.mu.Unlock()
	m.shortage = ""
	if err == nil && spare < need {
		m.shortage = fmt.Sprintf("a duel needs %d MiB more memory, and this node can get %d MiB: it would be killed in its first dispute",
			need>>20, spare>>20)
	}
}

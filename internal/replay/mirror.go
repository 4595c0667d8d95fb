package replay

import (
	"sync"

	"github.com/tidewell/quayside/internal/state"
)

// mirror is the head as readers see it. It takes each block from the journal, on
// all cores, so readers wait a fraction of the time that the block took to run.
type mirror struct {
	mu     sync.RWMutex
	store  *state.Store
	height uint64
}

// Read calls read with the state after the ledger block at height. The next
// block waits for it, so it should be quick, and must not keep or write store.
func (e *Engine) Read(read func(height uint64, store *state.Store)) {
	e.mirror.mu.RLock()
	defer e.mirror.mu.RUnlock()
	read(e.mirror.height, e.mirror.store)
}

// advance publishes a block and returns. The mirror takes its changes while the
// next block runs, and readers wait until it has.
func (m *mirror) advance(height uint64, changes []state.Journal, publish func()) {
	m.mu.Lock()
	if m.height = height; publish != nil {
		publish()
	}
	go func() {
		defer m.mu.Unlock()
		if err := m.store.Patch(changes...); err != nil {
			panic("replay: the head wrote a " + err.Error())
		}
	}()
}

package replay

import (
	"sync"

	"github.com/tidewell/quayside/internal/parallel"
	"github.com/tidewell/quayside/internal/state"
)

// mirror is the head as readers see it: a branch that stays at the end of the last
// block while the next one runs. Readers wait only while it is brought level.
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

// rebaseWorkers is enough to keep up with a hostile operator's blocks, and few beside the signature checks.
const rebaseWorkers = 2

// advance publishes the block that the head has just run.
func (e *Engine) advance(height uint64, publish func()) {
	e.rebasing.Wait() // which bounds the memory that it frees
	e.mirror.mu.Lock()
	defer e.mirror.mu.Unlock()
	tasks := e.head.store.Rebase(e.mirror.store)
	if e.mirror.height = height; publish != nil {
		publish()
	}
	e.rebasing.Go(func() {
		parallel.ForOn(min(rebaseWorkers, e.pace.cores()), len(tasks), func(i int) {
			e.head.authenticator.cores.seize()
			defer e.head.authenticator.cores.release()
			tasks[i]()
		})
	})
}

package replay

import (
	"sync"

	"github.com/tidewell/quayside/internal/core/state"
)

// mirror is the head as readers see it: a second whole state, which stays at the end of
// the last block while the next one runs. It has the hashes and the branches, so that
// execution pays for neither. Readers wait only while it takes a block's journals.
type mirror struct {
	mu     sync.RWMutex
	store  *state.Store
	height uint64
	// following is what is left to do of the last block: its survey, and the branches' share.
	following sync.WaitGroup
}

// Read calls read with the state after the ledger block at height. The next
// block waits for it, so it should be quick, and must not keep or write store.
func (e *Engine) Read(read func(height uint64, store *state.Store)) {
	e.mirror.mu.RLock()
	defer e.mirror.mu.RUnlock()
	read(e.mirror.height, e.mirror.store)
}

// advance takes the mirror through the waves of a block that the head has run.
func (e *Engine) advance(b *Block, waves []*wave, publish func()) error {
	m, first, journals := &e.mirror, b.first, journalsOf(waves)
	m.following.Wait()
	surveys := len(waves) > 0 && e.surveys(b.batch)
	if surveys {
		e.learnRoot(e.open, first, m.store.Root())
	} else if len(waves) > 0 {
		e.open.skip(first, first+len(b.Frames))
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.store.Patch(journals...); err != nil {
		return err
	}
	tasks := m.store.Rebase()
	if m.height = b.Height; publish != nil {
		publish()
	}
	if open := e.open; surveys {
		survey := m.store.Survey(journals)
		b.unfinished.Add(1)
		m.following.Go(func() {
			defer e.finishWith(b)
			roots, err := survey()
			if err != nil {
				e.stop(err)
			}
			e.learnRoots(open, first, waves, roots)
		})
	}
	m.following.Go(func() { e.spread(len(tasks), func(i int) { tasks[i]() }) })
	return nil
}

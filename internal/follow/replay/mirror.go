package replay

import (
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// mirror is the head as readers see it: a second whole state, which stays at the end of
// the last block while the next one runs. It has the hashes, so that
// execution does not pay for those. Readers wait only while it takes a block's journals.
type mirror struct {
	mu     sync.RWMutex
	store  *state.Store
	height uint64
	bytes  atomic.Int64 // of the store's cells
	// surveying is what is left to do of the last block.
	surveying sync.WaitGroup
}

// Read calls read with the state after the ledger block at height. The next
// block waits for it, so it should be quick, and must not keep or write store.
func (e *Engine) Read(read func(height uint64, store *state.Store)) {
	e.mirror.mu.RLock()
	defer e.mirror.mu.RUnlock()
	read(e.mirror.height, e.mirror.store)
}

// advance takes the mirror through the waves of a block that the head has run.
func (e *Engine) advance(b *Block, waves []*wave, publish func(), timer *stage.Timer) error {
	m, open, journals := &e.mirror, e.open, journalsOf(waves)
	b.Changes = journals
	timer.Wait("survey")
	m.surveying.Wait()
	timer.Busy()
	open.Lean = open.Lean || len(waves) > 0 && (e.disk.Watcher || b.batch <= e.unsurveyedThrough.Load())
	surveys := len(waves) > 0 && !open.Lean
	if surveys {
		if root := m.store.Root(); b.first == 0 {
			open.roots = append(open.roots, root)
		}
	}

	timer.Wait("readers")
	m.mu.Lock()
	timer.Busy()
	defer m.mu.Unlock()
	if err := m.store.Patch(journals...); err != nil {
		return err
	}
	m.height = b.Height
	m.bytes.Store(int64(m.store.Bytes()))
	if publish != nil {
		publish()
	}
	if !surveys {
		return nil
	}
	survey, frames := m.store.Survey(journals), b.first
	m.surveying.Go(func() {
		defer stage.Start("survey").Stop()
		roots, err := survey()
		if err != nil {
			e.stop(err)
		}
		for i, root := range roots {
			frames += uint32(len(waves[i].frames))
			if frames%e.disk.stretch() == 0 {
				open.roots = append(open.roots, root)
			}
		}
	})
	return nil
}

package replay

import (
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/state"
)

// finalRestFactor is how many times as long as a step of the final state took the next must wait, while
// the engine is held. Moves then share the cores for a fifth of the time at most, and no liar can stop proofs and payouts.
const finalRestFactor = 4

// finalState is the state at the last final root. Only [Engine.keepFinal] changes it.
type finalState struct {
	ready chan struct{} // closed once there is a state
	wake  chan struct{} // is sent to when it may have work

	mu sync.RWMutex
	*cursor
	checkpoint Checkpoint
	lostBlob   error // why the checkpoint has none, if so
}

// ReadFinal calls read with the latest final state that the engine has reached,
// which can make proofs against at.Root. After a restart it first waits for
// that state to be loaded. Read should be quick, and must not keep or write store.
func (e *Engine) ReadFinal(read func(at Checkpoint, store *state.Store)) error {
	select {
	case <-e.final.ready:
	case <-e.Done():
	}
	e.final.mu.RLock()
	defer e.final.mu.RUnlock()
	if err := e.Err(); err != nil {
		return err
	}
	read(e.final.checkpoint, e.final.store)
	return nil
}

// keepFinal moves the final state as batches become final, and has what it leaves behind deleted.
func (e *Engine) keepFinal() {
	f, rested, sweeper := &e.final, time.Now().Add(e.disk.finalRest), e.newSweeper()
	for e.Err() == nil {
		m, loaded := e.catalog.marks(), f.at != position{}
		target := min(m.decided, m.saved)
		var wait <-chan time.Time
		if f.at != endOf(target) {
			if began := time.Now(); !e.pace.held.Load() || !began.Before(rested) {
				e.moveFinal(target)
				rested = time.Now().Add(max(finalRestFactor*time.Since(began), e.disk.finalRest))
				continue
			}
			wait = time.After(time.Until(rested))
		}
		if loaded {
			if _, ok := e.catalog.imageBy(f.checkpoint.Batch); !ok {
				e.takeImage(f.checkpoint.Batch, f.store)
			}
			sweeper.sweep(f.checkpoint.Batch)
		}
		select {
		case <-f.wake:
		case <-wait:
		case <-e.Done():
		}
	}
}

func (e *Engine) moveFinal(target uint64) {
	f := &e.final
	b, _ := e.catalog.batch(target)
	saved, lostBlob := e.disk.readCheckpoint(target)
	f.mu.Lock()
	defer f.mu.Unlock()
	loaded := f.at != position{}
	if err := e.stateAfter(f.cursor, target); err != nil {
		f.at = position{}
		e.stop(err) // before any reader sees a state that is half moved
		return
	}
	f.checkpoint, f.lostBlob = Checkpoint{target, b.Height, b.Root, saved.Blob}, lostBlob
	if !loaded {
		close(f.ready)
	}
}

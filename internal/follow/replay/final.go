package replay

import (
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/state"
)

// finalState is the state at the last final root. Only the archivist changes it.
type finalState struct {
	ready chan struct{} // closed once there is a store

	mu    sync.RWMutex
	store *state.Store
	at    Checkpoint
}

// ReadFinal calls read with the latest final state that the engine has reached,
// which can make proofs against at.Root. After a restart it first waits for
// that state to be rebuilt. Read should be quick, and must not keep or write store.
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
	read(e.final.at, e.final.store)
	return nil
}

func (a *archivist) finalTarget() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return min(a.decided, a.saved.Batch)
}

// rebuildFinal takes the cursor, a branch of the head, one batch back towards the
// last final one. That also reads every undecided batch, so damage shows soon
// after the start and not in the middle of a later dispute.
func (a *archivist) rebuildFinal() (err error) {
	target := a.finalTarget()
	if before := a.cursor.at.batch - 1; before > target+1 {
		return a.move(&a.cursor, startOf(before))
	}
	if err := a.moveToEnd(&a.cursor, target); err != nil {
		return err
	}
	if a.final.at, err = a.disk.readCheckpoint(target); err != nil {
		return err
	}
	a.final.store, a.cursor = a.cursor.store, cursor{}
	close(a.final.ready)
	return nil
}

func (a *archivist) advanceFinal() (err error) {
	target := a.finalTarget()
	if a.pace.held.Load() {
		target = a.final.at.Batch + 1
	}
	a.final.mu.Lock()
	defer a.final.mu.Unlock()
	if err = a.moveToEnd(&cursor{a.final.store, startOf(a.final.at.Batch + 1)}, target); err == nil {
		a.final.at, err = a.disk.readCheckpoint(target)
	}
	if err != nil {
		a.stop(err) // before any reader sees a state that is half moved
	}
	return err
}

// finalRestFactor is how many times as long as a step of the final state took the next must wait, while
// the engine is held. Moves then lose a fifth of the archivist at most, and no liar can stop proofs and payouts.
const finalRestFactor = 4

// finalWait returns how long the final state's next step must wait, if it has one to take.
func (a *archivist) finalWait() (wait time.Duration, due bool) {
	if a.pace.held.Load() {
		wait = max(0, time.Until(a.finalRested))
	}
	return wait, a.final.store == nil || a.finalTarget() > a.final.at.Batch
}

// stepFinal takes the final state nearer to the last final batch.
func (a *archivist) stepFinal() error {
	began, step := time.Now(), a.advanceFinal
	if a.final.store == nil {
		step = a.rebuildFinal
	}
	err := step()
	a.finalRested = time.Now().Add(max(finalRestFactor*time.Since(began), a.disk.finalRest))
	return err
}

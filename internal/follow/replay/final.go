package replay

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// While the engine is held, the final state's next step must wait finalRestFactor times as long as its last took. Moves then share
// the cores for a fifth of the time at most, and no liar can stop proofs and payouts. A step back from a loan stops all moves, and their way out again costs about two more.
const finalRestFactor, lentRestFactor = 4, 60

// A step back counts for at least a load at loadBytesPerSecond. One that happened to be short would bring the next in mid-sweep.
const loadBytesPerSecond = 4e9

// finalState is the state at the last final root. If there is no memory for a probe, it is lent out as one.
type finalState struct {
	wake chan struct{} // is sent to when it may have work
	// away is set while it is not at its checkpoint: until it is loaded, and after a loan. It changes under mu.
	away atomic.Bool

	mu sync.RWMutex
	*cursor
	back       chan struct{} // closed once it is no longer away
	checkpoint Checkpoint    // only [Engine.keepFinal] changes it
	lostBlob   error         // why the checkpoint has none, if so
}

// leave and arrive need the lock.
func (f *finalState) leave() {
	if !f.away.Swap(true) {
		f.back = make(chan struct{})
	}
}

func (f *finalState) arrive(at Checkpoint, lostBlob error) {
	f.checkpoint, f.lostBlob = at, lostBlob
	if f.away.Swap(false) {
		close(f.back)
	}
}

func (f *finalState) lend() (_ *cursor, giveBack func()) {
	f.mu.Lock()
	f.leave()
	return f.cursor, func() {
		f.mu.Unlock()
		signal(f.wake)
	}
}

// ReadFinal calls read with the latest final state that the engine has reached, which can make proofs against
// at.Root. It waits while that state is being loaded, or is lent to a duel. Read should be quick, and must not keep or write store.
func (e *Engine) ReadFinal(read func(at Checkpoint, store *state.Store)) error {
	for e.Err() == nil {
		back := e.final.tryRead(read)
		if back == nil {
			return nil
		}
		select {
		case <-back:
		case <-e.Done():
		}
	}
	return e.Err()
}

// TryReadFinal is [Engine.ReadFinal] for a caller that must not wait. It reports whether it called read.
func (e *Engine) TryReadFinal(read func(at Checkpoint, store *state.Store)) bool {
	f := &e.final
	if e.Err() != nil || !f.mu.TryRLock() {
		return false
	}
	defer f.mu.RUnlock()
	home := !f.away.Load()
	if home {
		read(f.checkpoint, f.store)
	}
	return home
}

// tryRead returns what to wait for, if it could not call read.
func (f *finalState) tryRead(read func(Checkpoint, *state.Store)) <-chan struct{} {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.away.Load() {
		return f.back
	}
	read(f.checkpoint, f.store)
	return nil
}

// keepFinal moves the final state as batches become final, and has what it leaves behind deleted.
func (e *Engine) keepFinal() {
	f, rested, sweeper := &e.final, time.Now().Add(e.disk.finalRest), e.newSweeper()
	for e.Err() == nil {
		m := e.catalog.marks()
		var wait <-chan time.Time
		if target := min(m.decided, m.saved); f.away.Load() || f.checkpoint.Batch != target {
			if !e.pace.held.Load() || !time.Now().Before(rested) {
				rest := e.moveFinal(target)
				rested = time.Now().Add(max(rest, e.disk.finalRest))
				continue
			}
			wait = time.After(time.Until(rested))
		}
		if _, ok := e.catalog.imageBy(f.checkpoint.Batch); !ok {
			f.tryRead(func(at Checkpoint, store *state.Store) { e.takeImage(at.Batch, store) })
		}
		sweeper.sweep(f.checkpoint.Batch)
		select {
		case <-f.wake:
		case <-wait:
		case <-e.Done():
		}
	}
}

// moveFinal returns how long the next step should wait.
func (e *Engine) moveFinal(target uint64) (rest time.Duration) {
	f := &e.final
	b, _ := e.catalog.batch(target)
	saved, lostBlob := e.disk.readCheckpoint(target)
	f.mu.Lock()
	defer f.mu.Unlock()
	began, factor, least := time.Now(), finalRestFactor, time.Duration(0)
	if f.away.Load() && f.checkpoint.Root != (merkle.Hash{}) {
		factor, least = lentRestFactor, time.Duration(float64(e.CopyBytes())/loadBytesPerSecond*float64(time.Second))
	}
	if err := e.stateAfter(f.cursor, target); err != nil {
		f.leave()
		e.stop(err)
		return 0
	}
	f.arrive(Checkpoint{target, b.Height, b.Root, saved.Blob}, lostBlob)
	return time.Duration(factor) * max(time.Since(began), least)
}

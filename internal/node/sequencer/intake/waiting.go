package intake

import (
	"sync"
	"sync/atomic"
	"time"
)

// Shares cannot choose among more light keys than a block takes. The room that each block frees would go to whoever asked
// just then, and the unlucky would wait for ever. So while light keys are being refused, some of the backlog is
// kept for them, and the longer one has waited, the more of that it may use. It must ask again within keptFor to keep its place.
const (
	// A key is light if it has lately used less than this.
	lightUse = 4 * unit
	// mostKept is in terms of pressure, and is one block. A newcomer so still finds room once a block has gone, and blocks stay full.
	mostKept = 0.5
	// A key may use half of it after halfWait, two thirds after twice that, and so on.
	halfWait = usualBlockTime
	keptFor  = 8 * halfLife
	// maxWaiting keys have a place, in waitingParts that are locked apart.
	maxWaiting, waitingParts = 1 << 18, 16
)

// waiting holds since when each light key has been refused.
type waiting struct {
	count atomic.Int64
	parts [waitingParts]struct {
		mu          sync.Mutex
		recent, old map[uint64]time.Time
	}
}

// kept returns the pressure that a newcomer must leave unused. A gate sees only its own clients, so it keeps four times their room.
func (w *waiting) kept(capacity int) float64 {
	return min(mostKept, 4*mostKept*float64(w.count.Load())/float64(capacity))
}

// admits reports whether a light key has waited long enough for this pressure. It has a place from then until it is served.
func (w *waiting) admits(key uint64, pressure, kept float64, now time.Time) bool {
	part := &w.parts[key%waitingParts]
	part.mu.Lock()
	defer part.mu.Unlock()
	since, found := part.recent[key]
	if !found {
		if since, found = part.old[key]; !found && w.count.Load() >= maxWaiting {
			return false
		} else if !found {
			since = now
			w.count.Add(1)
		}
		if part.recent == nil {
			part.recent = map[uint64]time.Time{}
		}
		part.recent[key] = since
		delete(part.old, key)
	}
	return pressure+kept*float64(halfWait)/float64(halfWait+max(0, now.Sub(since))) < 1
}

func (w *waiting) leave(key uint64) {
	part := &w.parts[key%waitingParts]
	part.mu.Lock()
	defer part.mu.Unlock()
	before := len(part.recent) + len(part.old)
	delete(part.recent, key)
	delete(part.old, key)
	if len(part.recent)+len(part.old) < before {
		w.count.Add(-1)
	}
}

// age forgets those who have not asked since its last call.
func (w *waiting) age() {
	for i := range w.parts {
		part := &w.parts[i]
		part.mu.Lock()
		w.count.Add(-int64(len(part.old)))
		part.recent, part.old = nil, part.recent
		part.mu.Unlock()
	}
}

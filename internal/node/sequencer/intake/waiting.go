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
	// mostKept is in terms of pressure, and is a block and a half. Newcomers may still bring the backlog to two and a half, so blocks stay full.
	mostKept = 0.75
	// A key may use half of it after halfWait, two thirds after twice that, and so on.
	halfWait = usualBlockTime
	// Nothing is kept until one of crowdParts of a block has been refused for patientFor. Once it is, the gate must go on keeping it
	// for as long as the others do, or its newcomers would take all.
	patientFor, crowdParts = time.Second, 32
	keptFor                = 8 * halfLife
	// maxWaiting keys have a place, in waitingParts that are locked apart.
	maxWaiting, waitingParts = 1 << 18, 16
)

// waiting holds since when each light key has been refused.
type waiting struct {
	count atomic.Int64
	// Only those that have had nothing lately are kept room. While the others are all that is refused, shares choose better.
	unserved atomic.Int64
	// Their most in this half-life and the last. Once a block has let them in, newcomers must still not take all that is left.
	most [2]atomic.Int64
	// How many of them have waited for patientFor, in this keptFor and the last.
	patient [2]atomic.Int64
	parts   [waitingParts]struct {
		mu          sync.Mutex
		recent, old map[uint64]waiter
	}
}

type waiter struct {
	since             time.Time
	unserved, patient bool
}

func (w *waiting) tally(who waiter, change int64) {
	if w.count.Add(change); who.unserved {
		if now := w.unserved.Add(change); now > w.most[0].Load() {
			w.most[0].Store(now)
		}
	}
}

// fade is called each halfLife.
func (w *waiting) fade() { w.most[1].Store(w.most[0].Swap(w.unserved.Load())) }

// kept returns the pressure that a newcomer must leave unused. A gate sees only its own clients, so it keeps four times their room.
func (w *waiting) kept(capacity int) float64 {
	if crowdParts*(w.patient[0].Load()+w.patient[1].Load()) < int64(capacity) {
		return 0
	}
	return min(mostKept, 4*mostKept*float64(max(w.most[0].Load(), w.most[1].Load()))/float64(capacity))
}

// admits reports whether a light key, which has lately used so much, has waited long enough. It has a place from then until it is served.
func (w *waiting) admits(key, used uint64, pressure, kept float64, now time.Time) bool {
	part := &w.parts[key%waitingParts]
	part.mu.Lock()
	defer part.mu.Unlock()
	who, found := part.recent[key]
	if !found {
		if who, found = part.old[key]; !found && w.count.Load() >= maxWaiting {
			return false
		} else if !found {
			who = waiter{since: now, unserved: used == 0}
			w.tally(who, 1)
		}
		if part.recent == nil {
			part.recent = map[uint64]waiter{}
		}
		part.recent[key] = who
		delete(part.old, key)
	}
	if who.unserved && !who.patient && now.Sub(who.since) >= patientFor {
		who.patient = true
		part.recent[key] = who
		w.patient[0].Add(1)
	}
	return pressure+kept*float64(halfWait)/float64(halfWait+max(0, now.Sub(who.since))) < 1
}

func (w *waiting) leave(key uint64) {
	part := &w.parts[key%waitingParts]
	part.mu.Lock()
	defer part.mu.Unlock()
	for _, generation := range [...]map[uint64]waiter{part.recent, part.old} {
		if who, found := generation[key]; found {
			w.tally(who, -1)
			delete(generation, key)
		}
	}
}

// age forgets those who have not asked since its last call.
func (w *waiting) age() {
	w.patient[1].Store(w.patient[0].Swap(0))
	for i := range w.parts {
		part := &w.parts[i]
		part.mu.Lock()
		for _, who := range part.old {
			w.tally(who, -1)
		}
		part.recent, part.old = nil, part.recent
		part.mu.Unlock()
	}
}

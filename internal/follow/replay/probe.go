package replay

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	// probeLife is how long probes are kept after the last sign of a duel. It
	// outlasts a rival who uses all its clock, with the default blocks and game.
	probeLife = 5 * time.Minute
	// A probe loads, crosses and hashes on all cores, but runs light frames and builds a witness on one. So there is one for every coresPerProbe.
	coresPerProbe, maxProbes = 4, 8
)

// probes are the cursors that witnesses and the roots within a stretch come from. They exist only during a dispute.
type probes struct {
	limit  atomic.Int64
	wanted chan struct{} // is sent to at each sign of a duel

	mu    sync.Mutex
	freed sync.Cond
	idle  []*cursor
	// count is all of them. Those that are fresh may have yet to take their memory.
	count, fresh int
}

// Probes returns how many calls of [Engine.FrameRoots] and [Engine.Witnesses] can be at work at once. More wait.
func (e *Engine) Probes() int { return max(1, int(e.probes.limit.Load())) }

// DuelBytes returns about how much more memory a dispute needs, for witnesses and buffers. Probes take more, if that is spare.
func (e *Engine) DuelBytes() int { return min(e.CopyBytes(), 2<<30) }

// CopyBytes is the memory of one more state, with its hashes.
func (e *Engine) CopyBytes() int { return int(e.mirror.bytes.Load()) / 8 * 9 }

// mayCopyState reports whether one more copy would leave as much again spare, which duels and garbage can take.
// A final state that is away may have yet to take its own memory.
func (e *Engine) mayCopyState() bool {
	spare, unknown := e.disk.Spare()
	copies := 2
	if e.final.away.Load() {
		copies++
	}
	return unknown != nil || spare >= uint64(copies*e.CopyBytes())
}

// limitProbes needs their lock. It leaves the memory of two spare, for an image and for garbage.
func (e *Engine) limitProbes() int {
	p := &e.probes
	spare, _ := e.disk.Spare() // or else none
	fitting := p.count - p.fresh + int(spare/uint64(e.CopyBytes()+pileBytes*readAhead)) - 2
	p.limit.Store(int64(min(fitting, cmp.Or(e.disk.probes, (parallel.Cores()+coresPerProbe-1)/coresPerProbe), maxProbes)))
	return e.Probes()
}

// withProbe lends work the idle probe that is nearest to a position. Damage that it cannot mend stops the engine.
func (e *Engine) withProbe(to position, work func(*cursor) error) error {
	c, giveBack := e.takeProbe(to)
	defer giveBack()
	err := work(c)
	if errors.Is(err, errNoImage) && c != e.final.cursor { // the final state is as good as one
		err = e.ReadFinal(func(at Checkpoint, store *state.Store) { *c = cursor{store: store.Copy(), at: endOf(at.Batch)} })
		if err == nil {
			err = work(c)
		}
	}
	if errors.Is(err, disk.ErrDamaged) || errors.Is(err, ErrWrongRoot) {
		e.stop(err)
	}
	return cmp.Or(err, e.Err())
}

// takeProbe borrows the final state, if there is no memory for a first probe.
func (e *Engine) takeProbe(to position) (_ *cursor, giveBack func()) {
	e.pace.hurry()
	c, first := e.awaitProbe(to)
	if c != nil {
		return c, func() { e.returnProbe(c, 0) }
	}
	if !first || e.mayCopyState() {
		c = e.newCursor()
		return c, func() { e.returnProbe(c, 1) }
	}
	c, endLoan := e.final.lend()
	return c, func() {
		endLoan()
		e.returnProbe(nil, 1)
	}
}

// awaitProbe takes an idle one, or else counts a fresh one and returns nil.
func (e *Engine) awaitProbe(to position) (c *cursor, first bool) {
	p := &e.probes
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) == 0 && p.count >= e.limitProbes() {
		p.freed.Wait()
	}
	if len(p.idle) == 0 {
		p.count, p.fresh = p.count+1, p.fresh+1
		return nil, p.count == 1
	}
	cost := func(c *cursor) int64 { return e.catalog.route(c.at, to, false).cost }
	c = slices.MinFunc(p.idle, func(a, b *cursor) int { return cmp.Compare(cost(a), cost(b)) })
	p.idle = slices.DeleteFunc(p.idle, func(other *cursor) bool { return other == c })
	return c, false
}

// returnProbe is given nil for the final state.
func (e *Engine) returnProbe(c *cursor, fresh int) {
	p := &e.probes
	p.mu.Lock()
	defer p.mu.Unlock()
	if c == nil {
		p.count--
	}
	p.fresh -= fresh
	if c != nil && p.count > e.limitProbes() {
		p.count--
	} else if c != nil {
		p.idle = append(p.idle, c)
	}
	p.freed.Broadcast()
	signal(p.wanted)
}

// ExpectDuel says that witnesses may soon be wanted, and returns at once. The engine then makes
// a probe, since memory can take seconds at its first use, and keeps it for some minutes.
func (e *Engine) ExpectDuel() { signal(e.probes.wanted) }

// tendProbes makes the first probe of a dispute, and frees them all after it.
func (e *Engine) tendProbes() {
	p := &e.probes
	var expired <-chan time.Time
	for {
		select {
		case <-p.wanted:
			if m, ok := e.catalog.imageBy(e.catalog.marks().sealed); ok && e.probeCount() == 0 && e.mayCopyState() {
				c, giveBack := e.takeProbe(position{})
				_ = e.seek(c, endOf(m.batch), false) // a move would meet the same failure, and deal with it
				giveBack()
			}
			expired = time.After(probeLife)
		case <-expired:
			p.mu.Lock()
			p.count, p.idle = p.count-len(p.idle), nil
			p.mu.Unlock()
		case <-e.Done():
			return
		}
	}
}

func (e *Engine) probeCount() int {
	e.probes.mu.Lock()
	defer e.probes.mu.Unlock()
	return e.probes.count
}

package replay

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	// probeLife is how long probes are kept after the last sign of a duel. It
	// outlasts a rival who uses all its clock, with the default blocks and game.
	probeLife = 5 * time.Minute
	// A probe loads, crosses and hashes on all cores, but runs frames on one. So there is one for every coresPerProbe.
	coresPerProbe, maxProbes = 2, 12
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

// DuelBytes returns about how much more memory the engine needs in a dispute. It takes more if that is spare.
func (e *Engine) DuelBytes() int { return int(e.mirror.bytes.Load()) / 8 * 9 }

// limitProbes needs their lock. It leaves the memory of two spare, for an image and for garbage.
func (e *Engine) limitProbes() int {
	p := &e.probes
	spare, _ := e.disk.Spare() // or else none
	fitting := p.count - p.fresh + int(spare/uint64(e.DuelBytes()+pileBytes*readAhead)) - 2
	p.limit.Store(int64(min(fitting, cmp.Or(e.disk.probes, (parallel.Cores()+coresPerProbe-1)/coresPerProbe), maxProbes)))
	return e.Probes()
}

// withProbe lends work the idle probe that is nearest to a position. Damage that it cannot mend stops the engine.
func (e *Engine) withProbe(to position, work func(*cursor) error) error {
	c, giveBack := e.takeProbe(to)
	defer giveBack()
	err := work(c)
	if errors.Is(err, disk.ErrDamaged) || errors.Is(err, ErrWrongRoot) {
		e.stop(err)
	}
	return cmp.Or(err, e.Err())
}

func (e *Engine) takeProbe(to position) (c *cursor, giveBack func()) {
	p, fresh := &e.probes, 0
	e.pace.hurry()
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) == 0 && p.count >= e.limitProbes() {
		p.freed.Wait()
	}
	if len(p.idle) > 0 {
		cost := func(c *cursor) int64 { return e.catalog.route(c.at, to, false).cost }
		c = slices.MinFunc(p.idle, func(a, b *cursor) int { return cmp.Compare(cost(a), cost(b)) })
		p.idle = slices.DeleteFunc(p.idle, func(other *cursor) bool { return other == c })
	} else {
		c, fresh = e.newCursor(), 1
	}
	p.count, p.fresh = p.count+fresh, p.fresh+fresh
	return c, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.fresh -= fresh
		if p.count > e.limitProbes() {
			p.count--
		} else {
			p.idle = append(p.idle, c)
		}
		p.freed.Broadcast()
		signal(p.wanted)
	}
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
			if m, ok := e.catalog.imageBy(e.catalog.marks().sealed); ok && e.probeCount() == 0 {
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

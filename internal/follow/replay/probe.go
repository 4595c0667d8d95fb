package replay

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// probeLife is how long the probe is kept after the last sign of a duel. It
// outlasts a rival who uses all its clock, with the default blocks and game.
const probeLife = 5 * time.Minute

// probe is the cursor that witnesses and the roots within a stretch come from. It exists only during a dispute.
// One is enough, since it loads, crosses and hashes on all cores. A second would cross the same journals again.
type probe struct {
	cursor atomic.Pointer[cursor]
	taken  chan struct{} // is full while someone has it
	wanted chan struct{} // is sent to at each sign of a duel
}

// DuelBytes returns about how much more memory a dispute needs, for witnesses and buffers. A probe takes more, if that is spare.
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

// withProbe lends work the probe. Damage that it cannot mend stops the engine.
func (e *Engine) withProbe(work func(*cursor) error) error {
	select {
	case <-e.loaded:
	case <-e.Done():
		return e.Err()
	}
	c, giveBack := e.takeProbe()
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

// takeProbe waits for it, and makes it if need be. With no memory for that, it borrows the final state.
func (e *Engine) takeProbe() (c *cursor, giveBack func()) {
	p, endLoan := &e.probe, func() {}
	e.pace.hurry()
	p.taken <- struct{}{}
	if p.cursor.Load() == nil && e.mayCopyState() {
		p.cursor.Store(e.newCursor())
	}
	c = p.cursor.Load()
	if c == nil {
		c, endLoan = e.final.lend()
	}
	return c, func() {
		endLoan()
		<-p.taken
		signal(p.wanted)
	}
}

// ExpectDuel says that witnesses may soon be wanted, and returns at once. The engine then makes
// the probe, since memory can take seconds at its first use, and keeps it for some minutes.
func (e *Engine) ExpectDuel() { signal(e.probe.wanted) }

// tendProbe makes it at the start of a dispute, and frees it after.
func (e *Engine) tendProbe() {
	p := &e.probe
	var expired <-chan time.Time
	for {
		select {
		case <-p.wanted:
			if m, ok := e.catalog.imageBy(e.catalog.marks().sealed); ok && p.cursor.Load() == nil && e.mayCopyState() {
				c, giveBack := e.takeProbe()
				_ = e.seek(c, endOf(m.batch), false) // a move would meet the same failure, and deal with it
				giveBack()
			}
			expired = time.After(probeLife)
		case <-expired:
			p.cursor.Store(nil)
		case <-e.Done():
			return
		}
	}
}

package execute

import (
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/hint"
)

// idleTurns is how long a helper looks for work before it ends: a few microseconds.
const idleTurns = 1 << 7

// crew is an executor's helpers. Each is a goroutine that is started when there
// is work for it and ends when there is none, so an executor needs no closing.
type crew struct {
	work    atomic.Pointer[decoding]
	running [MaxCores - 1]atomic.Bool
}

// post replaces the last work. A helper may yet take a step of that, which finds nothing to do.
func (c *crew) post(d *decoding, helpers int) {
	c.work.Store(d)
	for helper := range helpers {
		if c.running[helper].CompareAndSwap(false, true) {
			go c.help(helper)
		}
	}
}

// rest lets go of all that the last work holds.
func (c *crew) rest() { c.work.Store(nil) }

func (c *crew) help(helper int) {
	defer c.running[helper].Store(false)
	for idle := 0; idle <= idleTurns; idle++ {
		if d := c.work.Load(); d != nil && d.step() {
			idle = 0
		} else {
			hint.Spin(idle)
		}
	}
}

// decoding is frames that helpers decode, while the caller runs them in order.
type decoding struct {
	frames  int
	decode  func(frame int)
	claimed atomic.Int32
	decoded [stageFrames]atomic.Bool
}

func (d *decoding) step() bool {
	i := d.claimed.Load()
	if int(i) >= d.frames || !d.claimed.CompareAndSwap(i, i+1) {
		return false
	}
	d.decode(int(i))
	d.decoded[i].Store(true)
	return true
}

// await returns once a frame is decoded. While a helper is at it, the caller decodes a later one.
func (d *decoding) await(i int) {
	for tries := 0; !d.decoded[i].Load(); tries++ {
		if !d.step() {
			hint.Spin(tries)
		}
	}
}

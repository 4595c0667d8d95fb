package execute

import (
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/hint"
)

// patience is how many spins a helper looks for work before it ends, which is a few microseconds.
const patience = 1 << 7

// crew is an executor's helpers. Each is a goroutine that is started when there is work for it and ends
// when there is none, so an executor needs no closing.
type crew struct {
	_       [64]byte // helpers spin on job
	job     atomic.Pointer[decoding]
	running [MaxCores - 1]atomic.Bool
	_       [64]byte
}

// post replaces the last job. A helper may yet look at that, and finds nothing to do.
func (c *crew) post(d *decoding) {
	c.job.Store(d)
	for helper := range d.helpers {
		if !c.running[helper].Load() {
			c.running[helper].Store(true)
			go c.help(helper)
		}
	}
}

// rest lets go of all that the last job holds.
func (c *crew) rest() { c.job.Store(nil) }

func (c *crew) help(helper int) {
	defer c.running[helper].Store(false)
	for idle := 0; idle <= patience; idle++ {
		if d := c.job.Load(); d != nil && helper < d.helpers && d.step() {
			idle = 0
		} else {
			hint.Spin(idle)
		}
	}
}

// decoding is frames that helpers decode, while the caller runs them in order.
type decoding struct {
	frames, helpers int
	decode          func(frame int)
	claimed         atomic.Int32
	decoded         [stageFrames]atomic.Bool
}

func (d *decoding) step() bool {
	if int(d.claimed.Load()) >= d.frames {
		return false
	}
	if i := int(d.claimed.Add(1)) - 1; i < d.frames {
		d.decode(i)
		d.decoded[i].Store(true)
	}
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

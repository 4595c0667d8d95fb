package execute

import (
	"math/bits"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/hint"
)

// How many turns a helper looks for work before it ends. A thread that sleeps can take milliseconds
// to get a processor of its own again, so a helper stays through a stage, and a little after it.
const (
	decodingTurns = 1 << 7 // a few microseconds
	restingTurns  = 1 << 12
	workingTurns  = 1 << 16
)

// shift is work that the caller and its helpers take in steps. The caller is worker 0.
type shift struct {
	step           func(worker int) (worked bool)
	workers, turns int
}

// crew is an executor's helpers. Each is a goroutine that is started when there
// is work for it and ends when there is none, so an executor needs no closing.
type crew struct {
	shift   atomic.Pointer[shift]
	running [MaxCores]atomic.Bool
}

// post replaces the last shift. A helper may yet take a step of that one, which must find nothing to do.
func (c *crew) post(s *shift) {
	c.shift.Store(s)
	for worker := 1; worker < s.workers; worker++ {
		if !c.running[worker].Load() && c.running[worker].CompareAndSwap(false, true) {
			go c.help(worker)
		}
	}
}

// rest lets go of all that the last shift holds. Its helpers stay a while, for the next.
func (c *crew) rest() {
	if last := c.shift.Load(); last != nil {
		c.shift.Store(&shift{step: func(int) bool { return false }, workers: last.workers, turns: min(last.turns, restingTurns)})
	}
}

func (c *crew) help(worker int) {
	defer c.running[worker].Store(false)
	var last *shift
	for idle := 0; ; idle++ {
		s := c.shift.Load()
		switch {
		case worker >= s.workers:
			return
		case s.step(worker) || s != last:
			idle, last = 0, s
		case idle > s.turns:
			return
		default:
			hint.Spin(idle)
		}
	}
}

// work returns once a shift is done. The caller takes every step that no helper has.
func (c *crew) work(workers int, step func(worker int) bool, done func() bool) {
	c.post(&shift{step: step, workers: workers, turns: workingTurns})
	for idle := 0; !done(); idle++ {
		if step(0) {
			idle = 0
		} else {
			hint.Spin(idle)
		}
	}
}

// each runs the tasks from first to end, which are at most 64.
func (c *crew) each(workers, first, end int, task func(worker, i int)) {
	var taken claims
	var done atomic.Int32
	step := func(worker int) bool {
		i, ok := taken.claim(span(first, end), worker, workers)
		if ok {
			task(worker, i)
			done.Add(1)
		}
		return ok
	}
	c.work(workers, step, func() bool { return int(done.Load()) == end-first })
}

// span returns the bits from first to end.
func span(first, end int) uint64 { return uint64(1)<<end - uint64(1)<<first }

// claims has a bit for each task that somebody has begun.
type claims struct{ atomic.Uint64 }

// claim takes one of some tasks. If it can, that is one which falls to this worker, whose core may have its memory from the last time.
func (c *claims) claim(among uint64, worker, workers int) (task int, ok bool) {
	for {
		taken := c.Load()
		free := among &^ taken
		if free == 0 {
			return 0, false
		}
		task = bits.TrailingZeros64(free)
		for own := worker; own < 64; own += workers {
			if free>>own&1 != 0 {
				task = own
				break
			}
		}
		if c.CompareAndSwap(taken, taken|1<<task) {
			return task, true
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

func (d *decoding) step(int) bool {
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
		if !d.step(0) {
			hint.Spin(tries)
		}
	}
}

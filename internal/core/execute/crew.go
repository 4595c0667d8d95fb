package execute

import (
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/hint"
)

// How many spins a helper looks for work before it ends. After decoding that is a few microseconds.
// In a turn it must outlast the busiest desk, since waking a thread takes as long as a whole frame.
const decoderPatience, turnPatience = 1 << 7, 1 << 14

// crew is an executor's helpers. Each is a goroutine that is started when there is work for it and ends
// when there is none, so an executor needs no closing. With the caller, who is number 0, they are its workers.
type crew struct {
	_       [64]byte // helpers spin on job
	job     atomic.Pointer[job]
	running [MaxCores]atomic.Bool
	_       [64]byte
}

type job struct {
	workers, patience int
	work              func(worker int) // returns when there is nothing left to start
}

// post replaces the last job. A helper may yet look at that, and finds nothing to do.
func (c *crew) post(j *job) {
	c.job.Store(j)
	for worker := 1; worker < j.workers; worker++ {
		if !c.running[worker].Load() {
			c.running[worker].Store(true)
			go c.help(worker, j.patience)
		}
	}
}

// rest lets go of all that the last job holds.
func (c *crew) rest() { c.job.Store(nil) }

func (c *crew) help(worker, patience int) {
	defer c.running[worker].Store(false)
	var last *job
	for idle := 0; idle <= patience; idle++ {
		if j := c.job.Load(); j != last && j != nil && worker < j.workers {
			j.work(worker)
			last, patience, idle = j, j.patience, 0
		} else {
			hint.Spin(idle)
		}
	}
}

// queue is the tasks that one worker does first, since its cache has their cells. The others take what it has not begun.
type queue struct {
	tasks []int
	begun atomic.Int32
	_     [36]byte
}

// share runs all the tasks of a queue for each worker, and returns when they have ended.
func (c *crew) share(queues []queue, run func(worker, task int)) {
	var left struct {
		atomic.Int32
		_ [60]byte
	}
	for i := range queues {
		left.Add(int32(len(queues[i].tasks)))
	}
	work := func(worker int) {
		done := int32(0)
		for n := range queues {
			for q := &queues[(worker+n)%len(queues)]; int(q.begun.Load()) < len(q.tasks); {
				if next := int(q.begun.Add(1)) - 1; next < len(q.tasks) {
					run(worker, q.tasks[next])
					done++
				}
			}
			if done > 0 {
				left.Add(-done)
				done = 0
			}
		}
	}
	c.post(&job{len(queues), turnPatience, work})
	work(0)
	for tries := 0; left.Load() > 0; tries++ {
		hint.Spin(tries)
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
	if int(d.claimed.Load()) >= d.frames {
		return false
	}
	if i := int(d.claimed.Add(1)) - 1; i < d.frames {
		d.decode(i)
		d.decoded[i].Store(true)
	}
	return true
}

func (d *decoding) work(int) {
	for d.step() {
		continue
	}
}

// await returns once a frame is decoded. While a helper is at it, the caller decodes a later one.
func (d *decoding) await(i int) {
	for tries := 0; !d.decoded[i].Load(); tries++ {
		if !d.step() {
			hint.Spin(tries)
		}
	}
}

package replay

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// cores shares the processors by hand, since Go's scheduler has no priorities: given more
// goroutines than processors, it would make execution take turns with everything else.
//
// Execution takes its cores at once. Next come the signatures of the block that is running, and
// all hashing and packing, in the order asked. The signatures of later blocks get what is left.
// A check takes some tens of milliseconds, so it offers its core back about twice a millisecond.
type cores struct {
	mu      sync.Mutex
	all     int
	free    int
	kept    int    // of the free ones, how many are left to the rest of the process
	running uint64 // the turn of the latest block that has begun to run
	waiting []waiter
	// A check for a later turn than this must give up its core.
	latest atomic.Uint64
}

// waiter wants a core for the block of some turn. Turns count from 1.
type waiter struct {
	turn    uint64
	granted chan struct{}
}

// now is the turn of work that is for no later block.
const now = 0

func newCores() *cores {
	c := &cores{all: parallel.Cores(), free: parallel.Cores()}
	c.grant()
	return c
}

// change makes a change under the lock, and then gives out any cores that it has freed.
func (c *cores) change(edit func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	edit()
	c.grant()
}

func (c *cores) grant() {
	latest := uint64(math.MaxUint64)
	for len(c.waiting) > 0 {
		first := 0
		for i, w := range c.waiting {
			if max(w.turn, c.running) < max(c.waiting[first].turn, c.running) {
				first = i
			}
		}
		if c.free <= c.kept {
			latest = max(c.waiting[first].turn, c.running)
			break
		}
		close(c.waiting[first].granted)
		c.free, c.waiting = c.free-1, slices.Delete(c.waiting, first, first+1)
	}
	if c.free < 0 {
		latest = now
	}
	c.latest.Store(latest)
}

// confine lets that many checks run at once, beside execution.
func (c *cores) confine(checks int) { c.change(func() { c.kept = max(0, c.all-checks-1) }) }

// executionCores are the rules' thread and its decoder.
const executionCores = 2

// begin says that the block of a turn is running, and returns how many cores execution should take: at most 3 of 8.
func (c *cores) begin(turn uint64) (count int) {
	c.change(func() { c.running, count = turn, max(1, min(3*(c.all-c.kept)/8, executionCores)) })
	return count
}

// await takes a core once one is free.
func (c *cores) await(turn uint64) {
	w := waiter{turn, make(chan struct{})}
	c.change(func() { c.waiting = append(c.waiting, w) })
	<-w.granted
}

// offer is for a check that has a core. If something more urgent wants that, it waits for another, at the head of its turn's queue.
func (c *cores) offer(turn uint64, timer *stage.Timer) {
	if turn > c.latest.Load() {
		defer timer.Wait("core").Busy()
		w := waiter{turn, make(chan struct{})}
		c.change(func() { c.free, c.waiting = c.free+1, slices.Insert(c.waiting, 0, w) })
		<-w.granted
	}
}

// rotate gives a core to whatever else is as urgent, and takes the next one after them.
func (c *cores) rotate() {
	w := waiter{now, make(chan struct{})}
	c.change(func() { c.free, c.waiting = c.free+1, append(c.waiting, w) })
	<-w.granted
}

func (c *cores) release() { c.change(func() { c.free++ }) }

// lend takes that many cores at once, until they are given back. For each that is not free, a check gives up its own.
func (c *cores) lend(count int) (giveBack func()) {
	c.change(func() { c.free -= count })
	return func() { c.change(func() { c.free += count }) }
}

// spread is [parallel.ForOn] on the caller's goroutine, and on as many more cores as come free. Execution takes them back between tasks.
func (c *cores) spread(most, n int, task func(i int)) {
	var next atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(n)
	step := func() (more bool) {
		if i := int(next.Add(1)) - 1; i < n {
			task(i)
			unfinished.Done()
		}
		return int(next.Load()) < n
	}
	for range min(n, most) - 1 {
		go func() {
			c.await(now)
			defer c.release()
			for step() {
				c.rotate()
			}
		}()
	}
	giveBack := c.lend(1)
	for step() {
	}
	giveBack()
	unfinished.Wait()
}

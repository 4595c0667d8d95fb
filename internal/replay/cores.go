package replay

import (
	"sync"

	"github.com/tidewell/quayside/internal/parallel"
)

// cores shares the processors between signature checks, which can wait, and
// execution, which is the one serial stage. Go's scheduler has no priorities:
// given more goroutines than processors, it would make execution take turns.
type cores struct {
	mu    sync.Mutex
	freed sync.Cond
	all   int
	free  int
	kept  int // of the free ones, how many checks must leave
}

func newCores() *cores {
	c := &cores{all: parallel.Cores(), free: parallel.Cores()}
	c.freed.L = &c.mu
	return c
}

// confine lets that many checks run at once, beside execution.
func (c *cores) confine(checks int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept = max(0, c.all-checks-1)
	c.freed.Broadcast()
}

// await takes a core once one is free.
func (c *cores) await() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.free <= c.kept {
		c.freed.Wait()
	}
	c.free--
}

// seize takes a core at once. If none is free, the next check to end is not replaced.
func (c *cores) seize() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.free--
}

func (c *cores) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.free++
	c.freed.Signal()
}

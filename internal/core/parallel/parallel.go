// Package parallel spreads independent tasks over the machine's cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Cores returns how many goroutines should compute at once.
func Cores() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU()) }

// For runs task(0) to task(n-1), started in that order, and returns when all
// are done. The caller's goroutine takes part, so a single task costs nothing.
func For(n int, task func(i int)) { ForOn(Cores(), n, task) }

// ForOn is [For] on at most that many cores.
func ForOn(cores, n int, task func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			task(i)
		}
	}
	var helpers sync.WaitGroup
	for range min(n, cores) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
}

package replay

import (
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/parallel"
)

// yieldingShare is the part of the cores, one in so many, that each kind of work takes while the engine yields.
const yieldingShare = 4

// duelPause is how long after a probe's work more is expected. Until then the engine does not yield.
const duelPause = 30 * time.Second

// pace decides whether the engine can afford to leave cores idle.
type pace struct {
	asked       atomic.Bool  // see [Engine.Yield]
	behind      atomic.Bool  // the latest block came before the one before it had run
	held        atomic.Bool  // see [Engine.Hold]
	urgentUntil atomic.Int64 // in Unix nanoseconds
}

// Yield asks the engine to leave most cores to the process's other work, which
// would otherwise wait out 10 ms turns of the scheduler at each of its steps.
// The engine does so only while it keeps pace and has no dispute.
func (e *Engine) Yield(on bool) { e.pace.asked.Store(on) }

func (p *pace) hurry() { p.urgentUntil.Store(time.Now().Add(duelPause).UnixNano()) }

func (p *pace) cores() int {
	if p.asked.Load() && !p.behind.Load() && time.Now().UnixNano() > p.urgentUntil.Load() {
		return (parallel.Cores() + yieldingShare - 1) / yieldingShare
	}
	return parallel.Cores()
}

// spread runs the tasks of anything but execution and signature checks.
func (e *Engine) spread(n int, task func(i int)) { e.cores.spread(e.pace.cores(), n, task) }

// Hold keeps the engine from checking its files and making the surveys that it lacks, and slows the moving
// of the final state, while its caller has better uses for the cores.
func (e *Engine) Hold(on bool) {
	if e.pace.held.Store(on); !on {
		signal(e.final.wake)
	}
}

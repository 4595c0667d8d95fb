package comet

import (
	"cmp"
	"sync"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
)

// timeout is a wait that consensus has begun. CometBFT does not export its own type for
// this, so the ticker takes that as a parameter, and the compiler checks that they match.
type timeout = struct {
	Duration time.Duration         `json:"duration"`
	Height   int64                 `json:"height"`
	Round    int32                 `json:"round"`
	Step     cstypes.RoundStepType `json:"step"`
}

// ticker stands in for CometBFT's timer, which fixes the length of a wait when it begins.
// This one asks again and again, so a wait ends as soon as it is known to be in vain.
type ticker[T ~timeout] struct {
	deadline func(t timeout, began time.Time) time.Time
	fired    chan T
	changed  chan struct{}
	stopped  chan struct{}
	stop     sync.Once
	running  sync.WaitGroup

	mu      sync.Mutex
	last    timeout
	began   time.Time
	pending bool
}

// newTicker uses stock only for its type.
func newTicker[T ~timeout](stock interface{ Chan() <-chan T }, deadline func(timeout, time.Time) time.Time) *ticker[T] {
	return &ticker[T]{deadline: deadline, fired: make(chan T, cap(stock.Chan())), changed: make(chan struct{}, 1), stopped: make(chan struct{})}
}

func (t *ticker[T]) Chan() <-chan T          { return t.fired }
func (t *ticker[T]) SetLogger(cmtlog.Logger) {}

func (t *ticker[T]) Start() error {
	t.running.Go(t.run)
	return nil
}

// Stop waits for a deadline that is being worked out, since that calls the application.
func (t *ticker[T]) Stop() error {
	t.stop.Do(func() { close(t.stopped) })
	t.running.Wait()
	return nil
}

// ScheduleTimeout replaces the wait in progress, unless that is for the same step or a later one.
func (t *ticker[T]) ScheduleTimeout(wait T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	next := timeout(wait)
	if cmp.Or(cmp.Compare(next.Height, t.last.Height), cmp.Compare(next.Round, t.last.Round), cmp.Compare(next.Step, t.last.Step)) <= 0 {
		return
	}
	t.last, t.began, t.pending = next, time.Now(), true
	select {
	case t.changed <- struct{}{}:
	default:
	}
}

// round returns the one that consensus has reached, without waiting for its lock. It times a wait in each.
func (t *ticker[T]) round() (height int64, round int32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.last.Height, t.last.Round
}

func (t *ticker[T]) run() {
	for {
		due, left, pending := t.check()
		var fired chan<- T
		var tick <-chan time.Time
		switch {
		case !pending:
		case left <= 0:
			fired = t.fired
		case due.Step == cstypes.RoundStepNewHeight:
			tick = time.After(min(left, max(WatchInterval, left/4))) // a pause is cut short only near its end
		default:
			tick = time.After(min(left, WatchInterval))
		}
		select {
		case fired <- T(due):
			t.mu.Lock()
			t.pending = t.last != due
			t.mu.Unlock()
		case <-tick:
		case <-t.changed:
		case <-t.stopped:
			return
		}
	}
}

func (t *ticker[T]) check() (wait timeout, left time.Duration, pending bool) {
	t.mu.Lock()
	wait, began, pending := t.last, t.began, t.pending
	t.mu.Unlock()
	if pending {
		left = time.Until(t.deadline(wait, began))
	}
	return wait, left, pending
}

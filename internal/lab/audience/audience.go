// Package audience reads a relay's feeds on thousands of connections, and checks all that each is told.
//
// It shares no code with the Go client, which would spend longer on a message than the relay does. While the load runs,
// a book's messages must be numbered in turn and give their checksums, and an account's blocks must rise. Afterwards
// [Audience.Check] compares each account's events, each book and each ticker with a verifier's.
package audience

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// Depth is that of the books that are read.
	Depth = 50
	// dialers may be connecting at once, which fits a listener's usual backlog.
	dialers = 256
	// maxUnfolded bytes of accounts' messages may wait until the end to be decoded, which takes longer than reading them.
	maxUnfolded = 2 << 30
	// Delays are counted in steps, and the last step has all that are longer.
	delayStep, delaySteps = 100 * time.Microsecond, 600_000
)

// Config says who reads what. Each reader has its account's orders and payments, and one ticker.
type Config struct {
	Relays    []string // every reader starts at the first, and moves on when that fails it
	Accounts  []uint64 // one for each connection
	Markets   int
	Books     int // how many of the readers also have provisional books
	BooksEach int
	Pace      string
}

// Audience is the readers of one run.
type Audience struct {
	Config
	Gaps, Wrong, Reconnects atomic.Int64
	fault                   atomic.Pointer[string] // the first
	failure                 atomic.Pointer[error]  // why a connection last ended

	readers  []*reader
	running  sync.WaitGroup
	stop     context.CancelFunc
	dialling chan struct{}
	seated   []atomic.Int64 // by relay, the readers whose every channel is subscribed

	shared sync.Map // by the hash of its text, each *message of a book or a ticker

	unfolded  atomic.Int64 // bytes
	measuring atomic.Bool
	delays    [delaySteps]atomic.Int64
}

// Start begins to connect. The caller must call Stop.
func Start(ctx context.Context, c Config) *Audience {
	a := &Audience{Config: c, dialling: make(chan struct{}, dialers), seated: make([]atomic.Int64, len(c.Relays))}
	ctx, a.stop = context.WithCancel(ctx)
	for i := range c.Accounts {
		r := a.newReader(i)
		a.readers = append(a.readers, r)
		a.running.Go(func() { r.run(ctx) })
	}
	return a
}

// Stop closes every connection, and finishes checking what came.
func (a *Audience) Stop() {
	a.stop()
	a.running.Wait()
}

func (a *Audience) blame(count *atomic.Int64, format string, args ...any) {
	count.Add(1)
	a.fault.CompareAndSwap(nil, new(fmt.Sprintf(format, args...)))
}

// Err describes the first gap or wrong answer.
func (a *Audience) Err() error {
	if fault := a.fault.Load(); fault != nil {
		return fmt.Errorf("%d gaps and %d wrong answers, such as: %s", a.Gaps.Load(), a.Wrong.Load(), *fault)
	}
	return nil
}

// AwaitSeated returns once every reader has caught up on all its channels, at one of the relays.
func (a *Audience) AwaitSeated(ctx context.Context, relay int) error {
	return a.await(ctx, "subscribed", func() int { return int(a.seated[relay].Load()) })
}

func (a *Audience) await(ctx context.Context, what string, count func() int) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for count() < len(a.readers) {
		if !clock.Sleep(ctx, 10*time.Millisecond) {
			a.failure.CompareAndSwap(nil, new(context.Cause(ctx)))
			return fmt.Errorf("only %d of %d readers have %s: %w", count(), len(a.readers), what, *a.failure.Load())
		}
	}
	return nil
}

// Delivery is what came in a span of time. A delay runs from when the relay had an update to when its reader did.
type Delivery struct {
	Updates       int64 // heartbeats are not counted
	P50, P99, Max time.Duration
}

// Measure counts for a time. It may be called once.
func (a *Audience) Measure(ctx context.Context, span time.Duration) (d Delivery) {
	a.measuring.Store(true)
	clock.Sleep(ctx, span)
	a.measuring.Store(false)
	through := make([]int64, delaySteps)
	for i := range a.delays {
		d.Updates += a.delays[i].Load()
		through[i] = d.Updates
	}
	at := func(percent int64) time.Duration {
		step, _ := slices.BinarySearch(through, (d.Updates*percent+99)/100)
		return time.Duration(step+1) * delayStep
	}
	d.P50, d.P99, d.Max = at(50), at(99), at(100)
	return d
}

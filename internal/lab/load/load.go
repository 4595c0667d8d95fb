// Package load drives a cluster through its public API, and checks what it gets back.
//
// Requests arrive on a fixed schedule that does not slow down when the cluster
// does, and every wait runs from when a request was due. Four parts work at once:
//
//	senders   sign and submit, each for its own keys, and resend after a fault
//	watchers  follow the sequencers' posted marks and a verifier's outcomes
//	tally     matches every request with its receipt and its posted outcome
//	books     follows the ledger, makes deposits, and keeps its own balances
//
// A request that the sequencers refuse as overloaded ends there, and counts as
// the slowest. Its key cannot skip a sequence number, so its signed bytes serve
// the next arrival. That keeps the offered rate up and the memory bounded.
//
// The traffic needs the population of a devnet with the same seed, on a chain
// where those keys have sent nothing yet.
package load

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/timetable"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// Grace is how long after it was due a request may be replayed and still
	// count. The run waits that long for the last ones.
	Grace = 60 * time.Second

	defaultConnections = 6
	progressEvery      = 10 * time.Second
	pollEvery          = 100 * time.Millisecond
)

// Config says what to send, and where.
type Config struct {
	Genesis    *genesis.Genesis
	Population *workload.Population
	// Client addresses of the nodes. If there are gateways, a sender tries a sequencer only when all have failed it.
	Ledger, Sequencers, Gateways, Verifiers []string
	// Timed nodes have their metrics read during the run, for [Result.Time].
	Timed []timetable.Node

	Rate     float64 // operations a second, from this process
	Duration time.Duration
	OpsPerTx int           // 1 by default
	Mix      workload.Mix  // workload.Exchange by default
	Skew     workload.Skew // workload.Zipf by default
	// SignAhead is how many bytes a fast load may fill with transactions before the clock starts.
	SignAhead int64
	// StartAt, if set, is when the schedule begins, so that shards begin together.
	StartAt time.Time
	// Series adds each second's waits to the result.
	Series bool
	// Connections is the number of streams, each with its own keys. 6 by default.
	Connections int
	// Single makes each connection send one transaction to a call, instead of a stream.
	Single bool
	// Lifetime, with Single, is how often each connection is closed and made anew.
	Lifetime time.Duration
	// This process is shard Shard of Shards. All need the same Connections.
	Shard, Shards int
	// MostLogIDs is how many ids the sequencers' log may have. 1 by default.
	MostLogIDs int
	// Reserved accounts, those numbered below it, never send.
	Reserved int

	// Depositor, if set, is a funded ledger key that deposits in every block.
	Depositor ed25519.PrivateKey
	// Forged, if set, says that another holder of the posting key posts bad frames, and which of them have false signatures.
	Forged func(frame []byte) bool
	// Record, if set, is given everything sent and answered, one event at a time.
	// It may keep what it is given, but not change it. While it blocks, so does the load.
	Record func(Event)
	// Started, if set, is called when the schedule begins.
	Started  func()
	Progress func(format string, args ...any)
}

func (c *Config) complete() error {
	c.OpsPerTx, c.Mix = cmp.Or(c.OpsPerTx, 1), cmp.Or(c.Mix, workload.Exchange)
	c.Connections, c.Shards = cmp.Or(c.Connections, defaultConnections), cmp.Or(c.Shards, 1)
	if c.Progress == nil {
		c.Progress = func(string, ...any) {}
	}
	switch {
	case len(c.Ledger) == 0 || len(c.Sequencers) == 0 || len(c.Verifiers) == 0:
		return errors.New("a load needs the address of at least one ledger node, sequencer and verifier")
	case c.Lifetime < 0 || c.Lifetime > 0 && !c.Single:
		return fmt.Errorf("a connection's lifetime of %v must be positive, and needs single requests", c.Lifetime)
	case c.SignAhead < 0:
		return errors.New("the memory for signing ahead cannot be negative")
	case c.Connections < 1 || c.Shard < 0 || c.Shard >= c.Shards:
		return fmt.Errorf("there is no shard %d of %d with %d connections: shards count from 0", c.Shard, c.Shards, c.Connections)
	}
	return CheckSchedule(c.Rate, c.Duration, c.OpsPerTx)
}

// CheckSchedule says whether a load with these figures can be run.
func CheckSchedule(rate float64, duration time.Duration, opsPerTx int) error {
	const maxRate = 1e8
	switch {
	case opsPerTx < 1 || opsPerTx > frame.MaxOps:
		return fmt.Errorf("a transaction has 1 to %d operations, not %d", frame.MaxOps, opsPerTx)
	case !(rate > 0 && rate <= maxRate):
		return fmt.Errorf("the rate must be above 0 and at most %.0f, not %g", maxRate, rate)
	case rate*duration.Seconds() < float64(opsPerTx):
		return fmt.Errorf("%g operations a second for %v is less than one transaction", rate, duration)
	}
	return nil
}

// run is what the parts of one load share.
type run struct {
	Config
	takers    []string // the sequencers, and then the gateways
	signingID frame.ChainID
	ledger    *ledgerclient.Client
	start     time.Time
	events    chan Event
	fail      context.CancelCauseFunc // ends the run, when going on could measure nothing

	hangUps atomic.Int64 // at the end of a Lifetime
}

// maxQueuedEvents lets the senders go on for seconds while the tally reads a large block.
const maxQueuedEvents = 1 << 17

func (r *run) now() time.Duration { return time.Since(r.start) }

func (r *run) emit(ctx context.Context, e Event) {
	select {
	case r.events <- e: // takes one lock, where the select below takes two
		return
	default:
	}
	select {
	case r.events <- e:
	case <-ctx.Done():
	}
}

// Run offers the load, waits until it is posted, and returns the figures. An
// error means that nothing could be measured; for wrong answers see [Result.Err].
func Run(ctx context.Context, config Config) (*Result, error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	r := &run{Config: config, events: make(chan Event, maxQueuedEvents)}
	r.takers = slices.Concat(r.Sequencers, r.Gateways)
	var err error
	if r.ledger, err = ledgerclient.New(r.Genesis, r.Ledger); err != nil {
		return nil, err
	}
	defer r.ledger.Close()
	if r.signingID, err = r.ledger.SigningID(ctx); err != nil {
		return nil, err
	}

	var parts sync.WaitGroup
	defer parts.Wait()
	ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)

	books, err := r.openBooks()
	if err != nil {
		return nil, err
	}
	parts.Go(func() { books.follow(ctx) })
	verifiers := r.dialVerifiers()
	from, err := verifiers.ready(ctx)
	if err != nil {
		return nil, err
	}
	tally := r.newTally(from)
	senders, err := r.newSenders(tally)
	if err != nil {
		return nil, err
	}
	r.signAhead(ctx, senders, tally.requests)
	if err := books.catchUp(ctx); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	if !r.StartAt.IsZero() {
		clock.Sleep(ctx, time.Until(r.StartAt)-dialLead)
	}
	dialAhead(ctx, senders)
	if late := time.Since(r.StartAt); !r.StartAt.IsZero() && late > 0 {
		return nil, fmt.Errorf("the load was ready %v after it was to start: choose a later time", late.Round(time.Millisecond))
	}
	clock.Sleep(ctx, time.Until(r.StartAt))

	r.start = time.Now()
	books.begin()
	if r.Started != nil {
		r.Started()
	}
	endWatch := timetable.Watch(ctx, r.Timed, r.Duration, r.Genesis.BlockTime())
	r.drive(ctx, senders, tally, verifiers, from)
	books.end()
	table := endWatch()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}

	result := tally.result()
	if len(r.Timed) > 0 {
		result.Time = table
		result.noteMisses(table.Misses)
	}
	result.Reconnections = r.hangUps.Load()
	verifiers.reportLag(result)
	r.Progress("Checking the verifiers' roots and balances.")
	books.check(ctx, verifiers, result)
	verifiers.checkRoots(ctx, result)
	return result, context.Cause(ctx)
}

// drive runs the schedule, and returns once every request has ended or the grace is over.
func (r *run) drive(ctx context.Context, senders []*sender, t *tally, verifiers *verifiers, from uint64) {
	var parts sync.WaitGroup
	defer parts.Wait()
	ctx, stop := context.WithDeadline(ctx, r.start.Add(r.Duration+Grace))
	defer stop()

	for node := range r.takers {
		parts.Go(func() { r.watchMarks(ctx, node) })
	}
	for node := range r.Verifiers {
		parts.Go(func() { verifiers.watchLag(ctx, node) })
	}
	parts.Go(func() { verifiers.watchOutcomes(ctx, from) })
	finished := make(chan struct{}, len(senders))
	for _, s := range senders {
		parts.Go(func() {
			s.send(ctx)
			finished <- struct{}{}
		})
	}

	take := func(e Event) {
		if t.take(e); r.Record != nil {
			r.Record(e)
		}
	}
	progress := time.NewTicker(progressEvery)
	defer progress.Stop()
	for sending := len(senders); sending > 0 || len(r.events) > 0 || t.open > 0; {
		select {
		case e := <-r.events:
			take(e)
			for range len(r.events) { // a select for each could not keep up with single requests
				take(<-r.events)
			}
		case <-finished:
			sending--
		case <-progress.C:
			t.progress()
		case <-ctx.Done():
			return
		}
	}
}

// insist tries until try succeeds or patience runs out, and returns its last error.
func insist(ctx context.Context, patience time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := try(ctx)
	for err != nil && clock.Sleep(ctx, pollEvery) {
		if next := try(ctx); next == nil || ctx.Err() == nil {
			err = next
		}
	}
	return err
}

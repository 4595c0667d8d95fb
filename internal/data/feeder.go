package data

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// adoptBlocks is how long a feeder that had to help a validator offers it each chunk at once.
const adoptBlocks = 10

// Validators are the ledger's nodes, as a [ledgerclient.Client] reaches them.
type Validators interface {
	Nodes() int
	Offer(ctx context.Context, node int, labels []ledger.Label) ([]ledgerclient.Answer, error)
	Upload(ctx context.Context, node int, label ledger.Label, data *ledger.Data) (ledgerclient.Answer, error)
}

// Posting is a chunk that is to be posted.
type Posting struct {
	Label ledger.Label
	Data  *ledger.Data
	Since time.Time // when this sequencer had it ready
}

// Feeder is one sequencer's part in getting chunks to the validators.
//
// Sequencers do not agree on shares, and need not: a validator takes a chunk only from the first.
// Each sends at once to the validators that it takes for its own, and a little later offers
// to all the others. So a wrong guess or a dead sequencer costs only that delay.
type Feeder struct {
	// Leads reports whether this sequencer does. A leader has each chunk first, and the least to spare, so it lets a follower help before it.
	Leads func() bool

	to        Validators
	blockTime time.Duration
	share     Share

	postings atomic.Pointer[[]Posting]
	changed  clock.Signal

	mu       sync.Mutex
	trips    []roundTrips
	problems []error // by node, of the last exchange with it
}

// NewFeeder returns a feeder with nothing to post.
func NewFeeder(to Validators, blockTime time.Duration, share Share) *Feeder {
	f := &Feeder{Leads: func() bool { return false }, to: to, blockTime: blockTime, share: share, trips: make([]roundTrips, to.Nodes()), problems: make([]error, to.Nodes())}
	f.postings.Store(new([]Posting))
	return f
}

// Post replaces the chunks that are to be posted, which are in order. It does not wait.
func (f *Feeder) Post(postings []Posting) {
	f.postings.Store(&postings)
	f.changed.Notify()
}

// Problem returns why no validator takes the chunks, if none does.
func (f *Feeder) Problem() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(*f.postings.Load()) == 0 || slices.Contains(f.problems, nil) {
		return nil
	}
	return cmp.Or(f.problems...)
}

// Run feeds every validator until ctx ends. One that is slow or away holds up no other.
func (f *Feeder) Run(ctx context.Context) {
	var feeds sync.WaitGroup
	for node := range f.to.Nodes() {
		feeds.Go(func() { (&feed{Feeder: f, node: node}).run(ctx) })
	}
	feeds.Wait()
}

// feed is the feeder's work for one validator.
type feed struct {
	*Feeder
	node    int
	again   map[ledger.Label]time.Time // when to offer those that have been offered
	timed   time.Time                  // when the last offer was made
	adopted time.Time                  // until when
}

func (f *feed) run(ctx context.Context) {
	for wait := backoff(f.blockTime); ctx.Err() == nil; {
		changed, own := f.changed.Next(), f.owns()
		prompt := own || time.Now().Before(f.adopted)
		due, waiting := f.due(prompt, time.Now())
		if len(due) > 0 {
			if f.exchange(ctx, due, own) != nil {
				wait.Wait(ctx)
			} else {
				wait.Reset()
			}
			continue
		}
		var tick <-chan time.Time
		if waiting {
			tick = time.After(helpAfter(f.blockTime))
			if !prompt {
				changed = nil // so that one offer covers several chunks
			}
		}
		select {
		case <-changed:
		case <-tick:
		case <-ctx.Done():
		}
	}
}

func (f *feed) owns() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	trips := make([]time.Duration, len(f.trips))
	for node := range trips {
		trips[node] = f.trips[node].shortest()
	}
	return f.share(f.node, trips)
}

// due returns the chunks to offer now, and whether any are unposted.
func (f *feed) due(prompt bool, now time.Time) (due []Posting, waiting bool) {
	postings, again, delay := *f.postings.Load(), map[ledger.Label]time.Time{}, helpAfter(f.blockTime)
	if f.Leads() {
		delay *= 2
	}
	for _, p := range postings {
		at, offered := f.again[p.Label]
		if offered {
			again[p.Label] = at
		} else if !prompt {
			at = p.Since.Add(delay)
		}
		if !now.Before(at) && len(due) < ledgerclient.MaxOffered {
			due = append(due, p)
		}
	}
	f.again = again
	return due, len(postings) > 0
}

// exchange sends new chunks of this sequencer's share without asking. It offers any others.
func (f *feed) exchange(ctx context.Context, due []Posting, own bool) error {
	var fresh []Posting
	for _, p := range due {
		if _, offered := f.again[p.Label]; own && !offered && len(fresh) < MaxWanted {
			fresh = append(fresh, p)
		}
	}
	var err error
	if len(fresh) > 0 {
		due, err = nil, f.upload(ctx, fresh)
	}
	if err != nil || len(due) == 0 && time.Since(f.timed) < f.blockTime { // an empty offer shows how far the validator is
		return err
	}
	wanted, err := f.offer(ctx, due)
	if err != nil || len(wanted) == 0 {
		return err
	}
	if !own && time.Now().After(f.adopted) { // not renewed, so that its own sequencer can take it back
		f.adopted = time.Now().Add(adoptBlocks * f.blockTime)
	}
	return f.upload(ctx, wanted)
}

func (f *feed) offer(ctx context.Context, due []Posting) (wanted []Posting, _ error) {
	labels := make([]ledger.Label, len(due))
	for i, p := range due {
		labels[i] = p.Label
	}
	f.timed = time.Now()
	answers, err := f.to.Offer(ctx, f.node, labels)
	if err != nil {
		f.note(due, nil, err)
		return nil, err
	}
	f.mu.Lock()
	f.trips[f.node].add(time.Since(f.timed))
	f.mu.Unlock()
	f.note(due, answers, nil)
	for i, answer := range answers {
		if answer.Code == ledgerclient.Wanted && len(wanted) < MaxWanted {
			wanted = append(wanted, due[i])
		} else if answer.Code == ledgerclient.Later && len(wanted) > 0 {
			f.again[due[i].Label] = time.Now()
		}
	}
	return wanted, nil
}

func (f *feed) upload(ctx context.Context, postings []Posting) error {
	defer stage.Start("upload").Wait(stage.Sending).Stop()
	answers, failures := make([]ledgerclient.Answer, len(postings)), make([]error, len(postings))
	var uploads sync.WaitGroup
	for i, p := range postings {
		uploads.Go(func() { answers[i], failures[i] = f.to.Upload(ctx, f.node, p.Label, p.Data) })
	}
	uploads.Wait()
	f.note(postings, answers, cmp.Or(failures...))
	return cmp.Or(failures...)
}

// note sets when to offer these chunks again, given the validator's answers or its failure to give them all.
func (f *feed) note(postings []Posting, answers []ledgerclient.Answer, problem error) {
	for i, p := range postings {
		pause := helpAfter(f.blockTime)
		switch {
		case problem != nil:
		case answers[i].Code == ledgerclient.Held, answers[i].Code == ledger.Code(ledger.ErrStale):
			pause = max(f.blockTime, pause) // in case the validator loses it, and to renew its receipt
		case !slices.Contains([]string{ledgerclient.Wanted, ledgerclient.Coming, ledgerclient.Later}, answers[i].Code):
			problem = fmt.Errorf("the ledger refused chunk %d (%s): %s", p.Label.Number, answers[i].Code, answers[i].Message)
		}
		f.again[p.Label] = time.Now().Add(pause)
	}
	if len(postings) > 0 {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.problems[f.node] = problem
	}
}

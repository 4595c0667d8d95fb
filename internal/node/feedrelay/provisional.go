package feedrelay

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/ladder"
)

const (
	// pacedEvery is how often the channels that end in /100ms are sent.
	pacedEvery = 100 * time.Millisecond
	// Their readers are in cohorts, which are sent the books at different moments. Otherwise the last reader's
	// would have aged by all the others' writes. So many that come in a row share a cohort, and its messages.
	cohorts, cohortRun = 10, 256
)

// cohortSet has a bit for each.
type cohortSet uint16

// provisional serves the books of a following sequencer.
//
// One goroutine receives changes, and another sends them on. When that is busy
// they gather, so that a loaded relay sends fewer messages, and not older ones.
type provisional struct {
	board
	writers *writers
	books   books                // its markets are nil while no source keeps them up
	stall   string               // and then, why
	due     map[uint32]cohortSet // for each market, those that have yet to be sent its last change

	partial levelChanges // of the receiving goroutine: not yet of one moment
	arrived clock.Signal
	waiting struct {
		sync.Mutex
		levelChanges
	}
}

type levelChanges struct {
	books
	reset string    // why the books start again with these, if they do
	since time.Time // when the first arrived
	count int       // while they are not yet of one moment
}

func (c *levelChanges) extend(later levelChanges) {
	if later.reset != "" || c.since.IsZero() {
		*c = later
		return
	}
	for market, changes := range later.markets {
		all := c.of(market)
		all.Bids, all.Asks = append(all.Bids, changes.Bids...), append(all.Asks, changes.Asks...)
	}
	c.position = later.position
}

var errBadLevels = errors.New("it sent levels that are malformed, or that follow nothing")

// take is given each message of a sequencer's stream.
func (p *provisional) take(m *api.WatchLevelsResponse, first bool) error {
	switch {
	case len(m.Prices) != len(m.Sides) || len(m.Lots) != len(m.Sides) || first && !m.StartOver:
		return errBadLevels
	case first:
		p.partial = levelChanges{reset: "new_source"}
	case m.StartOver:
		p.partial = levelChanges{reset: cmp.Or(p.partial.reset, "rebuilt")}
	}
	if p.partial.count += len(m.Sides); p.partial.count*levelBytes > maxPiledBytes {
		return errEndless
	}
	for i, side := range m.Sides {
		if side/2 >= frame.MaxMarkets {
			return errBadLevels
		}
		p.partial.of(side/2).Add(frame.Side(side%2) == frame.Buy, ladder.Level{Price: m.Prices[i], Lots: m.Lots[i]})
	}
	if m.More {
		return nil
	}
	p.partial.position, p.partial.since = m.Ticket, time.Now()
	p.waiting.Lock()
	p.waiting.extend(p.partial)
	p.waiting.Unlock()
	p.partial = levelChanges{}
	p.arrived.Notify()
	return nil
}

// run sends changes on until ctx ends.
func (p *provisional) run(ctx context.Context) {
	due, cohort, tick := time.Now(), uint8(0), time.NewTimer(0)
	for ctx.Err() == nil {
		arrived := p.arrived.Next()
		p.mu.Lock()
		p.publish()
		p.mu.Unlock()
		select {
		case <-arrived:
		case <-tick.C:
			p.publishTo(cohort, due)
			missed := time.Since(due).Truncate(pacedEvery) // whole rounds are not made up for
			due, cohort = due.Add(missed+pacedEvery/cohorts), (cohort+1)%cohorts
			tick.Reset(time.Until(due))
		case <-ctx.Done():
		}
	}
}

// publish sends the instant channels what is waiting, and all of them any reset. It needs the lock.
func (p *provisional) publish() {
	changes, in := p.takeWaiting(), express
	if changes.reset != "" {
		in = ordinary
	}
	if !changes.since.IsZero() {
		p.writers.deliver(in, p.apply(changes), changes.since)
	}
}

// publishTo sends one cohort its paced channels.
func (p *provisional) publishTo(cohort uint8, due time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var posts []post
	for market, waiting := range p.due {
		others := waiting &^ (1 << cohort)
		if others != waiting {
			posts = p.books.appendUpdates(posts, &p.board, channel{pace: paced, cohort: cohort, number: market}, due)
		}
		p.due[market] = others
		if others == 0 {
			delete(p.due, market)
		}
	}
	p.writers.deliver(ordinary, posts, due)
}

func (p *provisional) apply(c levelChanges) (posts []post) {
	if c.reset != "" {
		p.books.markets = map[uint32]*ladder.Book{}
	}
	p.books.position = c.position
	for market, changes := range c.markets {
		p.books.of(market).Apply(*changes)
		if c.reset == "" {
			posts = p.books.appendUpdates(posts, &p.board, channel{pace: instant, number: market}, c.since)
			p.due[market] = 1<<cohorts - 1
		}
	}
	if c.reset != "" {
		for _, t := range p.topics {
			posts = append(posts, t.post(p.books.advance(t, c.reset, c.since)))
		}
	}
	return posts
}

// subscribe sends no snapshot of books that are out of date. The next source resets them, and that sends one.
func (p *provisional) subscribe(r *reader, c channel, name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.publish() // the relay says that its books are current as soon as they have arrived
	t := p.join(r, c, name)
	if p.books.markets != nil {
		r.send(p.books.greet(t))
	} else {
		r.send(stalled(t, p.stall))
	}
	r.send(newDraft("subscribed", name).flag("provisional", true).done())
}

// forget is called when a source's stream ends.
func (p *provisional) forget(why string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.takeWaiting()
	p.stall = why
	if p.books.markets == nil {
		return
	}
	p.books.markets = nil
	clear(p.due)
	var posts []post
	for _, t := range p.topics {
		posts = append(posts, t.post(stalled(t, p.stall)))
	}
	p.writers.deliver(ordinary, posts, time.Now())
}

func stalled(t *topic, why string) []byte {
	return newDraft("stalled", t.name).flag("provisional", true).text("reason", cmp.Or(why, unheard+"sequencer")).done()
}

func (p *provisional) takeWaiting() levelChanges {
	p.waiting.Lock()
	defer p.waiting.Unlock()
	changes := p.waiting.levelChanges
	p.waiting.levelChanges = levelChanges{}
	return changes
}

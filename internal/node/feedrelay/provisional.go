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

// pacedEvery is how often the channels that end in /100ms are sent.
const pacedEvery = 100 * time.Millisecond

// provisional serves the books of a following sequencer.
//
// One goroutine receives changes, and another sends them on. When that is busy
// they gather, so that a loaded relay sends fewer messages, and not older ones.
type provisional struct {
	board
	books books           // its markets are nil while no source keeps them up
	stall string          // and then, why
	due   map[uint32]bool // the markets that have changed since the paced channels were sent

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
	for i, side := range m.Sides {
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
	var due time.Time
	for tick := time.Tick(pacedEvery); ctx.Err() == nil; {
		arrived := p.arrived.Next()
		p.publish(due)
		due = time.Time{}
		select {
		case <-arrived:
		case due = <-tick:
		case <-ctx.Done():
		}
	}
}

// publish sends the instant channels what is waiting, and the paced ones too unless due is zero.
func (p *provisional) publish(due time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var posts []post
	changes := p.takeWaiting()
	if !changes.since.IsZero() {
		posts = p.apply(changes)
	}
	if !due.IsZero() {
		for market := range p.due {
			posts = p.books.appendUpdates(posts, &p.board, market, paced, due)
		}
		clear(p.due)
	}
	deliver(posts, cmp.Or(due, changes.since))
}

func (p *provisional) apply(c levelChanges) (posts []post) {
	if c.reset != "" {
		p.books.markets = map[uint32]*ladder.Book{}
	}
	p.books.position = c.position
	for market, changes := range c.markets {
		p.books.of(market).Apply(*changes)
		if c.reset == "" {
			posts = p.books.appendUpdates(posts, &p.board, market, instant, c.since)
			p.due[market] = true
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
	t := p.join(r, c, name)
	if p.books.markets != nil {
		r.add(p.books.greet(t), time.Now())
	} else {
		r.add(p.stalled(t), time.Now())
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
		posts = append(posts, t.post(p.stalled(t)))
	}
	deliver(posts, time.Now())
}

func (p *provisional) stalled(t *topic) []byte {
	return newDraft("stalled", t.name).flag("provisional", true).text("reason", cmp.Or(p.stall, unheard+"sequencer")).done()
}

func (p *provisional) takeWaiting() levelChanges {
	p.waiting.Lock()
	defer p.waiting.Unlock()
	changes := p.waiting.levelChanges
	p.waiting.levelChanges = levelChanges{}
	return changes
}

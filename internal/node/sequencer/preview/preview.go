// Package preview runs the accepted transactions ahead of the ledger. That tells
// the leader how much work each frame must declare, and gives the provisional feed.
//
// A follower runs frames as they commit. The leader runs each transaction as it
// orders it, and holds the results back until they commit. When a block arrives,
// its frames and outcomes are compared with those foreseen. They differ only if
// the ledger placed something unasked, a transaction expired, or an account was named
// in the block that opened it. With the ledger's clock they differ only after a miss. Then the preview is rebuilt from the posted state, in the
// background: the leader goes on measuring work on the old one, since a wrong
// estimate can change an outcome and never a promise.
package preview

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// syncPoll is how often the preview looks whether the view has caught up.
const syncPoll = 50 * time.Millisecond

// Preview is the provisional state.
type Preview struct {
	Feed Feed
	// Moved fires when the preview may have become ready to [Preview.Lead].
	Moved clock.Signal

	chain    frame.ChainID
	view     *posted.View
	replica  *backlog.Replica
	rebuilds atomic.Uint64
	misses   atomic.Uint64
	copier   sync.Mutex // taken before rules by readers of [Books], so that at most one of them is ahead of the preview itself

	// A leader changes the state of run under rules, and all else of it later, under mu. See [Preview.still].
	rules     sync.Mutex
	unwritten sync.WaitGroup

	mu      sync.Mutex
	run     *run // nil until it can be built
	leading bool
	ahead   []held // the last steps of run, which a leader has run before they commit
}

type held struct {
	position uint64
	step     backlog.Step
	record   *Record
}

// New returns a preview that is not built yet.
func New(chain frame.ChainID, view *posted.View, replica *backlog.Replica) *Preview {
	return &Preview{chain: chain, view: view, replica: replica}
}

// Rebuilds returns how often the preview has been built.
func (p *Preview) Rebuilds() uint64 { return p.rebuilds.Load() }

// Misses returns how often a block has given a frame that had a stamp other tags, another place or other outcomes than were foreseen.
func (p *Preview) Misses() uint64 { return p.misses.Load() }

// Run keeps the preview in step with the log and the ledger until ctx ends.
func (p *Preview) Run(ctx context.Context) {
	for tick := time.Tick(syncPoll); ctx.Err() == nil; {
		committed, executed := p.replica.Changed.Next(), p.view.Executed.Next()
		if ran := p.view.Ran(); ran != nil && !p.advance(ran.Height) {
			p.rebuild()
		}
		p.Moved.Notify()
		select {
		case <-committed:
		case <-executed:
		case <-tick:
		case <-ctx.Done():
		}
	}
}

// still locks the whole preview, once its state is that after its steps. A leader waits meanwhile.
func (p *Preview) still() (unlock func()) {
	p.rules.Lock()
	p.unwritten.Wait()
	p.mu.Lock()
	return func() {
		p.mu.Unlock()
		p.rules.Unlock()
	}
}

// advance publishes what has committed, and reports whether the preview is
// still true to the blocks through ran.
func (p *Preview) advance(ran uint64) bool {
	log := p.replica.Log()
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.run
	if r == nil {
		return false
	}
	r.stale = r.stale || r.logID != log.ID
	p.Feed.withhold(r.doubts(p.view.Head(), p.view.Genesis.BlockTime()), false)
	for ; len(p.ahead) > 0 && p.ahead[0].position < log.End(); p.ahead = p.ahead[1:] {
		h := &p.ahead[0]
		committed := log.At(h.position)
		r.stale = r.stale || len(committed) == 0 || !sameStep(h.step, committed[0])
		if !r.stale {
			p.Feed.publish(h.record)
		}
	}
	if !p.leading && !r.stale {
		p.catchUp(r, log)
	}
	if r.confirm(p.view.Recent(), ran, log) {
		p.misses.Add(1)
	}
	p.Feed.withhold(r.doubts(p.view.Head(), p.view.Genesis.BlockTime()), !r.stale)
	if len(r.prints) == 0 && !r.stale { // all are posted as they were foreseen, however slowly this node gets its blocks
		p.Feed.vouch()
	}
	p.Feed.setChecked(r.height)
	if r.stale && !p.leading {
		p.replace(nil)
	}
	p.Feed.setCurrent(!r.stale)
	return !r.stale
}

func sameStep(a, b backlog.Step) bool {
	return a.Ticket == b.Ticket && a.Inbox == b.Inbox && a.Stamp == b.Stamp && bytes.Equal(a.Frame, b.Frame) && (a.Join == nil) == (b.Join == nil)
}

// catchUp runs and publishes the committed steps that r has not seen.
func (p *Preview) catchUp(r *run, log *backlog.Log) {
	defer stage.Start("preview").Stop()
	for r.position < log.End() {
		steps := log.At(r.position)
		if len(steps) == 0 {
			r.stale = true
			return
		}
		records := r.take(steps, p.view.Head())
		if len(records) == 0 {
			return
		}
		for _, record := range records {
			p.Feed.publish(record)
		}
	}
}

func (p *Preview) replace(r *run) {
	if p.run != nil {
		p.run.Store.Release()
	}
	p.run = r
}

// rebuild starts again from the posted state, if the log has the steps that
// follow it. It takes the lock only for the few steps that have not committed.
func (p *Preview) rebuild() {
	log := p.replica.Log()
	if _, aligned := log.Since(p.view.Ran().Chunk); !aligned || log.ID == 0 || !p.view.Synced() {
		return
	}
	store, head := p.view.Fork()
	log = p.replica.Log()
	position, aligned := log.Since(head.Chunk)
	if !aligned {
		store.Release()
		return
	}
	r := &run{Runner: posted.NewRunner(store), chain: p.chain, logID: log.ID, position: position,
		forkedAt: head.Height, clock: head.Clock, height: head.Height, inboxPlaced: head.InboxPlaced, feed: &p.Feed}
	ticket := log.Tickets + 1
	if position < log.End() {
		ticket = log.At(position)[0].Ticket
	}
	for range r.finder.Ended(exchange.NewView(store).View, head.Height) {
		break // its first search may read every key, which the leader should not wait for
	}
	p.rebuilds.Add(1)
	p.Feed.reset(ticket, log.ID, r.forkedAt, position)
	p.Feed.setChecked(r.height)
	for range 3 { // each pass has only what committed during the one before
		p.catchUp(r, log)
		log = p.replica.Log()
	}

	defer p.still()()
	if p.leading {
		p.ahead = slices.DeleteFunc(p.ahead, func(h held) bool { return h.position < r.position })
		for i := 0; i < len(p.ahead) && p.ahead[i].position == r.position; i++ {
			if records := r.take([]backlog.Step{p.ahead[i].step}, p.view.Head()); len(records) > 0 {
				p.ahead[i].record = records[0]
			}
		}
		// If a marker could not be run, the leader still gets the better estimate.
		r.stale = r.stale || r.position != p.run.position
		r.position = p.run.position
	}
	p.replace(r)
	p.Feed.setCurrent(!r.stale)
}

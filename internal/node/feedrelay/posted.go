package feedrelay

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/ladder"
)

// A relay keeps the events of this many blocks, in this much memory.
const keptBlocks, keptBytes = 1024, 512 << 20

var tickerJSON, candleJSON = transcoderOf(new(api.Ticker)), transcoderOf(new(api.Candle))

// posted serves what a verifier tells of the ledger's blocks. The board's lock guards it all.
type posted struct {
	board
	advanced clock.Signal

	started bool
	height  uint64
	kept    []*block // through height
	bytes   int

	// These come from a verifier's state, and are all of the block at books.position.
	books   books
	states  map[channel]proto.Message // tickers and open candles
	partial bool                      // the verifier could not give those in full
	ended   endedOrders
	// endedTold has the messages that tell a new reader of an account's, once one has come.
	endedTold map[uint32][][]byte

	told   stalls // by the last heartbeat
	toldAt time.Time
}

// news is all the messages of one block.
type news struct {
	block
	messages []*api.WatchBlocksResponse // less their books
	books    books
	held     int       // about how much memory all of it takes
	arrived  time.Time // the last of them
}

// A level takes levelBytes in a growing book, and any other part of a message about partBytes.
const levelBytes, partBytes = 20, 256

func (n *news) add(m *api.WatchBlocksResponse) error {
	if len(n.messages) == 0 {
		n.height = m.Height
	}
	if m.Height != n.height {
		return errBadEvents
	}
	n.held += len(m.Events) + (1+len(m.Books)+len(m.Ended)+len(m.Tickers)+len(m.Candles))*partBytes
	for _, market := range m.Books {
		its := n.books.of(market.Market) // a new market has an entry, even if empty
		for _, c := range market.Changes {
			its.Add(c.Side == api.OrderSide_ORDER_SIDE_BUY, ladder.Level{Price: c.Price, Lots: c.Lots})
		}
		n.held += len(market.Changes) * levelBytes
	}
	m.Books = nil
	if n.held += proto.Size(m) - len(m.Events); n.held > maxPiledBytes {
		return errEndless
	}
	n.messages = append(n.messages, m)
	n.arrived = time.Now()
	return n.block.add(m.Events)
}

func (n *news) last() *api.WatchBlocksResponse { return n.messages[len(n.messages)-1] }

func (n *news) isSnapshot() bool {
	return slices.ContainsFunc(n.messages, (*api.WatchBlocksResponse).GetSnapshot)
}

func (p *posted) head() uint64 {
	height, _ := p.position()
	return height
}

func (p *posted) position() (height uint64, started bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.height, p.started
}

// booksInStep is false while the relay catches up, since those blocks come with no state.
func (p *posted) booksInStep() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.books.position == p.height
}

// await reports whether the relay got as far as a block before ctx ended.
func (p *posted) await(ctx context.Context, height uint64) bool {
	for ctx.Err() == nil {
		advanced := p.advanced.Next()
		if reached, started := p.position(); started && reached >= height {
			return true
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
	return false
}

// checkMarket denies none that may have been listed in a block which the relay's books lack, as far as it and the reader know.
func (h *hub) checkMarket(market uint32, after *uint64) error {
	p, stall := &h.posted, h.health.get().posted // first, since a stall ends only after the books have caught up
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.books.markets[market] != nil:
		return nil
	case after != nil && *after > p.books.position:
		return behind(p.books.position, *after)
	case stall != "" || p.books.position < p.height:
		return refusal(unavailable, "this relay knows no market %d as of block %d, and is behind; try another", market, p.books.position)
	}
	return refusal(noSuchChannel, "there is no market %d, as of block %d", market, p.books.position)
}

// publish passes on the next block, or a snapshot of the last.
func (h *hub) publish(n *news) {
	p := &h.posted
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.started && n.height > p.height {
		b := new(n.block)
		p.keep(b)
		queue(p.eventPosts(b, n.arrived), n.arrived)
	}
	p.started, p.height, p.endedTold = true, n.height, map[uint32][][]byte{}
	if n.last().CatchingUp {
		p.ended = nil // the block may have removed them, and the next with a state tells them again
	} else {
		queue(slices.Concat(p.statePosts(n), p.bookPosts(n), p.endedPosts(n)), n.arrived)
	}
	h.heartbeat()
	p.advanced.Notify()
}

func (p *posted) keep(b *block) {
	p.kept = append(p.kept, b)
	p.bytes += b.bytes
	for len(p.kept) > keptBlocks || p.bytes > keptBytes {
		p.bytes -= p.kept[0].bytes
		p.kept = slices.Delete(p.kept, 0, 1)
	}
}

// eventShares is a prime, so that no pattern in accounts' numbers puts the busy ones together.
const eventShares = 31

func (p *posted) eventPosts(b *block, at time.Time) []post {
	var posts [eventShares][]post
	parallel.ForOn(busyCores(), eventShares, func(share int) {
		for c := range b.channels(uint32(share), eventShares) {
			if t := p.topics[c]; t != nil {
				t.touched = b.height
				posts[share] = append(posts[share], t.post(b.updates(t, at)...))
			}
		}
	})
	return slices.Concat(posts[:]...)
}

// bookPosts never resets a reader's book, since every verifier has the same.
func (p *posted) bookPosts(n *news) (posts []post) {
	changes := n.books
	if n.isSnapshot() {
		for market := range p.books.markets {
			changes.of(market)
		}
		clear(p.books.markets)
	}
	p.books.position = n.height
	for market, changed := range changes.markets {
		p.books.of(market).Apply(*changed)
		posts = p.books.appendUpdates(posts, &p.board, channel{number: market}, n.arrived)
	}
	return posts
}

// statePosts tells of tickers and candles. It must come before bookPosts. If a block's state has
// been missed, so may a candle's close have been: then each candle is sent as a snapshot.
func (p *posted) statePosts(n *news) (posts []post) {
	before, partial := p.states, slices.ContainsFunc(n.messages, (*api.WatchBlocksResponse).GetPartial)
	missed := n.height > p.books.position+1 || partial != p.partial
	p.partial = partial
	if n.isSnapshot() {
		p.states = map[channel]proto.Message{}
	}
	var changed []*topic
	changes := map[*topic]int{}
	set := func(c channel, state proto.Message) {
		if t := p.topics[c]; t != nil && !proto.Equal(state, before[c]) {
			changes[t]++
			if changes[t] == 1 {
				changed = append(changed, t)
			}
		}
		p.states[c] = state
	}
	for _, m := range n.messages {
		for _, t := range m.Tickers {
			set(channel{kind: ticker, number: t.Market}, t)
		}
		for _, c := range m.Candles {
			name := channel{kind: candles, number: c.Market, seconds: intervals[c.Interval]}
			told, _ := before[name].(*api.Candle)
			if c.Candle.GetTimeMs() >= told.GetTimeMs() { // a verifier's snapshot also has the one that has just closed
				set(name, c.Candle)
			}
		}
	}
	if !missed {
		for _, t := range changed {
			follows := t.kind == candles && changes[t] == 1 && n.height > p.books.position
			posts = append(posts, t.post(p.stateMessage(t, follows, n.height, n.arrived)))
		}
		return posts
	}
	for _, t := range p.topics {
		if t.kind == ticker || t.kind == candles {
			posts = append(posts, t.post(p.stateMessage(t, false, n.height, n.arrived)))
		}
	}
	return posts
}

func (p *posted) stateMessage(t *topic, follows bool, height uint64, at time.Time) []byte {
	kind, field, json := "snapshot", "ticker", tickerJSON
	if t.kind == candles {
		field, json = "candle", candleJSON
	}
	if follows {
		kind = "update"
	}
	d := newDraft(kind, t.name).stamp(at).long("height", height).flag("partial", p.partial)
	if state := p.states[t.channel]; state != nil {
		d = json.appendMessage(d.field(field), state)
	}
	return d.done()
}

func (p *posted) subscribeToState(r *reader, c channel, name string, after *uint64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if after != nil && *after > p.books.position {
		return behind(p.books.position, *after)
	}
	t, now := p.join(r, c, name), time.Now()
	if c.kind == book {
		r.send(p.books.greet(t))
	} else {
		r.send(p.stateMessage(t, false, p.books.position, now))
	}
	r.send(newDraft("subscribed", name).long("height", p.books.position).done())
	return nil
}

func behind(has, wanted uint64) error {
	return refusal(unavailable, "this relay is at block %d, which is before %d; try another", has, wanted)
}

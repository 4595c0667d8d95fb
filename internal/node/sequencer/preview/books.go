package preview

import (
	"math"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// levelsPerMessage keeps a message under the 4 MiB that gRPC clients accept.
const levelsPerMessage = 100_000

// Books tells one reader the provisional books, and then their changes.
//
// It copies one market at a time, so that the preview never waits long for its lock. The copies
// are then of different moments. But each change gives a level's whole size, so playing the
// feed from before the first copy to after the last makes them all of one moment.
type Books struct {
	p      *Preview
	cursor *Cursor

	started  bool // the feed has opened
	copying  bool
	market   int    // the next to copy
	wholeAt  uint64 // the cursor's count from which the books are whole
	ticket   uint64
	unsent   api.WatchLevelsResponse
	wasWhole bool // after the last message
}

// OpenBooks starts a reader, which must call leave.
func (p *Preview) OpenBooks() (b *Books, leave func()) {
	cursor, leave := p.Feed.Open()
	return &Books{p: p, cursor: cursor}, leave
}

// Whole reports whether the messages so far give books that are of one moment, and are being kept up.
func (b *Books) Whole() bool { return b.wasWhole && !b.copying && !b.p.Feed.needsReset() }

// Pulse returns a message that tells of no change.
func (b *Books) Pulse() *api.WatchLevelsResponse { return &api.WatchLevelsResponse{Ticket: b.ticket} }

// Next returns the next message, or nil if there is none until the preview moves.
func (b *Books) Next() *api.WatchLevelsResponse {
	u := &b.unsent
	for moved := true; moved && len(u.Sides) < levelsPerMessage; {
		moved = b.copyMarket() || b.readFeed()
	}
	n := min(len(u.Sides), levelsPerMessage)
	whole := b.started && !b.copying && b.cursor.count >= b.wholeAt && n == len(u.Sides)
	if n == 0 && (!whole || b.wasWhole && !u.StartOver) {
		return nil
	}
	out := &api.WatchLevelsResponse{
		StartOver: u.StartOver, More: !whole, Ticket: b.ticket, Sides: u.Sides[:n], Prices: u.Prices[:n], Lots: u.Lots[:n],
	}
	u.StartOver, u.Sides, u.Prices, u.Lots, b.wasWhole = false, u.Sides[n:], u.Prices[n:], u.Lots[n:], whole
	return out
}

func (b *Books) add(market uint16, side frame.Side, price, lots uint64) {
	u := &b.unsent
	u.Sides, u.Prices, u.Lots = append(u.Sides, 2*uint32(market)+uint32(side)), append(u.Prices, price), append(u.Lots, lots)
}

func (b *Books) readFeed() (moved bool) {
	reset, records := b.p.Feed.Read(b.cursor)
	if reset != nil {
		b.started, b.copying, b.market, b.wholeAt, b.ticket = true, true, 0, 0, reset.Ticket-1
		b.unsent = api.WatchLevelsResponse{StartOver: true}
	}
	for _, record := range records {
		b.addChanges(record.Forced)
		b.addChanges(record.Txs)
		b.ticket += uint64(record.count)
	}
	return reset != nil || len(records) > 0
}

func (b *Books) addChanges(txs []Tx) {
	for i := range txs {
		for j := range txs[i].Events {
			switch e := &txs[i].Events[j]; e.Kind {
			case exchange.Rested, exchange.Filled, exchange.Cancelled, exchange.Reduced:
				b.add(e.Market, e.Side, e.Price, e.After)
			default:
			}
		}
	}
}

func (b *Books) copyMarket() (moved bool) {
	if !b.copying {
		return false
	}
	p := b.p
	p.copier.Lock()
	defer p.copier.Unlock()
	defer p.still()()
	end, ok := p.Feed.end(b.cursor)
	if p.run == nil || p.run.stale || !ok {
		return false
	}
	for _, h := range p.ahead {
		if h.record != nil {
			end++
		}
	}
	view := exchange.NewView(p.run.Store)
	_, markets := view.Counts()
	b.wholeAt, b.copying = end, b.market < markets
	if b.copying {
		for _, side := range []frame.Side{frame.Buy, frame.Sell} {
			for _, level := range view.Depth(uint16(b.market), side, math.MaxInt) {
				b.add(uint16(b.market), side, level.Price, level.Lots)
			}
		}
		b.market++
	}
	return true
}

// end returns the count at which c will have read all that has been run, unless a reset must come first.
func (f *Feed) end(c *Cursor) (count uint64, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.count, c.build == f.build && !f.halted
}

package reads

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/orderevents"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// maxLevels, of up to 20 bytes each, keep a message under the 4 MiB that gRPC clients accept.
const maxLevels = 2 * maxListed

// levelBytes is about the memory of a level in a map, or in a message.
const levelBytes = 80

var sides = [...]frame.Side{frame.Buy, frame.Sell}

// bookChanges is how a reader's copy of one book differs from the book.
type bookChanges struct {
	market uint16
	held   map[history.Level]uint64
	told   map[history.Level]uint64 // the live lots, where those are not all, until the level next changes
}

func newBookChanges(market uint16) *bookChanges {
	return &bookChanges{market: market, held: map[history.Level]uint64{}, told: map[history.Level]uint64{}}
}

func (b *bookChanges) bytes() int { return itemBytes + (len(b.held)+len(b.told))*levelBytes }

// set notes the lots that a level stores, which may be those of ended orders.
func (b *bookChanges) set(at history.Level, lots uint64) {
	b.held[at] = lots
	delete(b.told, at)
}

func (b *bookChanges) setAll(changes *history.MarketChanges) {
	for at, lots := range changes.Levels {
		b.set(at, lots)
	}
}

func (b *bookChanges) leaveOut(ended *exchange.Ended) {
	for _, side := range sides {
		for price, left := range ended.Levels(b.market, side) {
			at := history.Level{Side: side, Price: price}
			lots, ok := b.told[at]
			if !ok || lots != left.Lots {
				b.told[at], b.held[at] = left.Lots, left.Lots
			}
		}
	}
}

// reset makes the changes those from an empty book, or holds over limit of them.
func (b *bookChanges) reset(v exchange.View, ended *exchange.Ended, limit int) {
	clear(b.told)
	b.leaveOut(ended)
	clear(b.held)
	for _, side := range sides {
		for _, live := range ended.LiveDepth(v, b.market, side, limit+1) {
			b.held[history.Level{Side: side, Price: live.Price}] = live.Lots
		}
	}
}

// take returns the changes, and counts them as sent.
func (b *bookChanges) take() (changes []*api.LevelChange) {
	for at, lots := range b.held {
		changes = append(changes, &api.LevelChange{Side: orderevents.Side(at.Side), Price: at.Price, Lots: lots})
	}
	if len(changes) > 0 {
		b.held = map[history.Level]uint64{}
	}
	return changes
}

// bookFeed is one reader's feed of a market's book, as a [gatherer].
type bookFeed struct {
	service  *Service
	stream   sender[api.WatchBookResponse]
	mayReset bool
	changes  *bookChanges
	sent     history.Position
	arrived  uint64 // the last head that it has told of
}

func (f *bookFeed) overflows() bool { return len(f.changes.held) > f.service.FeedLevels }

func (f *bookFeed) gather(v history.View, from, to uint64) (history.Position, error) {
	if f.overflows() {
		return history.Position{Transactions: to}, nil
	}
	v = v.AroundTransaction(from)
	if !isLive(v, f.arrived) {
		return v.Levels(from, to, f.changes.market, f.changes.set)
	}
	run, err := f.service.marketRun(v, from)
	changes, changed := run.Markets[f.changes.market]
	if changed {
		f.changes.setAll(changes)
	}
	return run.Covered, err
}

func (f *bookFeed) isFull() bool { return false }

func (f *bookFeed) bytes() int { return f.changes.bytes() }

func (f *bookFeed) interim(history.Position) error { return f.send(new(api.WatchBookResponse)) }

func (f *bookFeed) arrive(ctx context.Context, goal sighting) (history.Position, error) {
	f.changes.leaveOut(goal.ended)
	reset := f.overflows()
	if reset && f.mayReset {
		err := f.service.heavy(ctx, func() error {
			goal = f.service.sight(func(v exchange.View, ended *exchange.Ended) { f.changes.reset(v, ended, f.service.FeedLevels) })
			return nil
		})
		if err != nil {
			return f.sent, err
		}
	}
	if f.overflows() {
		return f.sent, refuseForGood(connect.CodeFailedPrecondition,
			"the feed's next message would have over %d price levels; call GetBook again, and watch from its position", f.service.FeedLevels)
	}
	f.sent, f.arrived = goal.Position, goal.Height
	return f.sent, f.send(&api.WatchBookResponse{Reset_: reset, Changes: f.changes.take()})
}

func (f *bookFeed) send(out *api.WatchBookResponse) error {
	out.Next, out.Height, out.Freshness = f.sent.Transactions, f.sent.Height, f.service.feedFreshness(f.sent.Height)
	return f.stream.Send(out)
}

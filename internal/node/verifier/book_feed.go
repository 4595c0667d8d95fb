package verifier

import (
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/orderevents"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// maxLevels of ended orders, and as many that are held back, keep a message under the 4 MiB that gRPC clients accept.
const maxLevels = 50_000

type level struct {
	side  api.OrderSide
	price uint64
}

// bookFeed is one reader's feed of a market's book. History has levels as they are stored, and only
// a state tells which orders have ended. So changes are held back until history reaches a head that the feed has seen.
type bookFeed struct {
	*service
	market uint16
	stream sender[api.WatchBookResponse]

	goal  history.Position
	ended *exchange.Ended // at the goal

	held   map[level]uint64
	told   map[level]uint64 // the live lots, where those are not all, until the level next changes
	sent   history.Position
	sentAt time.Time
}

func (f *bookFeed) step(v history.View, from uint64) (*api.WatchBookResponse, error) {
	if f.sentAt.IsZero() {
		f.sent.Transactions, f.sentAt = from, time.Now()
	}
	if f.ended == nil || f.goal.Height < v.End().Height {
		f.goal = f.readHead(func(v exchange.View) { f.ended = f.endedIn(v) }).Position
	}
	return v.Book(from, f.market)
}

// Send passes a step on, with all that was held back, or else holds it back too.
func (f *bookFeed) Send(out *api.WatchBookResponse) error {
	for _, change := range out.Changes {
		at := level{change.Side, change.Price}
		f.held[at] = change.Lots
		delete(f.told, at)
	}
	reached := history.Position{Height: out.Height, Transactions: out.Next}
	switch {
	case reached == f.goal:
		f.leaveOutEnded()
	case out.Next > f.goal.Transactions: // the reader is ahead of this node
	case len(f.held) >= maxLevels:
	case time.Since(f.sentAt) < heartbeat:
		return nil
	default:
		f.sentAt = time.Now()
		return f.stream.Send(&api.WatchBookResponse{Next: f.sent.Transactions, Height: f.sent.Height, Freshness: f.contact.freshness(f.sent.Height)})
	}
	out.Changes = nil
	for at, lots := range f.held {
		out.Changes = append(out.Changes, &api.LevelChange{Side: at.side, Price: at.price, Lots: lots})
	}
	f.held, f.sent, f.sentAt = map[level]uint64{}, reached, time.Now()
	return f.stream.Send(out)
}

func (f *bookFeed) leaveOutEnded() {
	room := maxLevels
	for _, side := range []frame.Side{frame.Buy, frame.Sell} {
		for price, left := range f.ended.Levels(f.market, side) {
			at := level{orderevents.Side(side), price}
			lots, ok := f.told[at]
			if (!ok || lots != left.Lots) && room > 0 {
				f.told[at], f.held[at], room = left.Lots, left.Lots, room-1
			}
		}
	}
}

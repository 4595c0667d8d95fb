package reads

import (
	"context"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/orderevents"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// place orders the levels of all books: by market, then by side, and then with the best price first.
type place uint64

// sidePlaces is how many one side of a book has.
const sidePlaces place = 1 << 32

func startOf(market int) place { return 2 * place(market) * sidePlaces }

// flip turns a price into its rank on a side, and back.
func flip(side frame.Side, price uint32) uint32 {
	if side == frame.Buy {
		return ^price
	}
	return price
}

func placeOf(market uint16, at history.Level) place {
	return startOf(int(market)) + place(at.Side)*sidePlaces + place(flip(at.Side, uint32(at.Price)))
}

func (p place) market() uint16   { return uint16(p / sidePlaces / 2) }
func (p place) side() frame.Side { return frame.Side(p / sidePlaces % 2) }
func (p place) price() uint32    { return flip(p.side(), uint32(p)) }

// pastBooks reads all the books as they were at one head, with no copy of them, and never holds up replay for long.
//
// It reads a page from whichever state is the head by then. History says what each level that has changed since had before that.
type pastBooks struct {
	service *Service
	at      sighting

	next place            // all before it has been returned
	were map[place]uint64 // the lots of later levels that have changed
	read uint64           // by the transactions up to this one
}

// bookPage is the levels of a later head, from [pastBooks.next] up to a place.
type bookPage struct {
	lots         map[place]uint64
	end          place
	transactions uint64
}

func (s *Service) booksAt(at sighting) *pastBooks {
	return &pastBooks{service: s, at: at, were: map[place]uint64{}, read: at.Transactions}
}

func (b *pastBooks) done() bool { return b.next == startOf(b.at.markets) }

func (b *pastBooks) page(ctx context.Context) (bookPage, error) {
	p := bookPage{lots: map[place]uint64{}, end: b.next}
	b.service.Pause("page of books", b.at.Height)
	err := b.service.heavy(ctx, func() error {
		p.transactions = b.service.ReadHead(func(v exchange.View) {
			for room := b.service.StateItems; room > 0 && p.end < startOf(b.at.markets); {
				market, side := p.end.market(), p.end.side()
				levels := v.DepthFrom(market, side, p.end.price(), room)
				sideEnd := p.end - p.end%sidePlaces + sidePlaces
				for _, level := range levels {
					at := placeOf(market, history.Level{Side: side, Price: level.Price})
					p.lots[at], p.end = level.Lots, at+1
				}
				if len(levels) < room {
					p.end = sideEnd
				}
				room -= len(levels) + 1
			}
		}).Transactions
		return nil
	})
	return p, err
}

// readHistory reads some more of what has happened since.
func (b *pastBooks) readHistory(v history.View) (err error) {
	b.read, err = v.AroundTransaction(b.read).LevelsBefore(b.read, func(market uint16, level history.Level, lots uint64) {
		at := placeOf(market, level)
		if _, known := b.were[at]; !known && at >= b.next {
			b.were[at] = lots
		}
	})
	return err
}

// undo returns the live levels that a page had, by market. History must have been read as far as the page's head.
func (b *pastBooks) undo(p bookPage) map[uint16][]*api.LevelChange {
	for at, lots := range b.were {
		if at < p.end {
			p.lots[at] = lots
			delete(b.were, at)
		}
	}
	b.next = p.end
	books := map[uint16][]*api.LevelChange{}
	for at, lots := range p.lots {
		market, price := at.market(), uint64(at.price())
		if live, ok := b.at.ended.Levels(market, at.side())[price]; ok {
			lots = live.Lots
		}
		if lots > 0 {
			books[market] = append(books[market], &api.LevelChange{Side: orderevents.Side(at.side()), Price: price, Lots: lots})
		}
	}
	return books
}

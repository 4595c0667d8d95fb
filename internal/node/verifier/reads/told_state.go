package reads

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// stateItems, of under 100 bytes each, go in one message of a feed of blocks.
const stateItems = 30_000

// toldState is what a feed of blocks has told its reader of the state. With no books, the reader needs a snapshot.
type toldState struct {
	books   []*bookChanges // by market
	markets int            // that the reader knows of
	tickers *tickers
}

// outlook is the state at a head that a feed has set out for.
type outlook struct {
	sighting
	tickers *tickers       // nil if they were not ready
	books   []*bookChanges // whole, for a snapshot
}

func (t *toldState) look(ctx context.Context, s *Service) (*outlook, error) {
	o := &outlook{tickers: s.awaitTickers(ctx, s.Head.Get().Height, feedTickerPatience)}
	if o.tickers != nil && o.tickers.err != nil {
		o.tickers = nil
	}
	if o.tickers != nil && t.tickers != nil && o.tickers.timeMs-t.tickers.timeMs > time.Minute.Milliseconds() {
		*t = toldState{} // a candle may have closed untold
	}
	if o.tickers != nil && t.books != nil {
		o.sighting = o.tickers.sighting
		return o, nil
	}
	err := s.heavy(ctx, func() error {
		o.sighting = s.sight(func(v exchange.View, ended *exchange.Ended) {
			if t.books == nil {
				o.books = wholeBooks(v, ended)
			}
		})
		return nil
	})
	if o.tickers != nil && o.tickers.Position != o.Position {
		o.tickers = nil
	}
	return o, err
}

func wholeBooks(v exchange.View, ended *exchange.Ended) []*bookChanges {
	_, markets := v.Counts()
	books := make([]*bookChanges, markets)
	for market := range books {
		books[market] = newBookChanges(uint16(market))
		books[market].reset(v, ended, math.MaxInt32)
	}
	return books
}

func (t *toldState) book(market uint16) *bookChanges {
	for len(t.books) <= int(market) {
		t.books = append(t.books, newBookChanges(uint16(len(t.books))))
	}
	return t.books[market]
}

// gather notes how a block's transactions changed the books.
func (t *toldState) gather(ctx context.Context, s *Service, from, to uint64) (err error) {
	for t.books != nil && from < to && err == nil {
		err = s.withHistory(ctx, nil, func(v history.View) error {
			run, err := s.marketRun(v, from)
			for market, changes := range run.Markets {
				t.book(market).setAll(changes)
			}
			from = run.Covered.Transactions
			return err
		})
	}
	return err
}

// arrive returns the messages that end the block of a head.
func (t *toldState) arrive(o *outlook) (messages []*api.WatchBlocksResponse) {
	if o.books != nil {
		*t = toldState{books: o.books}
	}
	room, partial := 0, o.tickers == nil || o.tickers.lacksHistoryFor(o.tickers.list)
	// roomFor returns the message in which so many items go.
	roomFor := func(items int) *api.WatchBlocksResponse {
		if room < items {
			room = stateItems
			messages = append(messages, &api.WatchBlocksResponse{More: true, Snapshot: o.books != nil, Partial: partial})
		}
		room -= items
		return messages[len(messages)-1]
	}
	for market := range o.markets {
		book := t.book(uint16(market))
		book.leaveOut(o.ended)
		changes := book.take()
		for isNew := market >= t.markets; isNew || len(changes) > 0; isNew = false {
			some := changes[:min(len(changes), stateItems-1)]
			out := roomFor(len(some) + 1)
			out.Books, changes = append(out.Books, &api.BookChanges{Market: uint32(market), Changes: some}), changes[len(some):]
		}
	}
	t.markets = o.markets
	for order := range o.ended.All() {
		out := roomFor(1)
		out.Ended = append(out.Ended, endedEvent(order, o.Height))
	}
	if o.tickers != nil {
		t.tellTickers(o.tickers, roomFor)
	}
	roomFor(1).More = false
	return messages
}

func (t *toldState) tellTickers(now *tickers, roomFor func(int) *api.WatchBlocksResponse) {
	told := cmp.Or(t.tickers, new(tickers))
	t.tickers = now
	for market, ticker := range now.list {
		if market >= len(told.list) || !proto.Equal(ticker, told.list[market]) {
			out := roomFor(2)
			out.Tickers = append(out.Tickers, ticker)
		}
	}
	var changed []candleName
	for name, c := range now.candles {
		if told.candles[name] != c {
			changed = append(changed, name)
		}
	}
	slices.SortFunc(changed, func(a, b candleName) int { return cmp.Compare(a.timeMs, b.timeMs) })
	for _, name := range changed {
		out := roomFor(1)
		out.Candles = append(out.Candles, &api.MarketCandle{
			Market: uint32(name.market), Interval: history.Intervals[name.interval].Name, Candle: describeCandle(name.timeMs, now.candles[name]),
		})
	}
}

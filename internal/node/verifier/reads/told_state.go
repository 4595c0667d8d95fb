package reads

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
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
	tickers *tickers // nil if they were not ready
}

func (t *toldState) look(ctx context.Context, s *Service) (*outlook, error) {
	o := &outlook{tickers: s.awaitTickers(ctx, s.Head.Get().Height, feedTickerPatience)}
	if o.tickers != nil && o.tickers.err != nil {
		o.tickers = nil
	}
	if o.tickers != nil && t.tickers != nil && o.tickers.timeMs-t.tickers.timeMs > time.Minute.Milliseconds() {
		*t = toldState{} // a candle may have closed untold
	}
	if o.tickers != nil {
		o.sighting = o.tickers.sighting
		return o, nil
	}
	err := s.heavy(ctx, func() error {
		o.sighting = s.sight(nil)
		return nil
	})
	return o, err
}

func (t *toldState) bytes() (bytes int) {
	for _, book := range t.books {
		bytes += book.bytes()
	}
	if t.tickers != nil { // it keeps them, however old
		bytes += (2*len(t.tickers.list) + len(t.tickers.candles)) * itemBytes
	}
	return bytes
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

// stateWriter sends each of the messages that end a block as it fills. After a failure it sends no more.
type stateWriter struct {
	*blockFeed
	block             *api.BlockSummary
	snapshot, partial bool

	out   *api.WatchBlocksResponse
	items int
	err   error
}

func (w *stateWriter) flush(more bool) {
	if w.err == nil {
		w.out.More, w.out.Snapshot, w.out.Partial = more, w.snapshot, w.partial
		w.err = w.send(w.out, w.block)
	}
	w.out, w.items = new(api.WatchBlocksResponse), 0
}

// roomFor returns the message in which so many items go.
func (w *stateWriter) roomFor(items int) *api.WatchBlocksResponse {
	if w.items+items > w.service.StateItems {
		w.flush(true)
	}
	w.items += items
	return w.out
}

func (w *stateWriter) tellBook(market uint16, changes []*api.LevelChange) {
	for some := range slices.Chunk(changes, w.service.StateItems-1) {
		out := w.roomFor(len(some) + 1)
		out.Books = append(out.Books, &api.BookChanges{Market: uint32(market), Changes: some})
	}
}

// tellWholeBooks keeps up the heartbeat, with messages that may be empty.
func (w *stateWriter) tellWholeBooks(ctx context.Context, at sighting) {
	for books := w.service.booksAt(at); !books.done() && w.err == nil; {
		var page bookPage
		for page, w.err = books.page(ctx); w.err == nil; {
			if !time.Now().Before(w.due) {
				w.flush(true)
			}
			w.err = cmp.Or(w.err, ctx.Err(), w.holding.Set((len(books.were)+len(page.lots)+w.items)*levelBytes+w.service.pinnedBytes(at)))
			if books.read >= page.transactions || w.err != nil {
				break
			}
			if w.service.Recorded.AwaitUntil(ctx, w.due, func(v *history.View) bool { return v.End().Transactions > books.read }) != nil {
				w.err = w.service.withHistory(ctx, nil, books.readHistory)
			}
		}
		for market, levels := range books.undo(page) {
			w.tellBook(market, levels)
		}
	}
}

// sendState sends the messages that end the block of a head.
func (f *blockFeed) sendState(ctx context.Context, block *api.BlockSummary, o *outlook) error {
	t := &f.state
	w := &stateWriter{blockFeed: f, block: block, out: new(api.WatchBlocksResponse),
		snapshot: t.books == nil, partial: o.tickers == nil || o.tickers.lacksHistoryFor(o.tickers.list)}
	if w.snapshot {
		*t = toldState{books: []*bookChanges{}}
		w.tellWholeBooks(ctx, o.sighting)
	}
	for market := range uint16(o.markets) {
		t.book(market).leaveOut(o.ended)
	}
	w.err = cmp.Or(w.err, f.holding.Set(t.bytes()+f.service.pinnedBytes(o.sighting)))
	for market := range uint16(o.markets) {
		if changes := t.book(market).take(); len(changes) > 0 && !w.snapshot {
			w.tellBook(market, changes)
		} else if int(market) >= t.markets {
			out := w.roomFor(1)
			out.Books = append(out.Books, &api.BookChanges{Market: uint32(market)})
		}
	}
	t.markets = o.markets
	for order := range o.ended.All() {
		if w.err != nil {
			break
		}
		out := w.roomFor(1)
		out.Ended = append(out.Ended, endedEvent(order, o.Height))
	}
	if o.tickers != nil {
		t.tellTickers(o.tickers, w.roomFor)
	}
	w.flush(false)
	return cmp.Or(w.err, f.holding.Set(t.bytes()))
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

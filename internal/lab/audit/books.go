package audit

import (
	"maps"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/lab/audit/model"
)

// bookFeeds holds the messages of book feeds, under the transaction counts at which each starts and ends.
type bookFeeds map[uint64][]*bookStep

type bookStep struct {
	Call
	market  uint32
	message *api.WatchBookResponse
	book    levels // the reader's, once the model has reached the message's start
}

// levels is the lots open at each side's prices.
type levels map[level]uint64

type level struct {
	side  api.OrderSide
	price uint64
}

func (b bookFeeds) collect(c Call, m *api.WatchBookResponse) {
	request := as[*api.WatchBookRequest](c.Request)
	step := &bookStep{Call: c, market: request.GetMarket(), message: m}
	if from := request.GetFrom(); from <= m.GetNext() { // the third pass reports the rest
		b[from] = append(b[from], step)
		b[m.GetNext()] = append(b[m.GetNext()], step)
	}
}

// checkBookFeeds plays the reader of each message that starts or ends where the model now is.
func (j *judge) checkBookFeeds() {
	at := uint64(len(j.order.txs))
	steps, due := j.books[at]
	if !due {
		return
	}
	delete(j.books, at)
	for _, s := range steps {
		if s.book == nil {
			s.book = j.levelsOf(s.market, j.exchange.Depth)
			continue
		}
		j.exercise(BooksFollow, len(s.message.GetChanges()))
		told := map[level]bool{}
		for _, change := range s.message.GetChanges() {
			l := level{change.GetSide(), change.GetPrice()}
			if told[l] {
				j.violate(BooksFollow, "%v sent the level {%v} twice in a message", s.Call, change)
			}
			if told[l], s.book[l] = true, change.GetLots(); change.GetLots() == 0 {
				delete(s.book, l)
			}
		}
		if !j.isBook(s) {
			j.violate(BooksFollow, "%v sent changes for {%v} that do not give the book at transaction %d", s.Call, s.Request, at)
		}
	}
}

// isBook reports whether a reader has the model's book. A message at its verifier's head leaves ended orders out of the levels that it tells.
func (j *judge) isBook(s *bookStep) bool {
	want := j.levelsOf(s.market, j.exchange.Depth)
	if maps.Equal(s.book, want) {
		return true
	}
	live := j.levelsOf(s.market, func(market uint16, sell bool) []model.Level {
		return j.exchange.LiveDepth(market, sell, s.message.GetHeight())
	})
	for _, change := range s.message.GetChanges() {
		l := level{change.GetSide(), change.GetPrice()}
		want[l] = live[l]
	}
	maps.DeleteFunc(want, func(_ level, lots uint64) bool { return lots == 0 })
	return maps.Equal(s.book, want)
}

func (j *judge) levelsOf(market uint32, depth func(market uint16, sell bool) []model.Level) levels {
	book := levels{}
	for _, sell := range [...]bool{false, true} {
		if _, markets := j.exchange.Counts(); int(market) < markets {
			for _, l := range depth(uint16(market), sell) {
				book[level{sideOf(sell), l.Price}] = l.Lots
			}
		}
	}
	return book
}

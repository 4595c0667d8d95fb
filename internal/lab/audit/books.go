package audit

import (
	"maps"

	"github.com/tidewell/quayside/api"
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
			s.book = j.levelsOf(s.market)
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
		if !maps.Equal(s.book, j.levelsOf(s.market)) {
			j.violate(BooksFollow, "%v sent changes for {%v} that do not give the book at transaction %d", s.Call, s.Request, at)
		}
	}
}

func (j *judge) levelsOf(market uint32) levels {
	book := levels{}
	for _, sell := range [...]bool{false, true} {
		if int(market) < len(j.genesis.Markets) {
			for _, l := range j.exchange.Depth(uint16(market), sell) {
				book[level{sideOf(sell), l.Price}] = l.Lots
			}
		}
	}
	return book
}

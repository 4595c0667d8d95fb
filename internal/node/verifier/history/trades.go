package history

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
)

// TradeID is a trade's transaction, and its place among that one's trades.
type TradeID struct{ Transaction, Place uint64 }

func (id TradeID) String() string {
	var room [32]byte
	return string(strconv.AppendUint(append(strconv.AppendUint(room[:0], id.Transaction, 10), '-'), id.Place, 10))
}

// ParseTradeID undoes [TradeID.String].
func ParseTradeID(text string) (_ TradeID, ok bool) {
	first, second, _ := strings.Cut(text, "-")
	transaction, err := strconv.ParseUint(first, 10, 63)
	place, other := strconv.ParseUint(second, 10, 32)
	return TradeID{transaction, place}, err == nil && other == nil
}

// Compare orders ids as their trades are posted.
func (id TradeID) Compare(other TradeID) int {
	return cmp.Or(cmp.Compare(id.Transaction, other.Transaction), cmp.Compare(id.Place, other.Place))
}

// Filter narrows a read to one market, one account or both. A nil field lets everything through.
type Filter struct {
	Market  *uint32
	Account *uint64
}

func (f Filter) takesTrade(e *event) bool {
	return e.Kind == exchange.Filled && (f.Market == nil || *f.Market == uint32(e.Market)) &&
		(f.Account == nil || *f.Account == e.Account || *f.Account == e.Other)
}

// terms returns a range that every page with a match has a term in. The filter must not be empty.
func (f Filter) terms() (low, high segmentlog.Term) {
	if f.Account != nil {
		return accountTerm(*f.Account, 0), accountTerm(*f.Account, signerSlot)
	}
	term := tradedMarkets.term(uint64(*f.Market))
	return term, term
}

// matching is a scan of the pages that may have a match.
func (v View) matching(f Filter, from uint64) segmentlog.Records {
	if f == (Filter{}) {
		return v.Scan(from)
	}
	low, high := f.terms()
	return v.Find(low, high, from)
}

// TradeQuery asks for a page of the trades with ids from From up to To. Its filter must not be empty.
type TradeQuery struct {
	Filter
	From, To TradeID
	Limit    int
	First    bool // the page has the first that match, and not the last
}

// listBytes of pages are searched for one answer, since an account may be on many that have no match.
const listBytes = 32 << 20

// ListTrades returns a page, oldest first. If there may be more, it also returns the last id that it has looked at.
func (v View) ListTrades(q TradeQuery) (trades []*api.Trade, reached *TradeID, _ error) {
	low, high := q.terms()
	records := v.FindBefore(low, high, q.To.Transaction+1)
	if q.First {
		records = v.Find(low, high, q.From.Transaction)
	} else {
		defer func() { slices.Reverse(trades) }()
	}
	var last TradeID
	budget := listBytes
	for p, err := range pages(records) {
		if err != nil {
			return nil, nil, err
		}
		if p.first > q.To.Transaction || p.first+uint64(len(p.txs)) <= q.From.Transaction {
			break
		} else if budget <= 0 {
			return trades, &last, nil
		}
		for i := range p.events {
			if !q.First {
				i = len(p.events) - 1 - i
			}
			e := &p.events[i]
			id := p.tradeID(e)
			if !q.takesTrade(e) || id.Compare(q.From) < 0 || id.Compare(q.To) >= 0 {
				continue
			} else if len(trades) == q.Limit {
				return trades, &last, nil
			}
			trades, last = append(trades, p.trade(p.events[i:])), id
		}
		budget -= p.bytes
		if budget <= 0 && q.First {
			last = TradeID{p.first + uint64(len(p.txs)) - 1, math.MaxUint32}
		} else if budget <= 0 {
			last = TradeID{Transaction: p.first}
		}
	}
	return trades, nil, nil
}

package audit

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/lab/audit/model"
)

// filter is what a reader of a posted feed asked to be sent.
type filter struct {
	trades              bool // or else whole transactions
	byMarket, byAccount bool
	market              uint32
	account             uint64
}

func filterOf(request proto.Message) (f filter, filtered bool) {
	switch r := request.(type) {
	case *api.WatchTransactionsRequest:
		f = filter{byAccount: r.Account != nil, account: r.GetAccount()}
	case *api.WatchTradesRequest:
		f = filter{trades: true, byMarket: r.Market != nil, byAccount: r.Account != nil, market: r.GetMarket(), account: r.GetAccount()}
	}
	return f, f.byMarket || f.byAccount
}

func (f filter) picks(t model.Trade) bool {
	return (!f.byMarket || uint32(t.Market) == f.market) && (!f.byAccount || t.Taker == f.account || t.Maker == f.account)
}

// match is a transaction that a filter picks, with a digest of the trades that it picks there.
type match struct {
	number uint64
	trades uint32
}

// filters works out what each filter in the record should have been sent.
type filters struct {
	trades       map[filter][]match
	transactions map[uint64][]match // by account
	sequenced    map[uint64][]int   // by the accounts of provisional feeds: what they signed
	involved     []uint64           // in the running transaction
}

func newFilters() filters {
	return filters{trades: map[filter][]match{}, transactions: map[uint64][]match{}, sequenced: map[uint64][]int{}}
}

func (s *filters) collect(request proto.Message) {
	if f, filtered := filterOf(request); filtered && f.trades {
		s.trades[f] = nil
	} else if filtered {
		s.transactions[f.account] = nil
	}
	for _, account := range as[*api.WatchProvisionalRequest](request).GetAccounts() {
		s.sequenced[account] = nil
	}
}

func (s *filters) changed(account uint64) { s.involved = append(s.involved, account) }

func (s *filters) signed(account uint64, number int, sequenced bool) {
	s.changed(account)
	if numbers, followed := s.sequenced[account]; followed && sequenced {
		s.sequenced[account] = append(numbers, number)
	}
}

// sift ends a transaction.
func (s *filters) sift(number int, trades []model.Trade) {
	for _, account := range s.involved {
		if all, followed := s.transactions[account]; followed && (len(all) == 0 || all[len(all)-1].number != uint64(number)) {
			s.transactions[account] = append(all, match{number: uint64(number)})
		}
	}
	if s.involved = s.involved[:0]; len(trades) == 0 {
		return
	}
	for f, all := range s.trades {
		m := match{number: uint64(number)}
		for _, trade := range trades {
			if f.picks(trade) {
				m.trades = digestTrade(m.trades, trade)
			}
		}
		if m.trades != 0 {
			s.trades[f] = append(all, m)
		}
	}
}

// matchesIn checks the content of a message's transactions, and lists them.
func (j *judge) matchesIn(c Call, m *api.WatchTransactionsResponse) (sent []match) {
	for _, tx := range m.GetTransactions() {
		if wrong := j.faultInFullTx(tx); wrong != "" {
			j.violate(FiltersExact, "in the transactions of %v, %s", c, wrong)
		}
		sent = append(sent, match{number: tx.GetNumber()})
	}
	return sent
}

func tradesIn(m *api.WatchTradesResponse) (sent []match) {
	for _, trade := range m.GetTrades() {
		if len(sent) == 0 || sent[len(sent)-1].number != trade.GetTransaction() {
			sent = append(sent, match{number: trade.GetTransaction()})
		}
		last := &sent[len(sent)-1]
		last.trades = digestTrade(last.trades, tradeOf(trade))
	}
	return sent
}

func (j *judge) checkFiltered(c Call, f filter, from, next, height uint64, sent []match) {
	if !j.span(c, FiltersExact, from, next, height) {
		return
	}
	all := j.sieve.transactions[f.account]
	if f.trades {
		all = j.sieve.trades[f]
	}
	find := func(number uint64) int {
		at, _ := slices.BinarySearchFunc(all, number, func(m match, number uint64) int { return cmp.Compare(m.number, number) })
		return at
	}
	want := all[find(from):find(next)]
	if j.exercise(FiltersExact, len(want)); !slices.Equal(sent, want) {
		j.violate(FiltersExact, "%v answered %T{%v} with the transactions and trades %v, and the model has %v", c, c.Request, c.Request, sent[:min(len(sent), 8)], want[:min(len(want), 8)])
	}
}

package history

import (
	"iter"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Each method here returns a feed's next message, from a transaction number.
// A message takes a bounded time to make, and stays well under the 4 MiB that
// gRPC clients accept: it reads this many bytes of pages, and one page more.
const (
	fullStepBytes    = 64 << 10
	compactStepBytes = 1 << 20
)

// step passes pages to take until it refuses one, the budget is spent or there
// are no more. It returns how far that has covered the posted order.
func (v View) step(all iter.Seq2[*page, error], from uint64, budget int, take func(*page) bool) (next, height uint64, _ error) {
	for p, err := range all {
		if err != nil {
			return 0, 0, err
		}
		if budget <= 0 || !take(p) {
			return p.first, p.height - 1, nil
		}
		budget -= p.bytes
	}
	return max(from, v.End().Transactions), v.End().Height, nil
}

// Transactions returns transactions in full: all, or those that an account
// signed or that changed its balances or its orders.
func (v View) Transactions(from uint64, account *uint64) (*api.WatchTransactionsResponse, error) {
	out := new(api.WatchTransactionsResponse)
	var err error
	out.Next, out.Height, err = v.step(pages(v.matching(Filter{Account: account}, from)), from, fullStepBytes, func(p *page) bool {
		for i := p.indexFrom(from); i < len(p.txs); i++ {
			if account == nil || p.involves(&p.txs[i], *account) {
				out.Transactions = append(out.Transactions, p.transaction(v.chain, i))
			}
		}
		return true
	})
	return out, err
}

// Outcomes returns the outcomes of a run of one block's transactions.
func (v View) Outcomes(from uint64, ids bool) (*api.WatchOutcomesResponse, error) {
	const maxTransactions = 32 << 10 // skipped ones take more room here than in a page
	out := &api.WatchOutcomesResponse{First: from}
	var err error
	out.Next, out.Height, err = v.step(pagesBy((*page).decodeTransactions, v.Scan(from)), from, compactStepBytes, func(p *page) bool {
		if out.PostedHeight != 0 && out.PostedHeight != p.height || len(out.Keys) >= maxTransactions {
			return false
		}
		if out.PostedHeight == 0 {
			reserve(out, int(min(v.End().Transactions-p.first, maxTransactions+pageTransactions)), ids)
		}
		out.PostedHeight = p.height
		for i := p.indexFrom(from); i < len(p.txs); i++ {
			tx := &p.txs[i]
			out.Routes, out.Effects = append(out.Routes, byte(tx.route())), append(out.Effects, byte(tx.effect))
			out.Keys, out.Sequences = append(out.Keys, tx.key), append(out.Sequences, tx.sequence)
			out.OperationCounts, out.Outcomes = append(out.OperationCounts, uint32(len(tx.outcomes))), append(out.Outcomes, tx.outcomes...)
			if ids {
				id := p.id(tx, v.chain)
				out.Ids = append(out.Ids, id[:]...)
			}
		}
		out.Trades += p.tradesFrom(from)
		return true
	})
	return out, err
}

// reserve makes room for so many transactions, since growing would copy them several times.
func reserve(out *api.WatchOutcomesResponse, count int, ids bool) {
	out.Routes, out.Effects, out.Outcomes = make([]byte, 0, count), make([]byte, 0, count), make([]byte, 0, count)
	out.Keys, out.Sequences, out.OperationCounts = make([]uint64, 0, count), make([]uint64, 0, count), make([]uint32, 0, count)
	if ids {
		out.Ids = make([]byte, 0, count*len(merkle.Hash{}))
	}
}

// Trades returns trades: all, or those of a market, of an account, or both.
func (v View) Trades(from uint64, market *uint32, account *uint64) (*api.WatchTradesResponse, error) {
	f := Filter{market, account}
	out := new(api.WatchTradesResponse)
	var err error
	out.Next, out.Height, err = v.step(pages(v.matching(f, from)), from, compactStepBytes, func(p *page) bool {
		events := p.eventsFrom(from)
		for i := range events {
			if f.takesTrade(&events[i]) {
				out.Trades = append(out.Trades, p.trade(events[i:]))
			}
		}
		return true
	})
	return out, err
}

// Payments returns an account's statement lines, other than those that settle its trades.
func (v View) Payments(from, account uint64) (*api.WatchPaymentsResponse, error) {
	out := new(api.WatchPaymentsResponse)
	var last decodedTx
	var err error
	out.Next, out.Height, err = v.step(pages(v.matching(Filter{Account: &account}, from)), from, runBytes, func(p *page) bool {
		events := p.eventsFrom(from)
		for i := range events {
			if events[i].Account == account && events[i].isPayment() {
				out.Lines = append(out.Lines, p.line(v.chain, &events[i], &last))
			}
		}
		return true
	})
	return out, err
}

// Level names a price level of a market.
type Level struct {
	Side  frame.Side
	Price uint64
}

// Levels visits each change of a market's levels, with the lots that it left, from one transaction up to another at most.
// It returns how far it got.
func (v View) Levels(from, to uint64, market uint16, visit func(Level, uint64)) (Position, error) {
	next, height, err := v.step(pages(v.Scan(from)), from, compactStepBytes, func(p *page) bool {
		events := p.eventsFrom(from)
		for i := range events {
			e := &events[i]
			if e.changesBook() && e.Market == market && p.number(e) < to {
				visit(Level{e.Side, e.Price}, e.After)
			}
		}
		return p.first < to
	})
	return Position{Height: height, Transactions: min(next, to)}, err
}

// LevelsBefore visits each change of any level from a transaction on, with the lots that it found there. It returns how far it got.
func (v View) LevelsBefore(from uint64, visit func(market uint16, at Level, lots uint64)) (next uint64, err error) {
	next, _, err = v.step(pages(v.Scan(from)), from, compactStepBytes, func(p *page) bool {
		events := p.eventsFrom(from)
		for i := range events {
			if e := &events[i]; e.Kind == exchange.Rested {
				visit(e.Market, Level{e.Side, e.Price}, e.After-e.Amount)
			} else if e.changesBook() {
				visit(e.Market, Level{e.Side, e.Price}, e.After+e.Amount)
			}
		}
		return true
	})
	return next, err
}

package main

// Readers of orders, trades, tickers, candles, statements by date and payments.

import (
	"math/rand/v2"
	"time"
)

var intervalMs = map[string]Num{"1m": 60_000, "5m": 300_000, "1h": 3_600_000, "1d": 86_400_000}

func (r *Run) observeMarkets() {
	for _, node := range r.verifiers() {
		r.readers.Go(func() { r.readMarkets(node) })
	}
	r.readers.Go(r.followPayments)
}

// readMarkets asks about the trades that it has been shown, of any age.
func (r *Run) readMarkets(node *Node) {
	var seen []Print
	var least *Position
	for rng := r.random("markets " + node.Name); rest(r.readers.ctx, 50*time.Millisecond); {
		read := &MarketRead{Method: "ListTrades", Query: MarketQuery{Market: rng.IntN(markets), Limit: 5}}
		if len(seen) > 0 && rng.IntN(8) > 0 {
			recent := seen[max(0, len(seen)-3):]
			read.Method, read.Query = drawMarketRead(rng, pick(rng, pick(rng, [][]Print{seen, recent})))
			read.Query.AtLeast = least
		}
		if id := r.restoredID(); id != "" && read.Query.After != "" {
			read.Query.After += "@" + id
		}
		at := r.rec.now()
		failure := r.api.call(node, "VerifierService/"+read.Method, readLimit, read.Query, &read.Answer)
		r.rec.add(Event{At: at, Node: node.Name, Failure: failure, Market: read})
		if failure == nil && len(read.Answer.Trades) > 0 {
			seen, least = append(seen, pick(rng, read.Answer.Trades)), &read.Answer.Position
		}
	}
}

// drawMarketRead often asks for the very time of a block, where an end that is off by one would show.
func drawMarketRead(rng *rand.Rand, about Print) (method string, q MarketQuery) {
	account, span := pick(rng, []Num{about.Maker, about.Taker}), 1+Num(rng.IntN(2000))
	from := about.TimeMs + pick(rng, []Num{0, 1}) - pick(rng, []Num{0, span})
	switch rng.IntN(8) {
	case 0:
		return "ListTickers", q
	case 1:
		return "ListCandles", MarketQuery{Market: about.Market, Interval: pick(rng, []string{"1m", "1m", "5m", "1h", "1d"}), Limit: 1 + rng.IntN(4), FromTimeMs: pick(rng, []Num{0, from})}
	case 2:
		return "GetStatement", MarketQuery{Account: &account, FromTimeMs: from, ToTimeMs: from + span, Limit: 50_000}
	case 3:
		return "GetOrder", MarketQuery{Account: &about.Maker, Market: about.Market, ID: about.MakerOrder}
	case 4, 5:
		return "GetOrder", MarketQuery{Account: &about.Taker, Market: about.Market, ID: about.TakerOrder + Num(rng.IntN(4))}
	}
	q = pick(rng, []MarketQuery{{After: about.ID}, {Before: about.ID}, {FromTimeMs: from, ToTimeMs: from + span}, {ToTimeMs: from + span}})
	q.Market, q.Limit = about.Market, 1+rng.IntN(30)
	if rng.IntN(2) == 0 {
		q.Account, q.AllMarkets = &account, rng.IntN(2) == 0
	}
	return "ListTrades", q
}

// followPayments reads a busy account's from the start, and changes node every few seconds.
func (r *Run) followPayments() {
	rng, query := r.random("payments"), MarketQuery{Account: new(Num(firstTrader + 5)), From: new(Num), SigningID: r.restoredID()}
	for rest(r.readers.ctx, 50*time.Millisecond) {
		node, leave := pick(rng, r.verifiers()), time.Now().Add(between(rng, time.Second, 5*time.Second))
		watch(r.readers.ctx, r.api, node, "VerifierService/WatchPayments", query, func(page MarketAnswer) bool {
			r.rec.add(Event{Node: node.Name, Market: &MarketRead{Method: "WatchPayments", Query: query, Answer: page}})
			query.From = new(numberIn(page.Next))
			return time.Now().Before(leave)
		})
	}
}

// numberIn is 0 for a field that JSON has left out.
func numberIn(text string) (n Num) {
	_ = n.UnmarshalJSON([]byte(text))
	return n
}

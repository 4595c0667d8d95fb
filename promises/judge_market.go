package main

// Market data, against what the posted order gives. RULE-1 holds that order's trades to the model.

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// tape is the posted order, arranged for market data.
type tape struct {
	*Judge
	times   map[Num]Num // of blocks
	prints  []Print
	changes map[orderName][]OrderEvent
	placed  map[orderName]placing // no sender uses a name twice
}

type placing struct {
	transaction Num
	outcome     string
}

func (j *Judge) newTape() *tape {
	t := &tape{Judge: j, times: map[Num]Num{}, changes: map[orderName][]OrderEvent{}, placed: map[orderName]placing{}}
	for _, e := range j.events {
		if e.Read != nil && e.Read.Reader == auditor {
			for _, block := range e.Read.Answer.Blocks {
				t.times[block.Height] = block.TimeMs
			}
		}
	}
	for _, tx := range j.posted {
		first := len(t.prints)
		for _, op := range tx.Operations {
			for _, trade := range op.Trades {
				t.prints = append(t.prints, Print{trade, fmt.Sprintf("%d-%d", tx.Number, len(t.prints)-first), tx.Height, t.times[tx.Height], op.Side})
			}
			for _, event := range op.OrderEvents {
				name := orderName{event.Account, event.Market, event.OrderID}
				t.changes[name] = append(t.changes[name], event)
			}
			if op.Kind == "place_order" && tx.applied() {
				t.placed[orderName{tx.Account, op.Market, op.OrderID}] = placing{tx.Number, op.Outcome}
			}
		}
	}
	return t
}

// trades returns those of some transactions that match.
func (t *tape) trades(from, to Num, match func(*Print) bool) (prints []Print) {
	for i := sort.Search(len(t.prints), func(i int) bool { return t.prints[i].Transaction >= from }); i < len(t.prints) && t.prints[i].Transaction < to; i++ {
		if match(&t.prints[i]) {
			prints = append(prints, t.prints[i])
		}
	}
	return prints
}

// candles sums a market's trades in so many transactions.
func (t *tape) candles(market int, after, length Num) (candles []Candle) {
	for i := 0; i < len(t.prints) && t.prints[i].Transaction < after; i++ {
		p := &t.prints[i]
		if p.Market != market {
			continue
		}
		start := p.TimeMs - p.TimeMs%length
		if len(candles) == 0 || candles[len(candles)-1].TimeMs != start {
			candles = append(candles, Candle{TimeMs: start, Open: p.Price, Low: p.Price})
		}
		c := &candles[len(candles)-1]
		c.High, c.Low, c.Close = max(c.High, p.Price), min(c.Low, p.Price), p.Price
		c.Lots, c.Value, c.Trades = c.Lots+p.Lots, c.Value+p.Lots*p.Price, c.Trades+1
	}
	return candles
}

// payments are an account's lines, but for trades. No account that is read adds a key, or is too poor for a withdrawal's fee.
func (t *tape) payments(account, from, to Num) (lines []Entry) {
	for _, tx := range t.posted[from:to] {
		for _, op := range tx.Operations {
			add := func(applies bool, reason string, asset int, credit, debit Num) {
				if applies && op.Outcome == "ok" && tx.applied() && credit+debit > 0 {
					lines = append(lines, Entry{Line{tx.Number, asset, credit, debit}, reason, op.Reference})
				}
			}
			own := tx.Account == account
			add(op.Kind == "transfer" && own, "transfer", op.Asset, 0, op.Amount)
			add(op.Kind == "transfer" && op.To == account, "transfer", op.Asset, op.Amount, 0)
			add(op.Kind == "deposit" && own, "deposit", op.Asset, op.Amount, 0)
			add(op.Kind == "withdraw" && own, "fee", 0, 0, t.start.Chain.WithdrawalFee)
			add(op.Kind == "withdraw" && own, "withdrawal", op.Asset, 0, op.Amount)
		}
	}
	return lines
}

func (t *tape) marketProbes() (probes []probe) {
	for i := range t.events {
		e := &t.events[i]
		if e.Market == nil {
			continue
		}
		query, answer := e.Market.Query, &e.Market.Answer
		at, least := answer.Position, zeroIfNil(query.AtLeast)
		switch {
		case e.Failure != nil:
			if e.Market.Method == "GetOrder" && e.Failure.Code == "not_found" {
				placed, ever := t.placed[orderName{*query.Account, query.Market, query.ID}]
				t.check("MARKET-1", !ever || placed.transaction >= least.Transactions, "%s denied the order %s, which number %d placed", e.when(), lazy{query}, placed.transaction)
			}
			t.insist("API-1", e.Failure.Code != "invalid_argument", "%s refused %s %s: %v", e.when(), e.Market.Method, lazy{query}, e.Failure)
		case e.Market.Method == "WatchPayments":
			from, next := *query.From, numberIn(answer.Next)
			if t.insist("MARKET-5", from <= next && int(next) <= len(t.posted), "%s: a feed of payments went from %d to %d", e.when(), from, next) {
				want := t.payments(*query.Account, from, next)
				t.check("MARKET-5", slices.Equal(answer.Lines, want), "%s sent the payments %s, and those posted are %s", e.when(), lazy{answer.Lines}, lazy{want})
			}
		case !t.insist("READ-1", at.Transactions == t.postedBy(at.Height) && !answer.Partial, "%s named the position %v, with partial %v unasked", e.when(), at, answer.Partial):
		case !t.insist("READ-3", at.Height >= least.Height, "%s answered from %v, and was asked for at least %v", e.when(), at, least):
		case e.Market.Method == "ListTrades":
			t.judgeTrades(e)
		case e.Market.Method == "ListCandles":
			t.judgeCandles(e)
		case e.Market.Method == "ListTickers":
			t.insist("MARKET-3", len(answer.Tickers) == markets, "%s gave %d tickers", e.when(), len(answer.Tickers))
			for _, ticker := range answer.Tickers {
				probes = append(probes, t.tickerProbe("MARKET-3", e, at.Height, ticker))
			}
		case e.Market.Method == "GetOrder":
			probes = append(probes, t.orderProbe(e))
		case e.Market.Method == "GetStatement":
			probes = append(probes, t.datedProbes(e)...)
		}
	}
	return probes
}

// compareTradeIDs passes over the signing id that b has if it is a cursor.
func compareTradeIDs(a, b string) int {
	b, _, _ = strings.Cut(b, "@")
	aNumber, aPlace, _ := strings.Cut(a, "-")
	bNumber, bPlace, _ := strings.Cut(b, "-")
	return cmp.Or(cmp.Compare(numberIn(aNumber), numberIn(bNumber)), cmp.Compare(numberIn(aPlace), numberIn(bPlace)))
}

// judgeTrades wants all that match, but for those that the next page is to have.
func (t *tape) judgeTrades(e *Event) {
	q, answer := e.Market.Query, &e.Market.Answer
	onward := -1
	if q.After != "" || q.FromTimeMs > 0 {
		onward = 1
	}
	want := t.trades(0, answer.Position.Transactions, func(p *Print) bool {
		return (q.AllMarkets || p.Market == q.Market) && (q.Account == nil || p.Maker == *q.Account || p.Taker == *q.Account) &&
			p.TimeMs >= q.FromTimeMs && (q.ToTimeMs == 0 || p.TimeMs < q.ToTimeMs) &&
			(q.After == "" || compareTradeIDs(p.ID, q.After) > 0) && (q.Before == "" || compareTradeIDs(p.ID, q.Before) < 0) &&
			(!answer.More || compareTradeIDs(p.ID, answer.Next) != onward)
	})
	t.check("MARKET-2", slices.Equal(answer.Trades, want) && len(want) <= q.Limit, "%s answered %s with %d trades, %s, and %d match, %s", e.when(), lazy{q}, len(answer.Trades), lazy{answer.Trades}, len(want), lazy{want})
}

func (t *tape) judgeCandles(e *Event) {
	q, answer := e.Market.Query, &e.Market.Answer
	length, now := intervalMs[q.Interval], t.times[answer.Position.Height]
	from := cmp.Or(q.FromTimeMs, now-Num(q.Limit-1)*length) / length * length
	to := from + Num(q.Limit)*length
	all := t.candles(q.Market, answer.Position.Transactions, length)
	later := slices.ContainsFunc(all, func(c Candle) bool { return c.TimeMs >= to })
	want := slices.DeleteFunc(all, func(c Candle) bool { return c.TimeMs < from || c.TimeMs >= to })
	t.check("MARKET-3", slices.Equal(answer.Candles, want) && (!later || answer.More && answer.ToTimeMs == to), "%s answered %s with %s, and the trades give %s", e.when(), lazy{q}, lazy{answer}, lazy{want})
}

// tickerProbe counts every trade as one of the last day's.
func (t *tape) tickerProbe(promise string, e *Event, height Num, got Ticker) probe {
	const always = 1 << 62
	return probe{t.postedBy(height), func(m *Model) {
		day := append(t.candles(got.Market, t.postedBy(height), always), Candle{})[0]
		day.TimeMs = got.Day.TimeMs
		want := Ticker{got.Market, append(m.levels(got.Market, buy, height), Level{})[0], append(m.levels(got.Market, sell, height), Level{})[0], day.Close, day}
		t.check(promise, got == want, "%s gave the ticker of block %d as %+v, and the model has %+v", e.when(), height, got, want)
	}}
}

func (t *tape) orderProbe(e *Event) probe {
	q, answer := e.Market.Query, &e.Market.Answer
	name, at := orderName{*q.Account, q.Market, q.ID}, answer.Position
	return probe{at.Transactions, func(m *Model) {
		placed, ever := t.placed[name]
		want := MarketAnswer{Status: "refused", Reason: placed.outcome}
		for _, event := range t.changes[name] {
			if event.Transaction >= at.Transactions {
				break
			}
			want.Events, want.Status, want.Reason = append(want.Events, event), event.Kind, event.Reason
			switch event.Kind {
			case "filled":
				want.Order.Filled += event.Lots
			case "dropped":
				want.Reason = placed.outcome
			}
		}
		if resting, rests := m.openOrders(name.account)[name]; rests && m.canTrade(name, at.Height) {
			want.Status, want.Reason, want.Order.Lots = "open", "", resting.Lots
		} else if rests {
			want.Status, want.Reason = "ended", answer.Reason // the model does not say why
		}
		held := ever && placed.transaction < at.Transactions && answer.Status == want.Status && answer.Reason == want.Reason && answer.Order == want.Order && slices.Equal(answer.Events, want.Events)
		t.check("MARKET-1", held, "%s showed the order %+v as %s, and it is %s", e.when(), name, lazy{answer}, lazy{want})
	}}
}

// datedProbes hold a statement to the balances of its two times, and to the payments between them.
func (t *tape) datedProbes(e *Event) []probe {
	q, answer := e.Market.Query, &e.Market.Answer
	postedBefore := func(timeMs Num) Num {
		return Num(sort.Search(int(answer.Position.Transactions), func(i int) bool { return t.times[t.posted[i].Height] >= timeMs }))
	}
	from, to := postedBefore(q.FromTimeMs), postedBefore(q.ToTimeMs)
	if answer.More {
		to = max(from, min(to, numberIn(answer.Next)))
	}
	sum, payments := amountsOf(answer.Opening), []Entry{}
	for _, line := range answer.Lines {
		sum[line.Asset%allAssets] += line.Credit - line.Debit
		if line.Reason != "trade" && line.Reason != "trading_fee" {
			payments = append(payments, line)
		}
	}
	want := t.payments(*q.Account, from, to)
	t.check("MARKET-4", sum == amountsOf(answer.Closing) && slices.Equal(payments, want), "%s: the lines for %s lead to %v, with the payments %s, and those posted are %s", e.when(), lazy{q}, sum, lazy{payments}, lazy{want})
	end := func(after Num, shown []Balance) probe {
		return probe{after, func(m *Model) {
			has := m.holdings(*q.Account).total()
			t.check("MARKET-4", amountsOf(shown) == has, "%s: the statement for %s has %v after %d; the model has %v", e.when(), lazy{q}, amountsOf(shown), after, has)
		}}
	}
	return []probe{end(from, answer.Opening), end(to, answer.Closing)}
}

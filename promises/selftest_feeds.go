package main

// Damage to the record of relays and market data.

func relayDamage(kind, channel string, change func(*RelayMessage) bool) func(*Event) bool {
	return func(e *Event) bool {
		m := zeroIfNil(e.Relayed).Got
		return m != nil && m.Type == kind && m.Channel == channel && change(m)
	}
}

func marketDamage(method string, change func(*MarketAnswer) bool) func(*Event) bool {
	return func(e *Event) bool {
		return e.Market != nil && e.Failure == nil && e.Market.Method == method && change(&e.Market.Answer)
	}
}

func raise(n *Num) bool { return set(true, n, *n+1) }

func feedDamages([]Event) []damage {
	return []damage{
		{"RELAY-1", "a trade is left out", relayDamage("update", "trades/0", func(m *RelayMessage) bool { return cutOne(&m.Trades) })},
		{"RELAY-1", "a block of order events is lost", relayDamage("update", "orders/203", func(m *RelayMessage) bool { return set(true, m, RelayMessage{}) })},
		{"RELAY-1", "a payment is told twice", relayDamage("update", "payments/3", func(m *RelayMessage) bool { return set(true, &m.Payments, append(m.Payments, m.Payments[0])) })},
		{"RELAY-2", "a book is of an earlier block", relayDamage("update", "book/0/10", func(m *RelayMessage) bool { return raise(&m.Height) && m.Height < 100 })},
		{"RELAY-2", "a ticker has a lot too many", relayDamage("snapshot", "ticker/0", func(m *RelayMessage) bool { return raise(&m.Ticker.Day.Lots) })},
		{"RELAY-3", "a provisional update is skipped", relayDamage("update", "provisional/book/0/10/instant", func(m *RelayMessage) bool { return raise(&m.Sequence) })},
		{"RELAY-3", "a provisional book passes for a posted one", relayDamage("update", "provisional/book/1/50/100ms", func(m *RelayMessage) bool { return set(true, &m.Provisional, false) })},
		{"RELAY-4", "a relay is far behind and does not say so", relayDamage("heartbeat", "", func(m *RelayMessage) bool { return set(m.Stalled == "", &m.Height, 1) })},
		{"MARKET-1", "a filled order is called open", marketDamage("GetOrder", func(a *MarketAnswer) bool { return set(a.Status == "filled", &a.Status, "open") })},
		{"MARKET-2", "a page lacks a trade", marketDamage("ListTrades", func(a *MarketAnswer) bool { return cutOne(&a.Trades) })},
		{"MARKET-3", "a candle is too high", marketDamage("ListCandles", func(a *MarketAnswer) bool { return len(a.Candles) > 0 && raise(&a.Candles[0].High) })},
		{"MARKET-3", "a ticker has another bid", marketDamage("ListTickers", func(a *MarketAnswer) bool { return raise(&a.Tickers[0].Bid.Price) })},
		{"MARKET-4", "a statement lacks a line", marketDamage("GetStatement", func(a *MarketAnswer) bool { return cutOne(&a.Lines) })},
		{"MARKET-5", "a feed lacks a payment", marketDamage("WatchPayments", func(a *MarketAnswer) bool { return cutOne(&a.Lines) })},
	}
}

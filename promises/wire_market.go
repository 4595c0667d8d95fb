package main

// The JSON of docs/programmers/market-data.md and docs/programmers/websocket.md.

// Print is a trade as market data shows it.
type Print struct {
	Trade
	ID        string `json:"id"`
	Height    Num    `json:"height"`
	TimeMs    Num    `json:"timeMs"`
	TakerSide string `json:"takerSide"`
}

type Candle struct {
	TimeMs Num `json:"timeMs"`
	Open   Num `json:"open"`
	High   Num `json:"high"`
	Low    Num `json:"low"`
	Close  Num `json:"close"`
	Lots   Num `json:"lots"`
	Value  Num `json:"value"`
	Trades Num `json:"trades"`
}

type Ticker struct {
	Market    int    `json:"market,omitzero"`
	Bid       Level  `json:"bid,omitzero"`
	Ask       Level  `json:"ask,omitzero"`
	LastPrice Num    `json:"lastPrice,omitzero"`
	Day       Candle `json:"day,omitzero"`
}

// Entry is a line of a statement, with its cause.
type Entry struct {
	Line
	Reason    string `json:"reason"`
	Reference string `json:"reference,omitzero"`
}

type MarketQuery struct {
	Account    *Num      `json:"account,omitzero"`
	Market     int       `json:"market,omitzero"`
	AllMarkets bool      `json:"allMarkets,omitzero"`
	ID         Num       `json:"id,omitzero"`
	Interval   string    `json:"interval,omitzero"`
	Limit      int       `json:"limit,omitzero"`
	From       *Num      `json:"from,omitzero"`
	SigningID  string    `json:"signingId,omitzero"`
	After      string    `json:"after,omitzero"`
	Before     string    `json:"before,omitzero"`
	FromTimeMs Num       `json:"fromTimeMs,omitzero"`
	ToTimeMs   Num       `json:"toTimeMs,omitzero"`
	AtLeast    *Position `json:"atLeast,omitzero"`
}

type MarketAnswer struct {
	Position Position `json:"position,omitzero"`
	Partial  bool     `json:"partial,omitzero"`
	More     bool     `json:"more,omitzero"`
	Next     string   `json:"next,omitzero"` // a trade's id, or a transaction's number
	TimeMs   Num      `json:"timeMs,omitzero"`

	Trades     []Print  `json:"trades,omitzero"`
	Tickers    []Ticker `json:"tickers,omitzero"`
	Candles    []Candle `json:"candles,omitzero"`
	FromTimeMs Num      `json:"fromTimeMs,omitzero"`
	ToTimeMs   Num      `json:"toTimeMs,omitzero"`

	Status string                     `json:"status,omitzero"`
	Reason string                     `json:"reason,omitzero"`
	Order  struct{ Lots, Filled Num } `json:"order,omitzero"`
	Events []OrderEvent               `json:"events,omitzero"`

	Opening []Balance `json:"opening,omitzero"`
	Closing []Balance `json:"closing,omitzero"`
	Lines   []Entry   `json:"lines,omitzero"`
}

type RelayRequest struct {
	Subscribe []string `json:"subscribe"`
	After     *Num     `json:"after,omitzero"`
	SigningID string   `json:"signingId,omitzero"`
}

type RelayMessage struct {
	Type      string `json:"type"`
	Channel   string `json:"channel,omitzero"`
	Height    Num    `json:"height,omitzero"`
	More      bool   `json:"more,omitzero"`
	SigningID string `json:"signingId,omitzero"`
	Stalled   string `json:"postedStalled,omitzero"`
	Code      string `json:"code,omitzero"`
	Reason    string `json:"reason,omitzero"`

	Provisional bool    `json:"provisional,omitzero"`
	Sequence    Num     `json:"sequence,omitzero"`
	Bids        []Level `json:"bids,omitzero"`
	Asks        []Level `json:"asks,omitzero"`
	Checksum    uint32  `json:"checksum,omitzero"`

	Told
	Ticker  Ticker `json:"ticker,omitzero"`
	Candle  Candle `json:"candle,omitzero"`
	Partial bool   `json:"partial,omitzero"`
}

// Told is what a channel of events has of some blocks.
type Told struct {
	Trades   []Print      `json:"trades,omitzero"`
	Events   []OrderEvent `json:"events,omitzero"`
	Payments []Entry      `json:"payments,omitzero"`
}

package reads

import (
	"errors"
	"maps"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// lastPriceDays before today are searched for a market's last trade.
const lastPriceDays = 30

// Places in [history.Intervals].
const minutes, days = 0, len(history.Intervals) - 1

type candleName struct {
	market   uint16
	interval int
	timeMs   int64
}

// trading sums up each market's trades to a position. Its zero value has seen none.
type trading struct {
	at     history.Position
	timeMs int64
	// kept is where history started when the sums were begun.
	kept history.Position

	lastPrices map[uint16]uint64
	day        map[uint16]history.Candle
	// candles are those that were open at some time in this minute or the one before.
	candles map[candleName]history.Candle
	// History lacked blocks for the last prices, and for the rest.
	fewPrices, partial bool
}

// advanced returns the sums at a later position. Within a minute it reads only the new blocks.
// It needs toMs, the time of that block or else 0, only if the block is in a gap.
func (t trading) advanced(view history.View, to history.Position, toMs int64) (_ trading, err error) {
	last := t
	t.at, t.kept = to, view.Start()
	t.timeMs, err = timeAt(view, to)
	inGap := errors.Is(err, history.ErrDropped) && toMs != 0 && to.Transactions == t.kept.Transactions
	if inGap {
		t.timeMs, err = toMs, nil
	} else if err != nil {
		return last, err
	}
	goesOn := func(interval int) bool {
		each := history.Intervals[interval]
		return last.day != nil && each.Start(last.timeMs) == each.Start(t.timeMs) && last.kept == t.kept
	}
	// since reads from a time on, or else from the last position. It reports whether history lacks some.
	since := func(fresh bool, ms int64, interval int, visit history.CandleVisitor) (short bool) {
		if err == nil && fresh {
			short, err = view.CandlesSince(ms, to, interval, visit)
		} else if err == nil {
			short, err = view.Candles(last.at, to, interval, frame.AllMarkets, visit)
		}
		return short
	}
	minute, day := history.Intervals[minutes], history.Intervals[days]

	fresh := !goesOn(days)
	t.lastPrices, t.fewPrices = carried(last.lastPrices, fresh), last.fewPrices && !fresh
	t.fewPrices = since(fresh, day.Start(t.timeMs)-lastPriceDays*day.Length.Milliseconds(), days, func(_ int64, market uint16, c history.Candle) {
		t.lastPrices[market] = c.Close
	}) || t.fewPrices

	fresh = !goesOn(minutes)
	t.day, t.candles, t.partial = carried(last.day, fresh), carried(last.candles, fresh), last.partial && !fresh
	t.partial = since(fresh, t.dayBegan(), days, func(_ int64, market uint16, c history.Candle) {
		t.day[market] = t.day[market].Then(c)
	}) || t.partial
	for interval, each := range history.Intervals {
		t.partial = since(fresh, each.Start(minute.Start(t.timeMs)-1), interval, func(timeMs int64, market uint16, c history.Candle) {
			name := candleName{market, interval, each.Start(timeMs)}
			t.candles[name] = t.candles[name].Then(c)
		}) || t.partial
	}
	if err != nil {
		return last, err
	} else if inGap && t.partial { // clients take a partial answer, and another verifier has a better one
		return last, history.ErrDropped
	}
	return t, nil
}

// carried returns a copy, since readers have the original, or else an empty map.
func carried[K comparable, V any](sums map[K]V, fresh bool) map[K]V {
	if fresh {
		return map[K]V{}
	}
	return maps.Clone(sums)
}

// dayBegan returns the start of a ticker's 24 hours.
func (t trading) dayBegan() int64 {
	return history.Intervals[minutes].Start(t.timeMs) - history.Intervals[days].Length.Milliseconds()
}

package reads

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// tickerPatience is how long a read waits for the tickers. The first in a minute may need the archive.
const tickerPatience = 10 * time.Second

// tickers are all markets' at one head. They never change.
type tickers struct {
	sighting
	list    []*api.Ticker
	candles map[candleName]history.Candle
	timeMs  int64
	// History lacked blocks for the last prices, and for the rest.
	fewPrices, partial bool
	err                error // in place of all that
}

// lacksHistoryFor reports whether missing blocks could change any of some of the tickers.
func (t *tickers) lacksHistoryFor(some []*api.Ticker) bool {
	return t.partial || t.fewPrices && slices.ContainsFunc(some, func(ticker *api.Ticker) bool { return ticker.LastPrice == 0 })
}

// keepTickers makes them once for each block that somebody asks about. It is a task, so that no reader's leaving wastes that work.
func (s *Service) keepTickers(ctx context.Context) error {
	var sums trading
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.tickersWanted:
		}
		last := s.tickers.Get()
		if last != nil && last.err == nil && last.Height == s.Head.Get().Height {
			continue
		}
		made := new(tickers)
		made.sighting = s.sight(func(v exchange.View, ended *exchange.Ended) {
			made.list, made.timeMs = bestPrices(v, ended), s.Head.Get().TimeMs
		})
		view := s.Recorded.Await(ctx, func(v *history.View) bool { return v.End().Height >= made.Height })
		if view == nil {
			return ctx.Err()
		}
		var err error
		sums, err = sums.advanced(view.WithArchive(ctx, nil), made.Position, made.timeMs)
		made.candles, made.timeMs, made.err = sums.candles, sums.timeMs, s.refusal(ctx, err)
		made.fewPrices, made.partial = sums.fewPrices, sums.partial
		for _, ticker := range made.list {
			ticker.LastPrice = sums.lastPrices[uint16(ticker.Market)]
			day, traded := sums.day[uint16(ticker.Market)]
			if traded {
				ticker.Day = describeCandle(sums.dayBegan(), day)
			}
		}
		s.tickers.Set(made)
	}
}

func bestPrices(v exchange.View, ended *exchange.Ended) (list []*api.Ticker) {
	best := func(market uint16, side frame.Side) *api.Level {
		for _, level := range ended.LiveDepth(v, market, side, 1) {
			return &api.Level{Price: level.Price, Lots: level.Lots}
		}
		return nil
	}
	_, markets := v.Counts()
	for market := range uint16(markets) {
		list = append(list, &api.Ticker{
			Market: uint32(market), Status: api.MarketStatus(v.MarketStatus(market)), Bid: best(market, frame.Buy), Ask: best(market, frame.Sell),
		})
	}
	return list
}

// awaitTickers returns those of a block or a later one, or nil if they take too long.
func (s *Service) awaitTickers(ctx context.Context, height uint64, patience time.Duration) *tickers {
	last := s.tickers.Get()
	if last != nil && last.err == nil && last.Height >= height {
		return last
	}
	select {
	case s.tickersWanted <- struct{}{}:
	default:
	}
	return s.tickers.AwaitUntil(ctx, time.Now().Add(patience), func(t *tickers) bool { return t != last && t.Height >= height })
}

// ListTickers implements the API.
func (s *Service) ListTickers(ctx context.Context, r *api.ListTickersRequest) (*api.ListTickersResponse, error) {
	h, err := s.awaitHead(ctx, r.AtLeast)
	if err == nil && r.Market != nil {
		err = s.checkMarket(*r.Market, r.AtLeast)
	}
	if err != nil {
		return nil, err
	}
	t := s.awaitTickers(ctx, h.Height, tickerPatience)
	switch {
	case t == nil || r.Market != nil && int(*r.Market) >= len(t.list):
		return nil, refuse(connect.CodeUnavailable, "this node is still summing up the trades; retry, or ask another verifier")
	case t.err != nil:
		return nil, t.err
	}
	out := &api.ListTickersResponse{Tickers: t.list, TimeMs: t.timeMs}
	if r.Market != nil {
		out.Tickers = t.list[*r.Market:][:1]
	}
	if out.Partial = t.lacksHistoryFor(out.Tickers); out.Partial && !r.Partial {
		return nil, s.outOfRange()
	}
	out.Position, out.Freshness = s.stamp(t.Position)
	return out, nil
}

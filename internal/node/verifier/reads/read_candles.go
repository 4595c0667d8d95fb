package reads

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// ListCandles implements the API.
func (s *Service) ListCandles(ctx context.Context, r *api.ListCandlesRequest) (out *api.ListCandlesResponse, _ error) {
	interval := slices.IndexFunc(history.Intervals[:], func(i history.Interval) bool { return i.Name == r.Interval })
	if interval < 0 {
		return nil, malformed("the interval is %.20q; give 1m, 5m, 15m, 30m, 1h, 4h or 1d", r.Interval)
	}
	limit, err := limitOf(r.Limit, 300, 1000)
	if err := cmp.Or(err, checkTimes(r.GetFromTimeMs(), r.ToTimeMs), s.checkMarket(r.Market, r.AtLeast)); err != nil {
		return nil, err
	}
	view, err := s.awaitHistory(ctx, r.AtLeast)
	if err != nil {
		return nil, err
	}
	err = s.withHistory(ctx, view, func(view history.View) (err error) {
		out, err = orOlder(view, func(v history.View, older bool) (*api.ListCandlesResponse, error) {
			return candles(v, older, r, interval, int64(limit))
		})
		return cmp.Or(err, allowPartial(out.Partial, r.Partial))
	})
	if err != nil {
		return nil, err
	}
	out.Position, out.Freshness = s.stamp(view.End())
	return out, nil
}

func candles(view history.View, older bool, r *api.ListCandlesRequest, interval int, limit int64) (*api.ListCandlesResponse, error) {
	out, each := new(api.ListCandlesResponse), history.Intervals[interval]
	now, err := timeAt(view, view.End())
	if err != nil {
		return out, err
	}
	length := each.Length.Milliseconds()
	end := each.Start(min(now, cmp.Or(r.ToTimeMs, latestMs)-1)) + length
	out.FromTimeMs, out.ToTimeMs = max(0, end-limit*length), end
	if r.FromTimeMs != nil {
		out.FromTimeMs = min(each.Start(*r.FromTimeMs), end)
		out.ToTimeMs = min(out.FromTimeMs+limit*length, end)
		out.More = out.ToTimeMs < end
	}
	if older && out.ToTimeMs > now {
		return out, history.ErrDropped
	}
	from, lacking, err := view.AtTime(out.FromTimeMs)
	if err != nil {
		return out, err
	}
	to, _, err := view.AtTime(out.ToTimeMs)
	if err != nil {
		return out, err
	}
	sums := make([]history.Candle, limit)
	untallied, err := view.Candles(from, to, interval, uint16(r.Market), func(timeMs int64, _ uint16, c history.Candle) {
		sum := &sums[min(max(timeMs-out.FromTimeMs, 0)/length, limit-1)]
		*sum = sum.Then(c)
	})
	for i, sum := range sums {
		if sum.Trades > 0 {
			out.Candles = append(out.Candles, describeCandle(out.FromTimeMs+int64(i)*length, sum))
		}
	}
	out.Partial = lacking || untallied
	return out, err
}

// timeAt returns that of the last block before a position, or 0 before the first.
func timeAt(view history.View, at history.Position) (int64, error) {
	if at.Height == 0 {
		return 0, nil
	}
	last, err := view.Block(at.Height)
	return last.GetTimeMs(), err
}

func describeCandle(timeMs int64, c history.Candle) *api.Candle {
	return &api.Candle{TimeMs: timeMs, Open: c.Open, High: c.High, Low: c.Low, Close: c.Close, Lots: c.Lots, Value: c.Value, Trades: c.Trades}
}

package history

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

const someDayMs = 1_800_000_000_000

// days returns blocks that are seconds to hours apart, some of them empty.
func days(count int) (blocks []*Block) {
	s, random, now := newSource(100, workload.Exchange), rand.New(rand.NewPCG(1, 2)), int64(someDayMs)
	for range count {
		b := s.block(random.IntN(2))
		now += 1 + random.Int64N(1<<random.IntN(26))
		b.Summary.TimeMs, blocks = now, append(blocks, b)
	}
	return blocks
}

type sums map[[2]int64]Candle

func (s sums) by(interval int) CandleVisitor {
	return func(timeMs int64, market uint16, c Candle) {
		at := [2]int64{Intervals[interval].Start(timeMs), int64(market)}
		s[at] = s[at].Then(c)
	}
}

// plainly sums up blocks' trades with none of the code under test.
func plainly(blocks []*Block, interval int, market uint16) sums {
	want := sums{}
	for _, b := range blocks {
		for _, e := range b.Results.Events {
			if e.Kind != exchange.Filled || market != frame.AllMarkets && market != e.Market {
				continue
			}
			at := [2]int64{time.UnixMilli(b.Summary.TimeMs).Truncate(Intervals[interval].Length).UnixMilli(), int64(e.Market)}
			c := cmp.Or(want[at], Candle{Open: e.Price, Low: e.Price})
			want[at] = Candle{c.Open, max(c.High, e.Price), min(c.Low, e.Price), e.Price, c.Lots + e.Amount, c.Value + e.Amount*e.Price, c.Trades + 1}
		}
	}
	return want
}

func TestCandlesAreTheirTradesThroughRestartsRefillsAndBlocksWithNoTallies(t *testing.T) {
	store, blocks := open(t, 1<<30), days(400)
	for i, b := range blocks {
		switch {
		case i < 40: // as an earlier release wrote them
			records := slices.DeleteFunc(must(new(blockEncoder).encode(b)), func(r segmentlog.Record) bool { return r.Kind == tallyRecord })
			require.NoError(t, store.log.Load().Append(records))
		case i >= 200 && i < 260:
		case i%70 == 0:
			store.encoder = blockEncoder{}
			fallthrough
		default:
			add(t, store, b)
		}
	}
	filler := store.Filler()
	for _, b := range blocks[200:260] {
		require.NoError(t, filler.Append(b))
	}
	require.NoError(t, filler.Flush())

	view, random := store.View(), rand.New(rand.NewPCG(3, 4))
	for i := range 140 {
		first := random.IntN(len(blocks))
		some, interval, market := blocks[first:][:1+random.IntN(len(blocks)-first)], i%len(Intervals), []uint16{0, 3, frame.AllMarkets}[i%3]
		from, short, err := view.AtTime(some[0].Summary.TimeMs)
		require.Equal(t, []any{some[0].before(), false, nil}, []any{from, short, err})
		got := sums{}
		require.False(t, must(view.Candles(from, positionAfter(some[len(some)-1].Summary), interval, market, got.by(interval))))
		require.Equal(t, plainly(some, interval, market), got)
	}
	for _, b := range blocks {
		require.NoError(t, view.checkTallies(Gap{From: b.before(), To: positionAfter(b.Summary)}))
	}
}

func TestAClosedDayIsReadFromOneTally(t *testing.T) {
	store, s := open(t, 1<<30), newSource(100, workload.Exchange)
	day := Intervals[len(Intervals)-1]
	for hour := range int64(25) {
		b := s.block(2)
		b.Summary.TimeMs = day.Start(someDayMs) + hour*time.Hour.Milliseconds()
		add(t, store, b)
	}
	to, _, err := store.View().AtTime(day.Start(someDayMs) + day.Length.Milliseconds())
	require.NoError(t, err)
	runs := 0
	must(store.View().Candles(Position{}, to, len(Intervals)-1, 0, func(int64, uint16, Candle) { runs++ }))
	require.Equal(t, 1, runs)
}

func TestAFalseTallyIsFoundOut(t *testing.T) {
	store, s := open(t, 1<<30), newSource(100, workload.Exchange)
	add(t, store, s.block(5))
	store.encoder.tallier.open[0].candles[0] = Candle{Close: 1, Trades: 1}
	b := s.block(0)
	b.Summary.TimeMs = time.Minute.Milliseconds()
	add(t, store, b)
	require.ErrorIs(t, store.View().checkTallies(Gap{From: b.before(), To: s.at}), ErrFalse)
}

func FuzzTally(f *testing.F) {
	f.Add((&tally{tallyHead{To: Position{Height: 1}}, map[uint16]Candle{0: {Trades: 1}, 9: {Trades: 2}}}).encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		stored, err := decodeTally(&segmentlog.Record{Height: 1, Payload: payload})
		visited := 0
		if err == nil {
			err = stored.visit(frame.AllMarkets, func(int64, uint16, Candle) { visited++ })
		}
		if err == nil {
			require.EqualValues(t, stored.Markets, visited)
		} else {
			require.ErrorIs(t, err, disk.ErrDamaged)
		}
	})
}

func TestPagesOfTradesHaveEachOnceInEitherDirection(t *testing.T) {
	store := open(t, 1<<30)
	for _, b := range days(40) {
		add(t, store, b)
	}
	view := store.View()
	some := must(view.Trades(0, nil, nil)).Trades[0]
	for _, f := range []Filter{{Market: &some.Market}, {Account: &some.Maker}, {Market: &some.Market, Account: &some.Maker}} {
		var want []string
		for _, trade := range must(view.Trades(0, f.Market, f.Account)).Trades {
			require.NotContains(t, want, trade.Id)
			want = append(want, trade.Id)
		}
		for _, first := range []bool{true, false} {
			var got []string
			for q, reached := (TradeQuery{Filter: f, To: TradeID{Transaction: math.MaxInt64}, Limit: 3, First: first}), new(TradeID); reached != nil; {
				var page []*api.Trade
				var err error
				page, reached, err = view.ListTrades(q)
				require.NoError(t, err)
				var ids []string
				for _, trade := range page {
					ids = append(ids, trade.Id)
				}
				last := cmp.Or(reached, new(TradeID))
				if first {
					got, q.From = append(got, ids...), TradeID{last.Transaction, last.Place + 1}
				} else {
					got, q.To = append(ids, got...), *last
				}
			}
			require.Equal(t, want, got)
		}
	}
}

// usualReads returns the first trade from a transaction on, its maker's order and the candles since its block, for [chain.readAll].
func usualReads(v View, tx *api.Transaction) (proto.Message, error) {
	out := new(api.WatchBlocksResponse)
	q := TradeQuery{Market: new(uint32(0)), From: TradeID{Transaction: tx.Number}, To: TradeID{Transaction: math.MaxInt64}, Limit: 1, First: true}
	trades, _, err := v.ListTrades(q)
	for _, trade := range trades {
		var order *api.GetOrderResponse
		order, err = v.Order(OrderName{Account: trade.Maker, ID: trade.MakerOrder}, trade.Transaction+1, 10, true)
		out.Ended = order.GetEvents()
	}
	from, short, other := v.AtTime(int64(tx.Height) * 2000)
	if err != nil || other != nil || short {
		return nil, cmp.Or(err, other, ErrDropped)
	}
	var sum Candle
	_, err = v.Candles(from, v.End(), 0, 0, func(_ int64, _ uint16, c Candle) { sum = sum.Then(c) })
	out.Candles = []*api.MarketCandle{{Candle: &api.Candle{Open: sum.Open, Close: sum.Close, Value: sum.Value}}}
	return out, err
}

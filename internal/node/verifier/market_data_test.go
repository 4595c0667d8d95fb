package verifier

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
)

// relayed is what a reader has made of a feed of blocks.
type relayed struct {
	height   uint64
	books    map[[3]uint64]uint64
	tickers  map[uint32]*api.Ticker
	trades   []*api.Trade
	accounts map[uint64]*api.AccountEvents
	ended    []*api.OrderEvent
}

// relay reads a feed until it has the state at a height or later, or the feed ends.
func (r *relayed) relay(t *testing.T, p *peer, request *api.WatchBlocksRequest, height uint64) *relayed {
	ctx, cancel := context.WithCancel(patiently(t))
	defer cancel()
	feed := must(p.WatchBlocks(ctx, request))
	r.read(t, feed, height)
	return r
}

func (r *relayed) read(t *testing.T, feed *connect.ServerStreamForClient[api.WatchBlocksResponse], height uint64) {
	if r.accounts == nil {
		r.accounts = map[uint64]*api.AccountEvents{}
	}
	for first := true; feed.Receive(); first = !feed.Msg().More {
		m, events := feed.Msg(), new(api.BlockEvents)
		if first && m.Snapshot {
			r.books, r.tickers = map[[3]uint64]uint64{}, map[uint32]*api.Ticker{}
		}
		check(t, proto.Unmarshal(m.Events, events))
		r.trades, r.ended = append(r.trades, events.Trades...), m.Ended
		for _, own := range events.Accounts {
			r.accounts[own.Account] = cmp.Or(r.accounts[own.Account], new(api.AccountEvents))
			check(t, proto.UnmarshalOptions{Merge: true}.Unmarshal(own.Events, r.accounts[own.Account]))
		}
		for _, book := range m.Books {
			for _, c := range book.Changes {
				r.books[[3]uint64{uint64(book.Market), uint64(c.Side), c.Price}] = c.Lots
			}
		}
		maps.DeleteFunc(r.books, func(_ [3]uint64, lots uint64) bool { return lots == 0 })
		for _, ticker := range m.Tickers {
			r.tickers[ticker.Market] = ticker
		}
		if !m.More {
			r.height = m.Height
		}
		if !m.More && !m.CatchingUp && !m.Partial && m.Height >= height {
			return
		}
	}
	check(t, feed.Err())
}

func requireMessages[M proto.Message](t *testing.T, want, got []M) {
	t.Helper()
	require.NotEmpty(t, want)
	require.Len(t, got, len(want))
	for i := range want {
		require.True(t, proto.Equal(want[i], got[i]), "want %v, got %v", want[i], got[i])
	}
}

func TestMarketData(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{})
	p, ctx := w.watcher().start(), patiently(t)
	p.reach(&api.Position{Height: 1})
	live, feed := new(relayed), must(p.WatchBlocks(ctx, &api.WatchBlocksRequest{}))
	live.read(t, feed, 0)
	pay := func(to uint64) frame.Op { return frame.Op{Kind: frame.Transfer, Account: to, Amount: 7} }
	middle := w.trade(2)
	w.trade(2)
	end := p.reach(w.post(w.frameOf(maker, pay(2), pay(3), bid(1, 1, 5, 0), endAll)))
	live.read(t, feed, end.Height)
	late := w.watcher().start()
	late.reach(end)

	trades := must(late.ListTrades(ctx, &api.ListTradesRequest{Limit: 1000})).Trades
	trader := trades[len(trades)-1].Maker
	cut := must(p.ListBlocks(ctx, &api.ListBlocksRequest{From: middle.Height + 1, Limit: 1})).Blocks[0]

	t.Run("a feed of blocks gives the books, tickers and ended orders", func(t *testing.T) {
		books := map[[3]uint64]uint64{}
		for _, ticker := range must(late.ListTickers(ctx, &api.ListTickersRequest{})).Tickers {
			book := must(late.GetBook(ctx, &api.GetBookRequest{Market: ticker.Market, Depth: 10_000}))
			for side, levels := range [][]*api.Level{nil, book.Bids, book.Asks} {
				for _, level := range levels {
					books[[3]uint64{uint64(ticker.Market), uint64(side), level.Price}] = level.Lots
				}
			}
			require.Equal(t, append(book.Bids, nil)[0].GetPrice(), ticker.Bid.GetPrice())
			fed := live.tickers[ticker.Market]
			require.Equal(t, []uint64{ticker.LastPrice, ticker.Ask.GetLots(), ticker.Day.GetValue()}, []uint64{fed.LastPrice, fed.Ask.GetLots(), fed.Day.GetValue()})
		}
		require.Equal(t, books, live.books)
		require.Len(t, live.ended, 1)
	})
	t.Run("it resumes on another node", func(t *testing.T) {
		r := new(relayed).relay(t, p, &api.WatchBlocksRequest{AfterHeight: new(uint64(0)), UntilHeight: middle.Height}, math.MaxUint64)
		require.Equal(t, middle.Height, r.height)
		r.relay(t, late, &api.WatchBlocksRequest{AfterHeight: &middle.Height}, end.Height)
		requireMessages(t, live.trades, r.trades)
		require.Equal(t, live.books, r.books)
	})
	t.Run("its filters give all that matches", func(t *testing.T) {
		r := new(relayed).relay(t, late, &api.WatchBlocksRequest{AfterHeight: new(uint64(0)), UntilHeight: end.Height, Market: new(uint32(0))}, 0)
		requireMessages(t, trades, r.trades)
		require.Equal(t, end.Height, r.height)
		require.Empty(t, r.accounts)
		r = new(relayed).relay(t, late, &api.WatchBlocksRequest{AfterHeight: new(uint64(0)), UntilHeight: end.Height, Account: &trader}, 0)
		requireMessages(t, []*api.AccountEvents{live.accounts[trader]}, slices.Collect(maps.Values(r.accounts)))
	})
	t.Run("a payee gets only its own lines", func(t *testing.T) {
		feed := must(late.WatchPayments(ctx, &api.WatchPaymentsRequest{Account: 3, From: new(end.Transactions - 1)}))
		require.True(t, feed.Receive(), feed.Err())
		own := live.accounts[3].Payments
		requireMessages(t, own[len(own)-1:], feed.Msg().Lines)
		require.EqualValues(t, 7, feed.Msg().Lines[0].Credit)
	})
	testTheUsualReads(t, late, trades, cut)
}

// testTheUsualReads is given all of the first market's trades, and a block that comes between some of them.
func testTheUsualReads(t *testing.T, late *peer, trades []*api.Trade, cut *api.BlockSummary) {
	ctx, trader := patiently(t), trades[len(trades)-1].Maker
	t.Run("candles and the ticker sum up the trades", func(t *testing.T) {
		var lots, inCandles uint64
		for _, trade := range trades {
			lots += trade.Lots
		}
		for _, c := range must(late.ListCandles(ctx, &api.ListCandlesRequest{Interval: "1m"})).Candles {
			inCandles += c.Lots
		}
		ticker := must(late.ListTickers(ctx, &api.ListTickersRequest{Market: new(uint32(0))})).Tickers[0]
		require.Equal(t, []uint64{lots, lots, trades[len(trades)-1].Price}, []uint64{inCandles, ticker.Day.Lots, ticker.LastPrice})
	})
	t.Run("a time splits trades and statements", func(t *testing.T) {
		before := must(late.ListTrades(ctx, &api.ListTradesRequest{Limit: 1000, ToTimeMs: cut.TimeMs})).Trades
		require.Less(t, before[len(before)-1].Height, cut.Height)
		for page := (&api.ListTradesResponse{More: true}); page.More; {
			page = must(late.ListTrades(ctx, &api.ListTradesRequest{Limit: 4, FromTimeMs: &cut.TimeMs, After: page.Next}))
			before = append(before, page.Trades...)
		}
		requireMessages(t, trades, before)

		first := must(late.GetStatement(ctx, &api.GetStatementRequest{Account: trader, ToTimeMs: cut.TimeMs}))
		second := must(late.GetStatement(ctx, &api.GetStatementRequest{Account: trader, FromTimeMs: cut.TimeMs}))
		require.Equal(t, []any{cut.FirstTransaction, cut.FirstTransaction, false}, []any{first.Next, second.From, first.More})
		requireMessages(t, first.Closing, second.Opening)
		requireMessages(t, must(late.GetStatement(ctx, &api.GetStatementRequest{Account: trader})).Lines, append(first.Lines, second.Lines...))
	})
	t.Run("lines and orders name their trades", func(t *testing.T) {
		last := trades[len(trades)-1]
		lines := must(late.GetStatement(ctx, &api.GetStatementRequest{Account: trader})).Lines
		lines = slices.DeleteFunc(lines, func(l *api.StatementLine) bool { return l.Fill.GetTradeId() != last.Id })
		require.Len(t, lines, 2)
		want := &api.Fill{TradeId: last.Id, OrderId: last.MakerOrder, Side: 3 - last.TakerSide, Price: last.Price, Lots: last.Lots, Maker: true}
		requireMessages(t, []*api.Fill{want, want}, []*api.Fill{lines[0].Fill, lines[1].Fill})
		order := must(late.GetOrder(ctx, &api.GetOrderRequest{Account: trader, Id: last.MakerOrder, Before: new(last.Transaction + 1)}))
		require.Equal(t, last.Id, order.Events[len(order.Events)-1].TradeId)
		order = must(late.GetOrder(ctx, &api.GetOrderRequest{Account: maker, Id: 1}))
		require.Equal(t, []string{"ended", "cancel_after"}, []string{order.Status, order.Reason})
	})
	t.Run("refusals", func(t *testing.T) {
		requireCode(t, "not_found", second(late.GetOrder(ctx, &api.GetOrderRequest{Account: maker, Id: 2})))
		requireCode(t, "not_found", second(late.ListTrades(ctx, &api.ListTradesRequest{Account: new(uint64(1 << 40))})))
		for _, err := range []error{
			second(late.ListCandles(ctx, &api.ListCandlesRequest{Interval: "2m"})),
			second(late.ListTrades(ctx, &api.ListTradesRequest{After: "12"})),
			second(late.ListTrades(ctx, &api.ListTradesRequest{AllMarkets: true})),
			second(late.GetStatement(ctx, &api.GetStatementRequest{FromTimeMs: cut.TimeMs / 1000})),
			second(late.GetStatement(ctx, &api.GetStatementRequest{FromTimeMs: cut.TimeMs, ToTimeMs: cut.TimeMs - 1})),
		} {
			requireCode(t, "invalid_argument", err)
		}
	})
}

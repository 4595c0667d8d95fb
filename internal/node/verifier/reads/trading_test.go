package reads

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

func TestSumsThatAreCarriedFromBlockToBlockAreThoseOfANewNode(t *testing.T) {
	people, cells, random := workload.NewPopulation(1, 100), state.New(), rand.New(rand.NewPCG(1, 2))
	_, err := exchange.Open(cells, workload.Setup(), people.Opening())
	require.NoError(t, err)
	traffic, err := people.NewGenerator(workload.Config{Mix: workload.Exchange})
	require.NoError(t, err)
	store, err := history.Open(t.TempDir(), frame.ChainID{}, 1<<30, history.Position{})
	require.NoError(t, err)
	defer store.Close()

	host, now, tradesAt := exchange.NewHost(cells), int64(1_800_000_000_000), map[int64]uint32{}
	var running trading
	for range 200 {
		now += 1 + random.Int64N(1<<random.IntN(32)) // up to 25 days
		b := &history.Block{Results: new(exchange.Recorder), Frames: []frame.Placed{{First: true, Bytes: traffic.Frame(40)}}}
		host.Recorder = b.Results
		host.Apply(b.Frames[0], true)
		b.Summary = &api.BlockSummary{Height: running.at.Height + 1, TimeMs: now, FirstTransaction: running.at.Transactions, Transactions: uint32(len(b.Results.Txs))}
		require.NoError(t, store.Append(b))
		tradesAt[now] = b.Summary.Trades

		view := store.View()
		running, err = running.advanced(view, view.End(), 0)
		require.NoError(t, err)
		fresh, err := trading{}.advanced(view, view.End(), 0)
		require.NoError(t, err)
		require.Equal(t, fresh, running)

		var want, got uint64
		for at, trades := range tradesAt {
			if at/60_000 >= now/60_000-24*60 {
				want += uint64(trades)
			}
		}
		for _, c := range running.day {
			got += c.Trades
		}
		require.Equal(t, want, got)
	}
	require.NotEmpty(t, running.lastPrices)
}

func TestSumsAreWholeUnlessAGapHasTransactions(t *testing.T) { // VE63
	people, cells, random := workload.NewPopulation(1, 100), state.New(), rand.New(rand.NewPCG(1, 2))
	_, err := exchange.Open(cells, workload.Setup(), people.Opening())
	require.NoError(t, err)
	traffic, err := people.NewGenerator(workload.Config{Mix: workload.Exchange})
	require.NoError(t, err)
	open := func() *history.Store {
		store, err := history.Open(t.TempDir(), frame.ChainID{}, 1<<30, history.Position{})
		require.NoError(t, err)
		t.Cleanup(func() { _ = store.Close() })
		return store
	}
	whole, gapped, host, now := open(), open(), exchange.NewHost(cells), int64(1_800_000_000_000)
	var want, got trading
	block := func(trades, recorded bool) (err error) {
		now += 1 + random.Int64N(1<<random.IntN(28)) // up to 2 days
		b, at := &history.Block{Results: new(exchange.Recorder)}, whole.View().End()
		if trades {
			b.Frames, host.Recorder = []frame.Placed{{First: true, Bytes: traffic.Frame(40)}}, b.Results
			host.Apply(b.Frames[0], true)
		}
		b.Summary = &api.BlockSummary{Height: at.Height + 1, TimeMs: now, FirstTransaction: at.Transactions, Transactions: uint32(len(b.Results.Txs))}
		require.NoError(t, whole.Append(b))
		if at = whole.View().End(); recorded {
			b.Summary = &api.BlockSummary{Height: at.Height, TimeMs: now, FirstTransaction: b.Summary.FirstTransaction, Transactions: b.Summary.Transactions}
			require.NoError(t, gapped.Append(b))
		} else {
			require.NoError(t, gapped.Skip(at))
		}
		want, err = want.advanced(whole.View(), at, 0)
		require.NoError(t, err)
		got, err = got.advanced(gapped.View(), at, now)
		return err
	}
	for range 200 {
		trades := random.IntN(2) == 0
		require.NoError(t, block(trades, trades || random.IntN(3) > 0))
		same := got
		same.kept = want.kept
		require.Equal(t, want, same)
	}
	require.NotEmpty(t, got.lastPrices)

	require.ErrorIs(t, block(true, false), history.ErrDropped)
	require.ErrorIs(t, block(false, false), history.ErrDropped)
	require.NoError(t, block(true, true))
	require.True(t, got.partial && got.fewPrices)
}

func TestAQuietMarketsLostPriceLeavesOtherTickersWhole(t *testing.T) { // VE63
	made := tickers{list: []*api.Ticker{{LastPrice: 25}, {Market: 1}}, fewPrices: true}
	require.False(t, made.lacksHistoryFor(made.list[:1]))
	require.True(t, made.lacksHistoryFor(made.list[1:]))
	require.True(t, made.lacksHistoryFor(made.list))
}

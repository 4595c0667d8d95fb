package reads

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// busyMarkets returns a history of two days, in which each of 1,000 markets trades in every block. Blocks are 20 s apart.
func busyMarkets(b *testing.B) history.View {
	const markets, blocks, apartMs = 1000, 2*24*180 - 1, 20_000
	store, err := history.Open(b.TempDir(), frame.ChainID{}, 1<<40, history.Position{})
	require.NoError(b, err)
	b.Cleanup(func() { _ = store.Close() })
	results := &exchange.Recorder{Frames: []exchange.FrameResult{{Verdict: exchange.Applied, Txs: 1}}, Txs: []exchange.TxResult{{Events: markets}}}
	for market := range uint16(markets) {
		results.Events = append(results.Events, exchange.Event{Kind: exchange.Filled, Market: market, Price: 2500, Amount: 3})
	}
	for i := range uint64(blocks) {
		summary := &api.BlockSummary{Height: i + 1, TimeMs: 1_800_000_000_000 + int64(i)*apartMs, FirstTransaction: i, Transactions: 1, InboxPlaced: i + 1}
		require.NoError(b, store.Append(&history.Block{Summary: summary, Frames: []frame.Placed{{Kind: frame.Deposit}}, Results: results}))
	}
	return store.View()
}

func BenchmarkThousandMarkets(b *testing.B) {
	view := busyMarkets(b)
	before, err := trading{}.advanced(view, history.Position{Height: view.End().Height - 1, Transactions: view.End().Transactions - 1}, 0)
	require.NoError(b, err)
	for name, from := range map[string]trading{"tickers after a start": {}, "tickers after a block": before} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				sums, err := from.advanced(view, view.End(), 0)
				require.NoError(b, err)
				require.EqualValues(b, 24*180+2, sums.day[999].Trades)
			}
		})
	}
	for _, c := range []struct{ interval, limit, want int }{{minutes, 10, 10}, {minutes, 1000, 1000}, {days, 1000, 3}} {
		b.Run(fmt.Sprint(c.limit, " candles of ", history.Intervals[c.interval].Name), func(b *testing.B) {
			for b.Loop() {
				out, err := candles(view, false, &api.ListCandlesRequest{Market: 999}, c.interval, int64(c.limit))
				require.NoError(b, err)
				require.Len(b, out.Candles, c.want)
			}
		})
	}
}

package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
)

// usualReads looks back on the lane, where account 2 has bought 40 of the maker's lots, one by one.
func (w *world) usualReads(t *testing.T, market uint16) {
	w.run(t, 0, "tickers", "last 25.50 USD, bid none, ask none", "volume 40 MAR27; closed", "N299-USD")
	w.run(t, 0, "candles MAR27-USD --interval 5m", "close 25.50 USD, volume 40 MAR27")
	w.run(t, 0, "order show MAR27-USD 39 --key 1.key", "is filled. 1 MAR27 has traded", "traded 1 MAR27 at 25.50 USD")
	w.run(t, 0, "order show MAR27-USD 40 --key 1.key", "is cancelled, since its market was closed")

	var ids []string
	var traded time.Time
	for page, err := range w.TradePages(w.ctx, client.TradeQuery{Market: new(uint32(market)), Since: time.Now().Add(-time.Hour), Limit: 7}) {
		require.NoError(t, err)
		for _, trade := range page.Trades {
			ids, traded = append(ids, trade.Id), time.UnixMilli(trade.TimeMs)
		}
	}
	require.Len(t, ids, 40)
	w.run(t, 0, "trades --account 2 --limit 3 --after "+ids[0], "trade "+ids[1], "--after "+ids[3])

	then, next := traded.Format(time.RFC3339Nano), traded.Add(time.Millisecond).Format(time.RFC3339Nano)
	w.run(t, 0, "statement --key 2.key --since "+then+" --before "+next, ",buy,25.50,0.13", "closing balance,,MAR27,,,40.0")
	require.NotContains(t, w.run(t, 0, "statement --key 2.key --before "+then), "MAR27")
	w.run(t, 1, "statement --key 2.key --before 2999-01", "later entries could be missing")
	w.run(t, 2, "statement --key 2.key --since 03/04/2027", "is no date")
	w.run(t, 2, "trades MAR27-USD --since 2027-03-04 --before 2027-03-04", "give the next")
}

package verifier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

// Nothing is posted after the orders, so nobody removes the one that ends.
func TestNoReadOrFeedShowsAnEndedOrderWithTheOperatorGone(t *testing.T) { // RU85
	t.Parallel()
	w := newWorld(t, setup{})
	p, last := w.watcher().start(), w.tip()+60
	ctx := patiently(t)
	p.reach(w.force(bid(1, 100, 5, last), bid(2, 100, 2, 0)))

	var events []*api.OrderEvent
	for feed := must(p.WatchOrders(ctx, &api.WatchOrdersRequest{Account: maker, From: new(uint64(0))})); len(events) < 3; {
		require.True(t, feed.Receive(), feed.Err())
		events = append(events, feed.Msg().Events...)
	}
	end := events[2]
	require.Equal(t, []any{"ended", "expired", uint32(1), uint64(5)}, []any{end.Kind, end.Reason, end.OrderId, end.Lots})
	require.GreaterOrEqual(t, end.Height, last)

	feed := must(p.WatchBook(ctx, &api.WatchBookRequest{From: new(uint64(0))}))
	for lots := uint64(0); lots != 2; {
		require.True(t, feed.Receive(), feed.Err())
		for _, change := range feed.Msg().Changes {
			lots = change.Lots
		}
	}
	require.EqualValues(t, 2, must(p.GetBook(ctx, &api.GetBookRequest{})).Bids[0].Lots)
	require.Len(t, must(p.ListOrders(ctx, &api.ListOrdersRequest{Account: maker})).Orders, 1)
	account := must(p.GetAccount(ctx, &api.GetAccountRequest{Account: maker}))
	require.Equal(t, []uint64{1, 1}, []uint64{account.OpenOrders, account.EndedOrders})
}

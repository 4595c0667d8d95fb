package client

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
)

// midBlock feeds the transactions up to 70, which are part of block 6. It answers a read with the position that was asked for.
type midBlock struct {
	apiconnect.UnimplementedVerifierServiceHandler
}

func (midBlock) WatchTransactions(_ context.Context, r *api.WatchTransactionsRequest, stream *connect.ServerStream[api.WatchTransactionsResponse]) error {
	return stream.Send(&api.WatchTransactionsResponse{Next: max(70, r.GetFrom()), Height: 5})
}

func (midBlock) GetEscrow(_ context.Context, r *api.GetEscrowRequest) (*api.GetEscrowResponse, error) {
	return &api.GetEscrowResponse{Position: r.AtLeast}, nil
}

func TestAReadIncludesThePartOfABlockThatAFeedHasDelivered(t *testing.T) {
	c := among(t, handler(apiconnect.NewVerifierServiceHandler(midBlock{})))
	for _, from := range []uint64{0, 1000} {
		for _, err := range c.WatchTransactions(t.Context(), from, Filter{}) {
			require.NoError(t, err)
			break
		}
		at, err := c.Position(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 70, at.Transactions)
	}
}

// lagging has a bid and an order at block 9. Its feeds are behind: they go by block 5 unless they are told of 9.
type lagging struct {
	apiconnect.UnimplementedVerifierServiceHandler
}

var block9 = &api.Position{Height: 9, Transactions: 70}

func (lagging) GetBook(context.Context, *api.GetBookRequest) (*api.GetBookResponse, error) {
	return &api.GetBookResponse{Position: block9, Bids: []*api.Level{{Price: 100, Lots: 2}}}, nil
}

func (lagging) WatchBook(_ context.Context, r *api.WatchBookRequest, stream *connect.ServerStream[api.WatchBookResponse]) error {
	change := &api.LevelChange{Side: api.OrderSide_ORDER_SIDE_BUY, Price: 99, Lots: 1}
	if r.Height < block9.Height {
		change.Lots = 7
	}
	return stream.Send(&api.WatchBookResponse{Next: 70, Height: max(5, r.Height), Reset_: r.AllowReset, Changes: []*api.LevelChange{change}})
}

func (lagging) ListOrders(context.Context, *api.ListOrdersRequest) (*api.ListOrdersResponse, error) {
	return &api.ListOrdersResponse{Position: block9}, nil
}

func (lagging) WatchOrders(_ context.Context, _ *api.WatchOrdersRequest, stream *connect.ServerStream[api.WatchOrdersResponse]) error {
	_ = stream.Send(&api.WatchOrdersResponse{Next: 80, Height: 20, CatchingUp: true, Events: []*api.OrderEvent{{Kind: "rested", Lots: 5}}})
	return stream.Send(&api.WatchOrdersResponse{Next: 90, Height: 30, Events: []*api.OrderEvent{{Kind: "ended", Lots: 5}}})
}

func TestAFollowedBookNamesItsBlockAndTakesAReset(t *testing.T) { // READ-8
	c := among(t, handler(apiconnect.NewVerifierServiceHandler(lagging{})))
	for book, err := range c.FollowBook(t.Context(), 0) {
		require.NoError(t, err)
		require.Equal(t, []Level{{Price: 99, Lots: 1}}, book.Bids)
		break
	}
}

func TestFollowedOrdersWaitForTheFeedToCatchUp(t *testing.T) { // READ-8
	c := among(t, handler(apiconnect.NewVerifierServiceHandler(lagging{})))
	for open, err := range c.FollowOrders(t.Context(), 0) {
		require.NoError(t, err)
		require.Empty(t, open.Orders)
		if open.Height != block9.Height {
			require.Len(t, open.Events, 2)
			break
		}
	}
}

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

package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
)

// patchy is a verifier that keeps only some transactions. With no time, it is of a release that knew no dated reads.
type patchy struct {
	apiconnect.UnimplementedVerifierServiceHandler
	kept   []uint64
	timeMs int64
}

func (p patchy) handler() http.Handler {
	_, handler := apiconnect.NewVerifierServiceHandler(p)
	return handler
}

func (p patchy) WatchTransactions(_ context.Context, r *api.WatchTransactionsRequest, stream *connect.ServerStream[api.WatchTransactionsResponse]) error {
	for next := r.GetFrom(); slices.Contains(p.kept, next); next++ {
		if err := stream.Send(&api.WatchTransactionsResponse{Next: next + 1}); err != nil {
			return err
		}
	}
	return connect.NewError(connect.CodeOutOfRange, errors.New("it lacks that"))
}

func (p patchy) GetStatement(context.Context, *api.GetStatementRequest) (*api.GetStatementResponse, error) {
	return &api.GetStatementResponse{TimeMs: p.timeMs}, nil
}

func TestAFeedGoesBackToAVerifierThatLackedAnEarlierPlace(t *testing.T) { // LV111
	c := among(t, patchy{kept: []uint64{1, 3}}.handler(), patchy{kept: []uint64{0, 2}}.handler())
	var reached []uint64
	for m, err := range c.WatchTransactions(t.Context(), 0, Filter{}) {
		if !IsDropped(err) {
			reached = append(reached, m.GetNext())
		}
	}
	require.Equal(t, []uint64{1, 2, 3, 4}, reached)
}

func TestADatedReadPassesOverAVerifierThatIsTooOld(t *testing.T) { // LV112
	read := func(nodes ...http.Handler) (failure error) {
		for _, err := range among(t, nodes...).StatementIn(t.Context(), 1, Span{Since: time.Now()}) {
			failure = err
		}
		return failure
	}
	require.NoError(t, read(patchy{}.handler(), patchy{timeMs: 5}.handler()))
	require.ErrorIs(t, read(patchy{}.handler(), patchy{}.handler()), errOldVerifier)
}

func TestShortLivedFeedsLeaveAFrozenVerifier(t *testing.T) { // CL255
	c := among(t, frozen, patchy{kept: []uint64{0}}.handler())
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	for _, err := range c.WatchTransactions(ctx, 0, Filter{}) {
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	require.EqualValues(t, 1, c.verifiers.turn.Load())
}

package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
)

func TestAReadSaysWhichHeightIsOnlyASequencersWord(t *testing.T) { // LV6
	c := new(Client)
	c.saw(9)
	require.Nil(t, c.atLeast().VerifiedHeight)
	c.reported.Store(77)
	at := c.atLeast()
	require.Equal(t, []uint64{77, 9}, []uint64{at.Height, at.GetVerifiedHeight()})
}

// boaster names a far block once, and is then an honest verifier of a ledger with nine.
type boaster struct {
	apiconnect.UnimplementedVerifierServiceHandler
	lied atomic.Bool
}

func (b *boaster) GetEscrow(_ context.Context, r *api.GetEscrowRequest) (*api.GetEscrowResponse, error) {
	if !b.lied.Swap(true) {
		return &api.GetEscrowResponse{Position: &api.Position{Height: 1e9}}, nil
	} else if at := r.AtLeast; at.GetVerifiedHeight() > 9 || at.VerifiedHeight == nil && at.Height > 9 {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("not yet"))
	}
	return &api.GetEscrowResponse{Position: block9}, nil
}

func TestOneFalseHeightFromAVerifierStopsNoRead(t *testing.T) { // CL111
	c := among(t, handler(apiconnect.NewVerifierServiceHandler(new(boaster))))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, height := range []uint64{1e9, 9} {
		_, err := c.Position(ctx)
		require.NoError(t, err)
		require.Equal(t, height, c.atLeast().Height)
	}
}

func (b *boaster) GetAccounts(context.Context, *api.GetAccountsRequest) (*api.GetAccountsResponse, error) {
	b.lied.Store(true)
	return &api.GetAccountsResponse{Position: &api.Position{Height: 1e9}, Accounts: []*api.GetAccountResponse{{}}}, nil
}

func TestOneFalseHeightInASharedReadStopsNoOther(t *testing.T) { // CL111
	c := among(t, handler(apiconnect.NewVerifierServiceHandler(new(boaster))))
	c.askMerged(new(mergedRead))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := c.Position(ctx)
	require.NoError(t, err)
}

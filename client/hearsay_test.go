package client

import (
	"context"
	"errors"
	"net/http"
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

// teller is a verifier whose test says where it is. At block 0 it is down.
type teller struct {
	apiconnect.UnimplementedVerifierServiceHandler
	height, transactions atomic.Uint64
	asked                chan *api.Position // gets each floor that it refuses, if there is room
}

func tellers(t *testing.T, heights ...uint64) (c *Client, nodes []*teller) {
	var handlers []http.Handler
	for i, height := range heights {
		nodes = append(nodes, &teller{asked: make(chan *api.Position, 8)})
		nodes[i].height.Store(height)
		handlers = append(handlers, handler(apiconnect.NewVerifierServiceHandler(nodes[i])))
	}
	return among(t, handlers...), nodes
}

func (v *teller) GetVerifierStatus(context.Context, *api.GetVerifierStatusRequest) (*api.GetVerifierStatusResponse, error) {
	return &api.GetVerifierStatusResponse{Position: &api.Position{Height: v.height.Load()}}, nil
}

func (v *teller) GetEscrow(_ context.Context, r *api.GetEscrowRequest) (*api.GetEscrowResponse, error) {
	at, floor := &api.Position{Height: v.height.Load(), Transactions: v.transactions.Load()}, r.AtLeast.Height
	if r.AtLeast.VerifiedHeight != nil {
		floor = *r.AtLeast.VerifiedHeight
	}
	if at.Height > 0 && at.Height >= floor && at.Transactions >= r.AtLeast.Transactions {
		return &api.GetEscrowResponse{Position: at}, nil
	}
	select {
	case v.asked <- r.AtLeast:
	default:
	}
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("not yet"))
}

func (v *teller) WatchTrades(_ context.Context, _ *api.WatchTradesRequest, stream *connect.ServerStream[api.WatchTradesResponse]) error {
	return stream.Send(&api.WatchTradesResponse{Height: v.height.Load(), Next: v.transactions.Load()})
}

func wantHeight(t *testing.T, c *Client, height uint64) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	at, err := c.Position(ctx)
	require.NoError(t, err)
	require.Equal(t, height, at.Height)
	for c.witnesses.asking.Load() {
		time.Sleep(time.Millisecond)
	}
}

func TestAVerifierThatKeepsNamingFalseHeightsStopsNoReadAtAnother(t *testing.T) { // CL111
	c, nodes := tellers(t, 1e9, 9)
	for range 4 {
		wantHeight(t, c, nodes[0].height.Add(confirmBlocks))
	}
	nodes[0].height.Store(0)
	wantHeight(t, c, 9)
	require.EqualValues(t, 9, c.atLeast().Height)
}

func TestAFeedsFalsePositionStopsNoReadAtAnother(t *testing.T) { // CL111
	for _, height := range []uint64{9, 1e9} {
		c, nodes := tellers(t, height, 9)
		c.saw(9)
		nodes[0].transactions.Store(1e12)
		for _, err := range c.WatchTrades(t.Context(), 0, Filter{}) {
			require.NoError(t, err)
			break
		}
		nodes[0].height.Store(0)
		wantHeight(t, c, 9)
		require.Equal(t, []uint64{9, 0}, []uint64{c.atLeast().Height, c.atLeast().Transactions})
	}
}

func TestAReadWaitsForAHeightThatTwoVerifiersHadReached(t *testing.T) {
	c, nodes := tellers(t, 100, 110)
	for _, height := range []uint64{100, 100, 110, 110} {
		nodes[0].height.Store(height)
		wantHeight(t, c, height)
	}
	nodes[0].height.Store(0)
	nodes[1].height.Store(9)
	go func() {
		for at := range nodes[1].asked {
			if at.VerifiedHeight != nil {
				break
			}
		}
		nodes[1].height.Store(111)
	}()
	c.fed.Store(1) // so that it has something to doubt
	wantHeight(t, c, 111)
}

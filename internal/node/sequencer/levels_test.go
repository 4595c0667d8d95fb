package sequencer

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

func TestOnlyAFollowerServesTheBooks(t *testing.T) {
	t.Parallel()
	c := startSteadyCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	client := serve.NewClient()
	defer client.CloseIdleConnections()
	watch := func(node int) *connect.ServerStreamForClient[api.WatchLevelsResponse] {
		return must(apiconnect.NewLevelServiceClient(client, serve.URL(c.members[node].cfg.Listen)).WatchLevels(ctx, new(api.WatchLevelsRequest)))
	}
	leader, follower, _ := c.roles()
	refused := watch(leader)
	require.False(t, refused.Receive())
	require.ErrorContains(t, refused.Err(), errLeads.Error())

	c.post(leader, c.sign(maker, 0, ask(1, 100)))
	stream := watch(follower)
	last, asks := c.post(leader, c.sign(maker, 1, ask(2, 101)))[0].Ticket, map[uint64]uint32{}
	for whole := uint64(0); whole < last; {
		require.True(t, stream.Receive(), stream.Err())
		for i, price := range stream.Msg().Prices {
			asks[price] = stream.Msg().Sides[i]
		}
		if !stream.Msg().More {
			whole = stream.Msg().Ticket
		}
	}
	require.Equal(t, map[uint64]uint32{100: 1, 101: 1}, asks)
}

func TestOnlyAFollowerServesAccountsAndTellsOfADeposit(t *testing.T) {
	t.Parallel()
	c := startSteadyCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	client := serve.NewClient()
	defer client.CloseIdleConnections()
	watch := func(node int) *connect.BidiStreamForClientSimple[api.WatchAccountsRequest, api.WatchAccountsResponse] {
		stream := must(apiconnect.NewLevelServiceClient(client, serve.URL(c.members[node].cfg.Listen)).WatchAccounts(ctx))
		context.AfterFunc(ctx, func() { _ = stream.CloseRequest() })
		_ = stream.Send(&api.WatchAccountsRequest{Watch: []*api.AccountWatch{{Account: 1}}}) // a refusal can come first
		return stream
	}
	leader, follower, _ := c.roles()
	_, err := watch(leader).Receive()
	require.ErrorContains(t, err, errLeads.Error())

	deposits := uint64(0)
	// A starved node can rightly end the feed at any time.
	for told := false; !told; {
		stream, had := watch(follower), uint64(0)
		for m, err := stream.Receive(); err == nil && m.Ended == "" && !told; m, err = stream.Receive() {
			if len(m.Snapshots) > 0 {
				had = m.Snapshots[0].Balances[0].Available
				c.sendToLedger("rich", &ledger.Inbox{Sequence: deposits, Deposits: []ledger.Deposit{{Account: 1, Amount: 5}}})
				deposits++
			} else if told = len(m.Changes) > 0; told {
				require.Equal(t, had+5, m.Changes[0].Balances[0].Available)
			}
		}
		require.NoError(t, errors.Join(ctx.Err(), stream.CloseRequest()))
	}
}

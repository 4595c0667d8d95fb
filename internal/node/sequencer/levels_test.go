package sequencer

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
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

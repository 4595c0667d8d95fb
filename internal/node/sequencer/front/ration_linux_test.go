package front

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// costlyFeeds always have another message, which takes a millisecond to make.
type costlyFeeds struct {
	apiconnect.UnimplementedLevelServiceHandler
	ration *Ration
	spent  atomic.Int64
}

func (f *costlyFeeds) WatchLevels(ctx context.Context, _ *api.WatchLevelsRequest, stream *connect.ServerStream[api.WatchLevelsResponse]) (err error) {
	for err == nil {
		_, err = Tell(ctx, f.ration, stream, func() *api.WatchLevelsResponse {
			f.spent.Add(int64(clock.Busy(func() {
				for began := time.Now(); time.Since(began) < time.Millisecond; {
					continue
				}
			})))
			return &api.WatchLevelsResponse{Ticket: 7}
		})
	}
	return err
}

func TestAnyNumberOfFeedsKeepToTheirShareOfTheCores(t *testing.T) { // SQ104
	const cores, readers, each = 0.05, 50, 2
	feeds, server := &costlyFeeds{ration: newRation(cores/float64(parallel.Cores()), time.Hour)}, serve.New(frame.ChainID{}, func() error { return nil })
	server.Service(apiconnect.NewLevelServiceHandler(feeds, serve.HandlerOptions(1<<10)))
	address, err := serve.FreeAddress()
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { _ = server.Run(ctx, serve.Config{Listen: address}) })

	client, began := apiconnect.NewLevelServiceClient(serve.NewClient(), serve.URL(address)), time.Now()
	var told atomic.Int64
	for range readers {
		running.Go(func() {
			for clock.Sleep(ctx, 10*time.Millisecond) { // until the port is open
				stream, err := client.WatchLevels(ctx, new(api.WatchLevelsRequest))
				for err == nil && stream.Receive() && stream.Msg().Ticket == 7 {
					told.Add(1)
				}
			}
		})
	}
	require.Eventually(t, func() bool { return told.Load() >= readers*each }, time.Minute, time.Millisecond)
	require.Less(t, float64(feeds.spent.Load()), 2*cores*float64(time.Since(began)+savedUp))
}

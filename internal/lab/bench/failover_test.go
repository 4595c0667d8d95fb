package bench

import (
	"context"
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

var (
	failoverBinary   = flag.String("quayside", "", "the command whose nodes BenchmarkPausedLeader runs")
	failoverGateways = flag.Int("gateways", 0, "how many gateways it has")
)

// BenchmarkPausedLeader finds the longest that any of twelve Go clients waits for `accepted`, while each leader in turn is paused:
//
//	go test ./internal/lab/bench -run '^$' -bench PausedLeader -benchtime 8x -args -quayside $PWD/bin/quayside
func BenchmarkPausedLeader(b *testing.B) {
	if *failoverBinary == "" {
		b.Skip("it needs -quayside")
	}
	const clients, pause = 12, 1500 * time.Millisecond
	population := workload.NewPopulation(1, clients)
	cluster, err := devnet.Start(b.Context(), devnet.Options{Dir: b.TempDir(), Binary: *failoverBinary,
		Ledgers: 1, Verifiers: 1, Gateways: *failoverGateways, Genesis: load.Genesis(2 * time.Second), Accounts: population.Opening()})
	require.NoError(b, err)
	defer cluster.Close()
	var senders sync.WaitGroup
	defer senders.Wait()
	ctx, stop := context.WithCancel(cluster.Context())
	defer stop()
	var mu sync.Mutex
	var longest, worst time.Duration
	for account := range uint64(clients) {
		user, err := client.New(cluster.Network)
		require.NoError(b, err)
		b.Cleanup(user.Close)
		signer, err := user.Signer(ctx, population.PrivateKey(account))
		require.NoError(b, err)
		senders.Go(func() {
			for ctx.Err() == nil {
				began := time.Now()
				sent, err := signer.Send(ctx, client.Transfer(0, 0, 1))
				if err == nil {
					err = sent.Accepted(ctx)
				}
				if err != nil && ctx.Err() == nil {
					b.Error(err)
					return
				}
				mu.Lock()
				longest = max(longest, time.Since(began))
				mu.Unlock()
			}
		})
	}
	var waits []time.Duration
	asked := apiconnect.NewSequencerServiceClient(call.NewClient(), call.URL(cluster.Sequencers[0]))
	for b.Loop() {
		status, err := asked.Status(ctx, new(api.SequencerStatusRequest))
		require.NoError(b, err)
		require.NotEmpty(b, status.Leader)
		for _, node := range cluster.Of(deploy.Sequencer) {
			if node.Name == status.Leader {
				node.Pause()
				time.Sleep(pause)
				node.Resume()
				time.Sleep(pause)
			}
		}
		mu.Lock()
		waits, worst, longest = append(waits, longest.Round(time.Millisecond)), max(worst, longest), 0
		mu.Unlock()
	}
	b.Log("the longest wait in each pause:", waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(worst.Seconds(), "longest-s")
}

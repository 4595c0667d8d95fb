package bench

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

var (
	recoveryBinary = flag.String("quayside", "", "the command whose nodes BenchmarkRecovery runs")
	recoverySeed   = flag.Uint64("seed", 1, "the seed of its accounts and traffic")
	recoveryCaps   = flag.String("caps", "110k", "its chain's caps")
	recoveryGates  = flag.Int("gateways", 2, "how many gateways it has")
	recoveryCores  = flag.Int("gateway-cores", 2, "the cores of each")
	recoveryLeader = flag.Int("sequencer-cores", 8, "the cores of each sequencer")
	recoverySteady = flag.Float64("steady", 70_000, "the transactions a second that go on throughout, 40% from one account")
	recoverySurge  = flag.Float64("surge", 200_000, "those that are added for a while")
	recoveryFor    = flag.Duration("for", 3*time.Minute, "how long that is")
)

const (
	// A sender is fully served when none of its transactions is refused, or waits servedWithin for `accepted`.
	servedWithin     = time.Second
	calmBefore, calm = 5 * time.Second, 25 * time.Second
	// Go clients never give up. The first sends heavyClient transactions at each tick, and the others one.
	goClients, heavyClient, clientTick = 64, 500, 100 * time.Millisecond
)

// BenchmarkRecovery overloads a cluster, and finds how long after that each kind of sender is fully served again.
// Most of the surge is streams that heed no advice past 200 ms, and the rest single requests that reconnect each second.
//
//	go test ./internal/lab/bench -run '^$' -bench Recovery -timeout 10m -args -quayside $PWD/bin/quayside
func BenchmarkRecovery(b *testing.B) {
	if *recoveryBinary == "" {
		b.Skip("it needs -quayside")
	}
	population, g := workload.NewPopulation(*recoverySeed, 300_000), load.Genesis(2*time.Second)
	size, err := genesis.SizeNamed(*recoveryCaps)
	require.NoError(b, err)
	g.Limits.UseSize(size)
	cluster, err := devnet.Start(b.Context(), devnet.Options{Dir: b.TempDir(), Binary: *recoveryBinary,
		Ledgers: 1, Verifiers: 1, Gateways: *recoveryGates, Genesis: g, Accounts: population.Opening(),
		Command: func(node *devnet.Node, cmd *exec.Cmd) {
			lowerVerifiers(node, cmd)
			if cores := map[deploy.Role]int{deploy.Gateway: *recoveryCores, deploy.Sequencer: *recoveryLeader}[node.Role]; cores > 0 {
				cmd.Env = append(cmd.Environ(), fmt.Sprint("GOMAXPROCS=", cores))
			}
		}})
	require.NoError(b, err)
	defer cluster.Close()

	start := time.Now().Add(10 * time.Second)
	surgeEnd := start.Add(calmBefore + *recoveryFor)
	steady := load.Config{Genesis: g, Population: population, Ledger: cluster.Ledger, Sequencers: cluster.Sequencers, Gateways: cluster.Gateways,
		Verifiers: cluster.Verifiers, Rate: *recoverySteady / 3, StartAt: start, Duration: calmBefore + *recoveryFor + calm,
		Skew: workload.Hot, Series: true, Connections: 32, Shards: 3, Reserved: goClients}
	streams := steady
	streams.Shard, streams.Rate, streams.StartAt = 1, *recoverySurge/(1-workload.HotSenderShare), start.Add(calmBefore)
	singles := streams
	singles.Shard, singles.Rate, singles.Single, singles.Connections, singles.Lifetime = 2, 3000, true, 500, time.Second

	var all sync.WaitGroup
	surging, stopSurge := context.WithDeadline(cluster.Context(), surgeEnd)
	defer stopSurge()
	for _, surge := range []load.Config{streams, singles} {
		all.Go(func() {
			_, err := load.Run(surging, surge)
			assert.ErrorIs(b, err, context.DeadlineExceeded)
		})
	}
	sending, stopClients := context.WithDeadline(cluster.Context(), surgeEnd.Add(calm))
	defer stopClients()
	lastSlow := make([]time.Time, goClients)
	for account := range lastSlow {
		user, err := client.New(cluster.Network)
		require.NoError(b, err)
		b.Cleanup(user.Close)
		signer, err := user.Signer(sending, population.PrivateKey(uint64(account)))
		require.NoError(b, err)
		count := 1
		if account == 0 {
			count = heavyClient
		}
		all.Go(func() { lastSlow[account] = keepPaying(sending, b, signer, count) })
	}
	result, err := load.Run(cluster.Context(), steady)
	all.Wait()
	require.NoError(b, err)
	require.NoError(b, result.Err())

	var lastShort time.Time
	for _, second := range result.Seconds {
		if second.GivenUp > 0 || second.AcceptedP99Ms >= float64(servedWithin.Milliseconds()) {
			lastShort = start.Add(time.Duration(second.At+1) * time.Second)
		}
	}
	after := func(t time.Time) float64 { return max(0, t.Sub(surgeEnd).Seconds()) }
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(after(lastShort), "s-for-streams")
	b.ReportMetric(after(lastSlow[0]), "s-for-heavy-client")
	b.ReportMetric(after(slices.MaxFunc(lastSlow[1:], time.Time.Compare)), "s-for-light-clients")
	b.ReportMetric(100*float64(result.GivenUp)/(*recoverySteady*recoveryFor.Seconds()), "%-of-steady-refused")
	status, err := apiconnect.NewSequencerServiceClient(call.NewClient(), call.URL(cluster.Sequencers[0])).Status(b.Context(), new(api.SequencerStatusRequest))
	require.NoError(b, err)
	b.ReportMetric((float64(status.AcceptedTicket)-*recoverySteady*(calmBefore+calm).Seconds())/recoveryFor.Seconds(), "served/s-in-surge")
}

// keepPaying sends count payments at each tick until ctx ends, and returns when it last had an answer that was slow.
func keepPaying(ctx context.Context, b *testing.B, signer *client.Signer, count int) (lastSlow time.Time) {
	payments := slices.Repeat([][]client.Op{{client.Transfer(0, 0, 1)}}, count)
	for clock.Sleep(ctx, clientTick) {
		began := time.Now()
		sent, err := signer.SendRecorded(ctx, payments, nil)
		if err == nil {
			err = sent[count-1].Accepted(ctx)
		}
		if time.Since(began) >= servedWithin {
			lastSlow = time.Now()
		}
		if err != nil && ctx.Err() == nil {
			b.Error(err)
			break
		}
	}
	return lastSlow
}

package chaos

import (
	"context"
	"flag"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

var (
	failoverBinary   = flag.String("quayside", "", "the command whose nodes BenchmarkSilentLeader runs")
	failoverGateways = flag.Int("gateways", 0, "how many gateways it has")
)

// BenchmarkSilentLeader finds the longest that any of twelve Go clients waits for `accepted`, while each leader in turn is paused or cut off:
//
//	go test ./internal/lab/chaos -run '^$' -bench SilentLeader -benchtime 8x -args -quayside $PWD/bin/quayside
func BenchmarkSilentLeader(b *testing.B) {
	if *failoverBinary == "" {
		b.Skip("it needs -quayside")
	}
	const clients, pause = 12, 1500 * time.Millisecond
	population, links := workload.NewPopulation(1, clients), newLinks(b.Context())
	defer links.close()
	cluster, err := devnet.Start(b.Context(), devnet.Options{Dir: b.TempDir(), Binary: *failoverBinary, Via: links.via,
		Ledgers: 1, Verifiers: 1, Gateways: *failoverGateways, Genesis: load.Genesis(2 * time.Second), Accounts: population.Opening()})
	require.NoError(b, err)
	defer cluster.Close()
	var senders sync.WaitGroup
	defer senders.Wait()
	ctx, stop := context.WithCancel(cluster.Context())
	defer stop()
	var mu sync.Mutex
	var longest time.Duration
	through := func(role deploy.Role) (addresses []string) {
		for _, node := range cluster.Of(role) {
			addresses = append(addresses, links.via("client", node.Name, node.Address))
		}
		return addresses
	}
	network := *cluster.Network
	network.Sequencers, network.Gateways = through(deploy.Sequencer), through(deploy.Gateway)
	for account := range uint64(clients) {
		user, err := client.New(&network)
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
	cut := func(match func(leader, from, to string) bool) func(*devnet.Node) func() {
		return func(leader *devnet.Node) func() {
			return links.impose(harm{cut: true}, func(from, to string) bool { return match(leader.Name, from, to) })
		}
	}
	isPeer := func(name string) bool { return strings.HasPrefix(name, string(deploy.Sequencer)) }
	for name, strike := range map[string]func(leader *devnet.Node) (heal func()){
		"paused": func(leader *devnet.Node) func() {
			leader.Pause()
			return leader.Resume
		},
		"cut-from-all": cut(func(leader, from, to string) bool { return from == leader || to == leader }),
		"cut-from-peers": cut(func(leader, from, to string) bool {
			return from == leader && isPeer(to) || to == leader && isPeer(from)
		}),
		"deaf": cut(func(leader, _, to string) bool { return to == leader }),
		"mute": cut(func(leader, from, _ string) bool { return from == leader }),
	} {
		b.Run(name, func(b *testing.B) {
			var waits []time.Duration
			for b.Loop() {
				leader, err := Leader(ctx, cluster)
				require.NoError(b, err)
				heal := strike(leader)
				time.Sleep(pause)
				heal()
				time.Sleep(pause)
				mu.Lock()
				waits, longest = append(waits, longest.Round(time.Millisecond)), 0
				mu.Unlock()
			}
			b.Log("the longest wait each time:", waits)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(slices.Max(waits).Seconds(), "longest-s")
		})
	}
}

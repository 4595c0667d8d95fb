package gateway

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/forward"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/news"
	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// willing is a leader that accepts everything at once, unless it is given a refusal.
type willing struct {
	refusal    job.Verdict
	population *workload.Population
	tickets    atomic.Uint64
}

func (w *willing) Order(j *job.Job) bool {
	last := w.tickets.Add(uint64(len(j.Txs)))
	for i := range j.Answers {
		j.Answers[i] = job.Answer{Verdict: job.Accepted, Number: last - uint64(len(j.Txs)-1-i)}
	}
	if w.refusal.Refused() {
		j.Fill(w.refusal)
	}
	j.LogID = 1
	j.Done(true)
	return true
}

func (w *willing) report(ask news.Ask) *news.Report {
	size := uint64(w.population.Size())
	r := &news.Report{Leading: true, Ready: true, Current: true, LogID: 1, Pressure: -1, KeyCount: size}
	r.Block.Signatures, r.Block.Bytes, r.Block.Work = 1<<21, 1<<30, 1<<30
	for index := ask.Keys; index < min(size, ask.Keys+news.MaxKeys); index++ {
		key := w.population.PublicKey(index)
		r.Keys = append(r.Keys, key[:]...)
	}
	if len(r.Keys) == 0 {
		time.Sleep(news.Every)
	}
	return r
}

// startGateway returns the address of a gateway whose only sequencer is leader.
func startGateway(t testing.TB, leader *willing) (address string, chain frame.ChainID) {
	g, dir := validatortest.Genesis(validatortest.Keys(1)), t.TempDir()
	text, err := g.Marshal()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, genesis.FileName), text, 0o600))
	require.NoError(t, keyfile.Write(filepath.Join(dir, home.KeyFile), validatortest.Key("gateway")))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	network, err := peer.New("s", validatortest.Key("s"), nil, g.ID().String())
	require.NoError(t, err)
	network.AdmitGuest(keyfile.Public(validatortest.Key("gateway")))
	network.HandleGuests(news.Protocol, func(ctx context.Context, conn net.Conn) { news.Serve(ctx, conn, leader.report) })
	network.HandleGuests(forward.GatewayProtocol, func(ctx context.Context, conn net.Conn) { forward.Serve(ctx, conn, leader, nil) })
	go network.Serve(t.Context(), listener)

	address, err = serve.FreeAddress()
	require.NoError(t, err)
	sequencer := Sequencer{Name: "s", Address: listener.Addr().String(), API: "none", Key: keyfile.Public(validatortest.Key("s"))}
	cfg := Config{Listen: address, Name: "g", Sequencers: []Sequencer{sequencer}, extraFresh: time.Hour}
	go func() { _ = Run(t.Context(), dir, cfg, slog.New(slog.DiscardHandler)) }() // the wait below fails with it
	client := apiconnect.NewSequencerServiceClient(call.NewClient(), call.URL(address))
	require.Eventually(t, func() bool {
		status, _ := client.Status(t.Context(), &api.SequencerStatusRequest{})
		return status.GetReady() && status.GetKeys() == uint64(leader.population.Size())
	}, time.Minute, 10*time.Millisecond)
	return address, g.ID()
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkAdmission sends all that a gateway takes, over real sockets. An iteration is one transaction, and
// its processor time includes the client's and that of the leader's end of the link. Try -benchtime 3000000x.
func BenchmarkAdmission(b *testing.B) {
	leader := &willing{population: workload.NewPopulation(1, 1_000_000)}
	address, chain := startGateway(b, leader)
	generator, err := leader.population.NewGenerator(workload.Config{Chain: chain, Mix: workload.Exchange})
	require.NoError(b, err)
	const batch, streams, window, lines = 256, 4, 32, 2000
	var signed [][]byte
	for range 1024 * batch {
		signed = append(signed, generator.Next(nil).Bytes)
	}
	var sent atomic.Int64
	next := func(count int) *api.SubmitRequest {
		first := (int(sent.Add(int64(count))) - count) / count * count % len(signed)
		return &api.SubmitRequest{ChainId: chain[:], Transactions: signed[first : first+count]}
	}
	measure := func(b *testing.B, clients int, send func(goal int64)) {
		began, accepted, goal := processorTime(), leader.tickets.Load(), sent.Load()+int64(b.N)
		var all sync.WaitGroup
		for range clients {
			all.Go(func() { send(goal) })
		}
		all.Wait()
		count := float64(leader.tickets.Load() - accepted)
		require.GreaterOrEqual(b, count, float64(b.N), "some were refused")
		b.ReportMetric(float64(processorTime()-began)/count, "cpu-ns/op")
	}
	b.Run("streams", func(b *testing.B) {
		measure(b, streams, func(goal int64) {
			stream, err := apiconnect.NewSequencerServiceClient(call.NewClient(), call.URL(address)).SubmitStream(b.Context())
			for out := 0; err == nil && (out > 0 || sent.Load() < goal); {
				if out < window && sent.Load() < goal {
					out, err = out+1, stream.Send(next(batch))
				} else {
					out--
					_, err = stream.Receive()
				}
			}
		})
	})
	b.Run("singles", func(b *testing.B) {
		measure(b, lines, func(goal int64) {
			line := &call.Line{Timeout: time.Minute}
			defer line.CloseIdleConnections()
			client := apiconnect.NewSequencerServiceClient(line, call.URL(address))
			for err := error(nil); err == nil && sent.Load() < goal; {
				_, err = client.Submit(b.Context(), next(1))
			}
		})
	})
}

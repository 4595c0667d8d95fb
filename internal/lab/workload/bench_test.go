package workload_test

import (
	"crypto/ed25519"
	"flag"
	"sync"
	"testing"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

var (
	accounts   = flag.Int("accounts", 3_000_000, "accounts in the benchmarks")
	population = sync.OnceValue(func() *workload.Population { return workload.NewPopulation(9, *accounts) })
)

func BenchmarkGenerateAndSign(b *testing.B) {
	g := generator(b, population(), workload.Config{Mix: workload.Exchange})
	buffer := make([]byte, 0, frame.MaxTxSize)
	b.ReportAllocs()
	for b.Loop() {
		g.Next(buffer)
	}
}

func BenchmarkStandardSign(b *testing.B) {
	key, message := seeded.PrivateKey(1, 1), make([]byte, 40)
	for b.Loop() {
		ed25519.Sign(key, message)
	}
}

// BenchmarkExecute times the rules alone, from a frame's bytes, on one core. An
// iteration is one transaction; give it millions, with -benchtime 3000000x.
func BenchmarkExecute(b *testing.B) {
	for _, mix := range []workload.Mix{workload.Transfers, workload.Exchange} {
		b.Run(string(mix), func(b *testing.B) { benchmarkExecute(b, mix, nil) })
		b.Run(string(mix)+"+events", func(b *testing.B) { benchmarkExecute(b, mix, &exchange.Recorder{}) })
	}
}

func benchmarkExecute(b *testing.B, mix workload.Mix, recorder *exchange.Recorder) {
	h, shards := open(b, population()), shardsOf(b, population(), workload.Config{Mix: mix, Shards: 8})
	var frames [][]byte
	posted := 0
	for left := b.N; left > 0; {
		data := shards[len(frames)%len(shards)].Frame(left)
		signatures, _ := frame.Cost(frame.Sequenced, data)
		frames, posted, left = append(frames, data), posted+len(data), left-int(signatures)
	}
	h.Recorder = recorder
	b.ReportAllocs()
	b.ResetTimer()
	for _, data := range frames {
		h.Apply(frame.Placed{Bytes: data}, true)
		if recorder != nil {
			recorder.Reset()
		}
	}
	b.ReportMetric(float64(posted)/float64(b.N), "posted-B/tx")
}

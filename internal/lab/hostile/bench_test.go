package hostile

import (
	"encoding/json"
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/sys/clock"
)

var (
	benchAccounts = flag.Int("accounts", 100_000, "how many accounts the benchmark has")
	benchCaps     = flag.String("caps", "400k", "the named caps that its blocks fill")
	benchEdition  = flag.Uint("edition", exchange.Edition, "of the rules")
	benchSwell    = flag.Int("swell", 0, "the percentage of the state's room that it first uses up")
	benchWidth    = flag.Uint("width", 0, "the chain's, for the trick turns")
	benchTricks   = flag.String("tricks", "{}", `in JSON, such as {"turns": 512}`)
)

// arena is an attack with its state, as the flags describe them.
type arena struct {
	*Operator
	limits genesis.Limits
	store  *state.Store
}

func eachAttack(b *testing.B, run func(*testing.B, arena)) {
	size, err := genesis.SizeNamed(*benchCaps)
	require.NoError(b, err)
	limits := genesis.DefaultLimits()
	limits.UseSize(size)
	cfg := Config{Population: workload.NewPopulation(1, *benchAccounts), Setup: workload.Setup(), Resting: math.MaxInt, Swell: *benchSwell, Seed: 1}
	cfg.Setup.Edition, cfg.Setup.Width, cfg.ForgedEvery = uint32(*benchEdition), uint32(*benchWidth), 16
	require.NoError(b, json.Unmarshal([]byte(*benchTricks), &cfg.Tricks))
	for _, cfg.Attack = range Attacks() {
		b.Run(string(cfg.Attack), func(b *testing.B) {
			o, err := New(cfg)
			require.NoError(b, err)
			store := state.New()
			_, err = exchange.Open(store, cfg.Setup, cfg.Population.Opening())
			require.NoError(b, err)
			require.NoError(b, o.Prepare(b.Context(), store))
			run(b, arena{o, limits, store})
		})
	}
}

// draftBlock leaves a full one in the operator's drafts.
func (a arena) draftBlock() { a.Draft(ledger.FloorLimit(a.limits), a.limits.Floor.Bytes) }

// BenchmarkAttack times the executor alone, as a verifier runs it, with no signature made or checked. An iteration is a block. It reports
// nanoseconds for a unit of declared work, which in turns is the span, and leaves out the first two blocks, which fill the books.
func BenchmarkAttack(b *testing.B) {
	eachAttack(b, func(b *testing.B, o arena) {
		x := execute.NewLaned(o.store)
		x.Cores = 2
		var recorder exchange.Recorder
		height, journal := uint64(2), 0
		block := func() float64 {
			height++
			o.draftBlock()
			took, bytes := timeDrafts(x, o.drafts, height, &recorder)
			journal += bytes
			return float64(took) / float64(o.limits.Floor.Work)
		}
		block()
		block()
		journal = 0
		var times []float64
		for b.Loop() {
			times = append(times, block())
		}
		slices.Sort(times)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(times[0], "least-ns/unit")
		b.ReportMetric(times[len(times)/2], "median-ns/unit")
		b.ReportMetric(times[len(times)-1], "most-ns/unit")
		b.ReportMetric(float64(journal/len(times)>>20), "journal-MiB")
	})
}

func timeDrafts(x *execute.Executor, drafts []draft, height uint64, recorder *exchange.Recorder) (took time.Duration, journalBytes int) {
	const stretch = 64
	frames, authentic := make([]frame.Placed, len(drafts)), make([]bool, len(drafts))
	for i := range drafts {
		frames[i], authentic[i] = frame.Placed{Kind: frame.Sequenced, First: i == 0, Height: height, Bytes: drafts[i].forge()}, !drafts[i].forged
	}
	recorder.Reset()
	var journal state.Journal
	for some := range slices.Chunk(frames, stretch) {
		run := x.Run
		if x.IsHeavy(some) {
			run = x.RunApart
		}
		var pieces []*state.Wave
		took += clock.Busy(func() { pieces = run(some, authentic, recorder) })
		authentic = authentic[len(some):]
		for _, piece := range pieces {
			journal = piece.AppendTo(journal[:0])
			journalBytes += len(journal)
		}
	}
	return took, journalBytes
}

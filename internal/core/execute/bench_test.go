package execute

import (
	"encoding/json"
	"flag"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

var (
	benchAccounts = flag.Int("accounts", 100_000, "how many accounts the benchmarks have")
	coreList      = flag.String("cores", "1,2,3", "the numbers of cores that BenchmarkRun compares")
)

// BenchmarkRun times blocks of ten waves, with events recorded and the waves cut. Each number of cores has its own
// executor, and each block is run by all in turn, so that a machine's moods fall on all alike. It reports medians.
func BenchmarkRun(b *testing.B) {
	var benchCores []int
	require.NoError(b, json.Unmarshal([]byte("["+*coreList+"]"), &benchCores))
	population := workload.NewPopulation(1, *benchAccounts)
	for _, traffic := range []struct {
		name   string
		config workload.Config
	}{
		{"exchange", workload.Config{Mix: workload.Exchange}},
		{"hot", workload.Config{Mix: workload.Exchange, Skew: workload.Hot}},
		{"transfers", workload.Config{Mix: workload.Transfers}},
	} {
		b.Run(traffic.name, func(b *testing.B) {
			traffic.config.OpsPerTx, traffic.config.Edition = 1, exchange.Edition
			generator, err := population.NewGenerator(traffic.config)
			require.NoError(b, err)
			store := state.New()
			_, err = exchange.Open(store, workload.Setup(), population.Opening())
			require.NoError(b, err)
			executors := executorsOn(store, benchCores)
			var recorder exchange.Recorder
			times, spent := make([][]float64, len(benchCores)), make([][]float64, len(benchCores))
			round := func() {
				frames := nextBlock(generator)
				for i, x := range executors {
					wall, cpu := timeFrames(x, frames, &recorder)
					times[i], spent[i] = append(times[i], wall), append(spent[i], cpu)
				}
			}
			for range 3 { // the books fill
				round()
			}
			clear(times)
			clear(spent)
			for b.Loop() {
				round()
			}
			for i := range times {
				b.ReportMetric(median(times[i]), fmt.Sprintf("ns/operation-on-%d", benchCores[i]))
				b.ReportMetric(median(spent[i]), fmt.Sprintf("cpu-ns/operation-on-%d", benchCores[i]))
			}
		})
	}
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func executorsOn(store *state.Store, cores []int) []*Executor {
	executors := make([]*Executor, len(cores))
	for i := range cores {
		executors[i] = NewLaned(store.Copy())
		executors[i].Cores = cores[i]
	}
	return executors
}

func nextBlock(generator *workload.Generator) []frame.Placed {
	frames := make([]frame.Placed, 10*stageFrames)
	for i := range frames {
		frames[i] = frame.Placed{Height: 2, Bytes: generator.Frame(frame.MaxSignatures)}
	}
	frames[0].First = true
	return frames
}

// timeFrames returns the nanoseconds for an operation.
func timeFrames(x *Executor, frames []frame.Placed, recorder *exchange.Recorder) (wall, cpu float64) {
	authentic := slices.Repeat([]bool{true}, stageFrames)
	recorder.Reset()
	start, cpuBefore := time.Now(), cpuTime()
	for wave := range slices.Chunk(frames, stageFrames) {
		for _, piece := range x.Run(wave, authentic, recorder) {
			piece.Discard()
		}
	}
	ops := float64(len(recorder.Outcomes))
	return float64(time.Since(start)) / ops, float64(cpuTime()-cpuBefore) / ops
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkUnpaid times frames that are full of the shortest operation and declare no work.
func BenchmarkUnpaid(b *testing.B) {
	for _, cores := range []int{1, 3} {
		b.Run(fmt.Sprint("cores=", cores), func(b *testing.B) {
			v := twoMarkets(b, 1)
			x := NewLaned(v.opening.Copy())
			x.Cores = cores
			ops := slices.Repeat([]frame.Op{{Kind: frame.CancelAll}}, frame.MaxOps)
			frames, authentic := make([]frame.Placed, stageFrames), slices.Repeat([]bool{true}, stageFrames)
			var recorder exchange.Recorder
			for b.Loop() {
				b.StopTimer()
				for i := range frames {
					txs := make([][]byte, 29)
					for n := range txs {
						txs[n] = v.tx(0, ops...)
					}
					frames[i] = sequenced(0, txs...)
				}
				recorder.Reset()
				b.StartTimer()
				x.Run(frames, authentic, &recorder)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(recorder.Outcomes)), "ns/operation")
		})
	}
}

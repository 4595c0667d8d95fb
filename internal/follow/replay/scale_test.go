package replay

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"syscall"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// The defaults are a full window at 40,000 transactions a second, under the largest attack that the game hears.
var (
	fullAccounts = flag.Int("accounts", 3_000_000, "for BenchmarkFullWindow")
	fullBatches  = flag.Uint64("batches", 20, "for BenchmarkFullWindow")
	fullBlockTxs = flag.Int("block-txs", 80_000, "for BenchmarkFullWindow")
	fullDuels    = flag.Int("duels", 511, "for BenchmarkFullWindow")
)

const (
	fullBatchBlocks = 15
	fullShards      = 8
)

type fullChain struct {
	*Engine
	generators [fullShards]*workload.Generator
	height     uint64
	txs        int
	// Each block is timed from its bytes to the end of its survey.
	slowest, wall, cpu time.Duration
}

func (c *fullChain) advance() {
	frames := make([]frame.Placed, *fullBlockTxs/frame.MaxSignatures)
	parallel.For(fullShards, func(shard int) {
		for i := shard; i < len(frames); i += fullShards {
			frames[i] = frame.Placed{First: i == 0, Height: c.height + 1, Bytes: c.generators[shard].Frame(frame.MaxSignatures)}
		}
	})
	for _, f := range frames {
		signatures, _ := frame.Cost(f.Kind, f.Bytes)
		c.txs += int(signatures)
	}
	c.height++
	start, cpu := time.Now(), cpuTime()
	pprof.Do(context.Background(), pprof.Labels("stage", "replay"), func(context.Context) {
		must(0, c.Apply(c.Prepare(c.height, frames), nil, nil))
		if batch := c.height / fullBatchBlocks; c.height%fullBatchBlocks == 0 {
			must(c.Seal(batch))
			must(0, c.Checkpoint(batch, nil))
		}
	})
	c.mirror.surveying.Wait()
	c.slowest, c.wall, c.cpu = max(c.slowest, time.Since(start)), c.wall+time.Since(start), c.cpu+cpuTime()-cpu
}

// BenchmarkFullWindow takes a few minutes and several gigabytes of disk. Run it with -benchtime 1x.
func BenchmarkFullWindow(b *testing.B) {
	population, store, cfg := workload.NewPopulation(1, *fullAccounts), state.New(), Config{Dir: b.TempDir(), Chain: testChain}
	must(exchange.Open(store, workload.Setup(), population.Opening()))
	c := &fullChain{Engine: must(Create(cfg, store, Checkpoint{Root: store.Root()}))}
	for shard := range c.generators {
		c.generators[shard] = must(population.NewGenerator(workload.Config{Chain: testChain, Mix: workload.Exchange, Shard: shard, Shards: fullShards}))
	}
	for range *fullBatches * fullBatchBlocks {
		c.advance()
	}
	c.generators = [fullShards]*workload.Generator{}
	b.ReportMetric(c.slowest.Seconds(), "s/slowest-block")
	b.ReportMetric(c.wall.Seconds()/float64(c.height), "s/block")
	b.ReportMetric(float64(c.cpu)/float64(c.txs), "cpu-ns/tx")
	b.ReportMetric(float64(bytesOfFiles(cfg.Dir, "0*/*"))/float64(c.txs), "disk-B/tx")
	timed := func(what string, work func()) {
		start := time.Now()
		pprof.Do(context.Background(), pprof.Labels("stage", what), func(context.Context) { work() })
		b.ReportMetric(time.Since(start).Seconds(), "s/"+what)
		b.ReportMetric(float64(liveBytes()>>20), "MiB/after-"+what)
	}
	timed("close", func() { must(0, c.Close()) })
	timed("restart", func() { c.Engine = must(Open(cfg)) })
	defer c.Close()
	timed("final-state", func() { must(0, c.ReadFinal(func(Checkpoint, *state.Store) {})) })

	// The duels are each in a stretch of their own, and the batches are taken upwards, as package trace does.
	frames, roots := map[uint64][]uint32{}, map[uint64][]merkle.Hash{}
	timed("third-splits", func() {
		for batch := uint64(1); batch <= *fullBatches; batch++ {
			b, _ := c.catalog.batch(batch)
			random, stretches := rand.New(rand.NewPCG(batch, 0)), int(b.Frames)/StretchFrames
			for _, stretch := range random.Perm(stretches)[:min(stretches, *fullDuels/int(*fullBatches)+1)] {
				frames[batch] = append(frames[batch], uint32(stretch*StretchFrames+1+random.IntN(StretchFrames-1)))
			}
			roots[batch] = must(c.FrameRoots(batch, frames[batch]))
		}
	})
	timed("witnesses", func() {
		for batch := uint64(1); batch <= *fullBatches; batch++ {
			for i, w := range must(c.Witnesses(batch, frames[batch])) {
				after, _ := c.KnownRoot(batch, frames[batch][i]+1)
				if w.State.Root() != roots[batch][i] || i%16 == 0 && runOn(w, true) != after {
					b.Errorf("the witness of batch %d, frame %d is wrong", batch, frames[batch][i])
				}
			}
		}
	})
	timed("one-witness", func() { must(c.Witnesses(1+*fullBatches/2, []uint32{1})) })
}

func bytesOfFiles(dir, pattern string) (size int64) {
	for _, name := range must(filepath.Glob(filepath.Join(dir, pattern))) {
		if info, err := os.Stat(name); err == nil {
			size += info.Size()
		}
	}
	return size
}

func liveBytes() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

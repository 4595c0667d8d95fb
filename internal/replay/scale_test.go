package replay

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/state"
	"github.com/tidewell/quayside/internal/workload"
)

// A full window at 40,000 transactions a second, under the largest attack that the game hears.
const (
	fullAccounts    = 3_000_000
	fullBatches     = 20
	fullBatchBlocks = 15
	fullBlockTxs    = 80_000
	fullBlockTime   = 2 * time.Second
	fullDuels       = 511
)

type fullChain struct {
	*Engine
	generator *workload.Generator
	height    uint64
	slowest   time.Duration // of any block, with its seal
}

func (c *fullChain) advance() {
	var frames []frame.Placed
	for txs := 0; txs < fullBlockTxs; {
		data := c.generator.Frame(frame.MaxSignatures)
		signatures, _ := frame.Cost(frame.Sequenced, data)
		frames, txs = append(frames, frame.Placed{First: txs == 0, Bytes: data}), txs+int(signatures)
	}
	c.height++
	start := time.Now()
	must(0, c.Apply(c.Prepare(c.height, frames), nil, nil))
	if batch := c.height / fullBatchBlocks; c.height%fullBatchBlocks == 0 {
		must(c.Seal(batch))
		defer func() { must(0, c.Checkpoint(batch, nil)) }()
	}
	c.slowest = max(c.slowest, time.Since(start))
}

// BenchmarkFullWindow takes a few minutes and several gigabytes of disk. Run it with -benchtime 1x.
func BenchmarkFullWindow(b *testing.B) {
	population, store, cfg := workload.NewPopulation(1, fullAccounts), state.New(), Config{Dir: b.TempDir(), Chain: testChain}
	must(rules.Open(store, workload.Setup(), population.Opening()))
	c := &fullChain{
		Engine:    must(Create(cfg, store, Checkpoint{Root: store.Root()})),
		generator: must(population.NewGenerator(workload.Config{Chain: testChain, Mix: workload.Exchange})),
	}
	for range fullBatches * fullBatchBlocks {
		c.advance()
	}
	b.ReportMetric(c.slowest.Seconds(), "s/slowest-block")
	timed := func(unit string, work func()) {
		start := time.Now()
		work()
		b.ReportMetric(time.Since(start).Seconds(), unit)
	}

	timed("s/survey-left", func() { inEveryBatch(func(n uint64) { must(c.FrameRoots(n)) }) })
	must(0, c.Close())
	timed("s/restart", func() { c.Engine, c.slowest = must(Open(cfg)), 0 })
	defer c.Close()
	timed("s/final-state", func() { must(0, c.ReadFinal(func(Checkpoint, *state.Store) {})) })

	disputed, replaying := make(chan struct{}), sync.WaitGroup{}
	replaying.Go(func() {
		for tick := time.Tick(fullBlockTime); ; c.advance() {
			select {
			case <-tick:
			case <-disputed:
				return
			}
		}
	})
	var roots [fullBatches + 1][]merkle.Hash
	timed("s/all-frame-roots", func() { inEveryBatch(func(n uint64) { roots[n] = must(c.FrameRoots(n)) }) })
	var checks []func()
	timed("s/all-witnesses", func() {
		inEveryBatch(func(n uint64) { checks = append(checks, fetchWitnesses(b, c.Engine, n, roots[n])) })
	})
	timed("s/one-witness", func() { must(c.Witnesses(fullBatches/2, []uint32{1})) })
	close(disputed)
	replaying.Wait()
	b.ReportMetric(c.slowest.Seconds(), "s/slowest-disputed-block")
	reportFootprint(b, cfg.Dir)
	for _, check := range checks {
		check()
	}
}

// inEveryBatch goes upwards, as package trace does.
func inEveryBatch(work func(batch uint64)) {
	for batch := range uint64(fullBatches) {
		work(batch + 1)
	}
}

func fetchWitnesses(b *testing.B, e *Engine, batch uint64, roots []merkle.Hash) (check func()) {
	frames := make([]uint32, fullDuels/fullBatches+1)
	for i, f := range rand.New(rand.NewPCG(batch, 0)).Perm(len(roots) - 1)[:len(frames)] {
		frames[i] = uint32(f)
	}
	witnesses := must(e.Witnesses(batch, frames))
	return func() {
		for i, w := range witnesses {
			if w.State.Root() != roots[frames[i]] || runOn(w, true) != roots[frames[i]+1] {
				b.Errorf("the witness of batch %d, frame %d is wrong", batch, frames[i])
			}
		}
	}
}

func reportFootprint(b *testing.B, dir string) {
	var size int64
	for _, name := range must(filepath.Glob(filepath.Join(dir, "*"))) {
		if info, err := os.Stat(name); err == nil {
			size += info.Size()
		}
	}
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(size>>20), "MiB/disk")
	b.ReportMetric(float64(usage.Maxrss>>10), "MiB/peak-memory") // on Linux
}

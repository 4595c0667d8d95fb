package replay

import (
	"cmp"
	"context"
	"flag"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/core/state"
	attacks "github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/sys/gctune"
)

// The defaults are a full window at 40,000 transactions a second, and 200 liars.
var (
	fullAccounts = flag.Int("accounts", 3_000_000, "for BenchmarkFullWindow")
	fullBatches  = flag.Uint64("batches", 20, "for BenchmarkFullWindow")
	fullBlocks   = flag.Uint64("batch-blocks", 15, "for BenchmarkFullWindow")
	fullBlockTxs = flag.Uint64("block-txs", 80_000, "for BenchmarkFullWindow")
	fullDuels    = flag.Int("duels", 216, "for BenchmarkFullWindow")
	fullAttack   = flag.String("attack", "", "for BenchmarkFullWindow: fill each block as this hostile operator")
	fullCaps     = flag.String("caps", "400k", "for BenchmarkFullWindow, with -attack")
	fullEdition  = flag.Uint("edition", exchange.Edition, "for BenchmarkFullWindow: of the rules")
	fullSwell    = flag.Int("swell", 0, "for BenchmarkFullWindow: the percentage of the state's room that is used first")
	fullTurns    = flag.Int("turns", 0, "for BenchmarkFullWindow, with -attack: the span of its turns")
	fullCold     = flag.Bool("cold", false, "for BenchmarkFullWindow: drop the files from the page cache before each step")
	fullDeep     = flag.Bool("deep", false, "for BenchmarkFullWindow and BenchmarkFarMoves: cross journals as if there were terabytes of them")
	fullDir      = flag.String("dir", "", "for BenchmarkFullWindow: keep the window here, and use the one that is there")
)

const (
	fullShards = 8
	loneMoves  = 8
)

func fullConfig() Config {
	cfg := Config{Dir: *fullDir, Chain: testChain}
	if *fullDeep {
		cfg.deepBytes = 1
	}
	return cfg
}

// traffic returns what gives each block's frames. A hostile operator first prepares the opening state.
func traffic(population *workload.Population, setup exchange.Setup, opening *state.Store) func() [][]byte {
	named, err := genesis.SizeNamed(*fullCaps)
	if err != nil {
		named = must(genesis.LongSizeNamed(setup.Edition, *fullCaps))
	}
	txs, size := *fullBlockTxs, named.Floor
	operator := must(attacks.New(attacks.Config{
		Chain: testChain, Population: population, Setup: setup, Attack: cmp.Or(attacks.Attack(*fullAttack), attacks.Cancels),
		Resting: math.MaxInt, Swell: *fullSwell, ForgedEvery: 1, Turns: *fullTurns,
	}))
	must(0, operator.Prepare(context.Background(), opening))
	if *fullAttack != "" {
		return func() [][]byte {
			return operator.Next(ledger.Load{Frames: size.Frames, Signatures: size.Signatures, Work: size.Work}, size.Bytes)
		}
	}
	var generators [fullShards]*workload.Generator
	for shard := range generators {
		generators[shard] = must(population.NewGenerator(workload.Config{Chain: testChain, Mix: workload.Exchange, Shard: shard, Shards: fullShards}))
		generators[shard].Resume(exchange.NewView(opening))
	}
	return func() [][]byte {
		frames := make([][]byte, max(1, txs/frame.MaxSignatures))
		parallel.For(fullShards, func(shard int) {
			for i := shard; i < len(frames); i += fullShards {
				frames[i] = generators[shard].Frame(min(int(txs), frame.MaxSignatures))
			}
		})
		return frames
	}
}

// stopwatch adds up the time of a step, which profiles show as a label.
type stopwatch struct {
	step               string
	laps               int
	wall, cpu, slowest time.Duration
}

func (s *stopwatch) time(work func()) *stopwatch {
	start, cpu := time.Now(), cpuTime()
	pprof.Do(context.Background(), pprof.Labels("step", s.step), func(context.Context) { work() })
	s.laps, s.wall, s.cpu, s.slowest = s.laps+1, s.wall+time.Since(start), s.cpu+cpuTime()-cpu, max(s.slowest, time.Since(start))
	return s
}

func (s *stopwatch) report(b *testing.B) {
	b.ReportMetric(s.wall.Seconds()/float64(s.laps), "s/"+s.step)
	b.ReportMetric(s.cpu.Seconds()/float64(s.laps), "cpu-s/"+s.step)
	if s.laps > 1 {
		b.ReportMetric(s.slowest.Seconds(), "s/slowest-"+s.step)
	}
}

// fillWindow times each block from its bytes to the end of its survey.
func fillWindow(b *testing.B, cfg Config) {
	population, store := workload.NewPopulation(1, *fullAccounts), state.New()
	setup := workload.Setup()
	setup.Edition = uint32(*fullEdition)
	must(exchange.Open(store, setup, population.Opening()))
	next := traffic(population, setup, store)
	store = store.CopyCells() // preparing may have given it lanes, and then every root would hash all of it
	e := must(Create(cfg, store, Checkpoint{Root: store.Root()}))
	blocks, txs := &stopwatch{step: "block"}, 0
	for height := uint64(1); height <= *fullBatches**fullBlocks; height++ {
		var frames []frame.Placed
		for i, data := range next() {
			signatures, _ := frame.Cost(frame.Sequenced, data)
			frames, txs = append(frames, frame.Placed{First: i == 0, Height: height + 1, Bytes: data}), txs+int(signatures)
		}
		blocks.time(func() {
			must(0, e.Apply(e.Prepare(height, frames), nil, nil))
			if batch := height / *fullBlocks; height%*fullBlocks == 0 {
				must(e.Seal(batch))
				must(0, e.Checkpoint(batch, nil))
			}
			e.mirror.surveying.Wait()
			settle(b, e)
		})
	}
	must(0, e.Close())
	blocks.report(b)
	bytes := map[string]int64{}
	eachFile(cfg.Dir, func(path string, size int64) { bytes[filepath.Ext(path)] += size })
	for _, kind := range []string{".frames", ".journal", ".image"} {
		b.ReportMetric(float64(bytes[kind])/float64(txs), "B/tx"+kind)
	}
}

// BenchmarkFullWindow takes a few minutes and several gigabytes of disk. Run it with -benchtime 1x.
func BenchmarkFullWindow(b *testing.B) {
	gctune.Keep(b.Context())
	cfg := fullConfig()
	if cfg.Dir == "" {
		cfg.Dir = b.TempDir()
	}
	if found, _ := os.ReadDir(cfg.Dir); len(found) == 0 {
		fillWindow(b, cfg)
	}
	must(0, os.RemoveAll(filepath.Join(cfg.Dir, "answers")))
	cool := func() {
		if *fullCold {
			eachFile(cfg.Dir, func(path string, _ int64) { dropFromCache(b, path) })
		}
	}
	step := func(name string, work func()) {
		liveBytes()
		cool()
		(&stopwatch{step: name}).time(work).report(b)
		b.ReportMetric(float64(liveBytes()>>20), "MiB/"+name)
	}
	var e *Engine
	step("restart", func() {
		e = must(Open(cfg))
		must(0, e.ReadFinal(func(Checkpoint, *state.Store) {}))
	})
	defer e.Close()
	e.Hold(true)

	random, alone := rand.New(rand.NewPCG(1, 0)), &stopwatch{step: "lone-move"}
	for _, n := range random.Perm(loneMoves) {
		p := e.duels(random, 1+uint64(n)**fullBatches/loneMoves, 1)[0]
		cool()
		alone.time(func() { must(e.FrameRoots(p.batch, p.frames)) })
	}
	alone.report(b)

	var passes []pass
	for batch := range int(*fullBatches) {
		duelsThrough := func(batches int) int { return *fullDuels * batches / int(*fullBatches) }
		passes = append(passes, e.duels(random, uint64(batch+1), duelsThrough(batch+1)-duelsThrough(batch))...)
	}
	step("third-splits", func() {
		for _, p := range passes {
			must(e.FrameRoots(p.batch, p.frames))
		}
	})
	firsts := make([]Witness, min(len(passes), 16))
	step("witnesses", func() {
		for i := range passes {
			if found := must(e.Witnesses(passes[i].batch, passes[i].frames)); i < len(firsts) {
				firsts[i] = found[0]
			}
		}
	})
	for i, w := range firsts {
		after, _ := e.KnownRoot(passes[i].batch, passes[i].frames[0]+1)
		skipped := Witness{State: w.State.Clone(), Frame: w.Frame}
		if runOn(w, true) != after && runOn(skipped, false) != after {
			b.Errorf("the witness of batch %d, frame %d is wrong", passes[i].batch, passes[i].frames[0])
		}
	}
}

// pass is some rising frames of a batch, as many as package trace asks for at once.
type pass struct {
	batch  uint64
	frames []uint32
}

// duels puts each in a stretch of its own.
func (e *Engine) duels(random *rand.Rand, batch uint64, count int) (passes []pass) {
	all, _, _ := e.End(batch)
	var frames []uint32
	stretches := max(1, int(all)/StretchFrames)
	for _, stretch := range random.Perm(stretches)[:min(stretches, count)] {
		frames = append(frames, uint32(stretch*StretchFrames)+1+random.Uint32N(min(all, StretchFrames)-1))
	}
	slices.Sort(frames)
	for some := range slices.Chunk(frames, 32) {
		passes = append(passes, pass{batch, some})
	}
	return passes
}

func eachFile(dir string, use func(path string, size int64)) {
	must(0, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			use(path, info.Size())
		}
		return nil
	}))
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

package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/vector"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// ReplayConfig says what [Replay] measures.
type ReplayConfig struct {
	Accounts, Txs int
	OpsPerTx      int
	Mix           workload.Mix
	Skew          workload.Skew
	Edition       uint32 // of the rules
	Width         uint32 // of turns, or 0 for none
	Markets       int    // listed ones to trade in, or 0 for the founding ones
	// Hostile, if it has an attack, replaces Txs, OpsPerTx and Mix. Each of its blocks fills Block and BlockBytes.
	Hostile    hostile.Config
	Block      ledger.Load
	BlockBytes int
	Blocks     int // by default, 16
	Seed       uint64
	Profile    string // a file for the CPU profile of the timed part, or empty
	Progress   func(format string, args ...any)
}

// ReplayResult is what [Replay] measured.
type ReplayResult struct {
	TxPerS     float64 `json:"tx_per_s"`
	CPUUsPerTx float64 `json:"cpu_us_per_tx"`
	PeakRSSMB  int64   `json:"peak_rss_mb"` // also holds the traffic and the opening state, made beforehand

	Txs     int     `json:"txs"`
	OpsPerS float64 `json:"ops_per_s"`
	OKShare float64 `json:"ok_share"`
	// DeclaredWork is what the ledger counts, which for a turn is its span.
	DeclaredWork int `json:"declared_work"`
	UsedWork     int `json:"used_work"`
	// DiskMB is what the engine's files grew by, which a verifier keeps until the blocks are final.
	DiskMB     int64       `json:"disk_mb"`
	BytesPerTx float64     `json:"bytes_per_tx"`
	Seconds    float64     `json:"seconds"`   // from posted bytes to the last root
	DurableS   float64     `json:"durable_s"` // and on to its checkpoint
	BlockS     []float64   `json:"block_s"`   // from the end of each block to the end of the next
	Vector     bool        `json:"vector"`
	Cores      int         `json:"cores"`
	Seed       uint64      `json:"seed"`
	Root       merkle.Hash `json:"root"`
}

// Replay times a verifier's engine from posted bytes to the root, with events
// recorded and its files written as in production. It then checks the root
// against a plain run of the rules that shares none of the engine.
func Replay(ctx context.Context, cfg ReplayConfig) (ReplayResult, error) {
	if cfg.Accounts < 2 || cfg.Txs < 1 {
		return ReplayResult{}, fmt.Errorf("there must be at least 2 accounts and 1 transaction, not %d and %d", cfg.Accounts, cfg.Txs)
	}
	cfg.Progress("making %d accounts and their traffic, with seed %d", cfg.Accounts, cfg.Seed)
	posted, err := newPostedData(ctx, cfg)
	if err != nil {
		return ReplayResult{}, err
	}
	cfg.Progress("replaying %d transactions in %d blocks on %d cores", posted.txs, len(posted.blocks), runtime.GOMAXPROCS(0))
	result, err := posted.timeReplay(ctx, cfg.Profile)
	if err != nil {
		return result, err
	}
	result.Seed = cfg.Seed
	cfg.Progress("checking the root")
	return result, posted.checkRoot(result.Root)
}

func (d *postedData) timeReplay(ctx context.Context, profile string) (result ReplayResult, err error) {
	store := d.opening.CopyCells()
	dir, err := os.MkdirTemp("", "quayside-replay-")
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(dir)
	engine, err := replay.Create(replay.Config{Dir: dir, Chain: d.chain}, store, replay.Checkpoint{Root: store.Root()})
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	if profile != "" {
		file, err := os.Create(profile)
		if err != nil {
			return result, err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return result, err
		}
		defer pprof.StopCPUProfile()
	}

	diskBefore := bytesUnder(dir)
	cpuBefore, _ := ownUsage()
	start := time.Now()
	tally, err := d.replay(ctx, engine)
	if err != nil {
		return result, err
	}
	seconds := time.Since(start).Seconds()
	for batch := range tally.batches {
		if err := engine.Checkpoint(batch+1, nil); err != nil {
			return result, err
		}
	}
	cpuAfter, peakMB := ownUsage()
	txs := float64(d.txs)
	return ReplayResult{
		TxPerS: txs / seconds, CPUUsPerTx: float64((cpuAfter - cpuBefore).Microseconds()) / txs, PeakRSSMB: peakMB,
		Txs: d.txs, OpsPerS: float64(tally.ops) / seconds, OKShare: float64(tally.ok) / float64(max(tally.ops, 1)),
		DeclaredWork: d.work, UsedWork: tally.work,
		BytesPerTx: float64(d.bytes) / txs, Seconds: seconds, DurableS: time.Since(start).Seconds(),
		DiskMB: (bytesUnder(dir) - diskBefore) >> 20,
		BlockS: tally.blockSeconds, Vector: vector.Best != nil, Cores: runtime.GOMAXPROCS(0), Root: tally.root,
	}, nil
}

type replayTally struct {
	batches       uint64
	ops, ok, work int
	root          merkle.Hash
	blockSeconds  []float64
}

// ranBlock is a block on its way from execution to readers.
type ranBlock struct {
	*replay.Block
	recorder *exchange.Recorder
}

// replay has a verifier's stages: one goroutine prepares blocks, one runs them, and one publishes them.
func (d *postedData) replay(ctx context.Context, engine *replay.Engine) (tally replayTally, err error) {
	prepared, ran := make(chan *replay.Block, replay.MaxAhead), make(chan ranBlock)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		defer close(prepared)
		for i, frames := range d.blocks {
			if err := engine.AwaitRoom(ctx); err != nil {
				return err
			}
			prepared <- engine.Prepare(uint64(i+1), frames) // which has room for all that wait
		}
		return nil
	})
	tasks.Go(func() error {
		defer close(ran)
		return runBlocks(ctx, engine, prepared, ran)
	})
	tasks.Go(func() error { return tally.publish(engine, ran, uint64(len(d.blocks))) })
	err = tasks.Wait()
	return tally, err
}

func runBlocks(ctx context.Context, engine *replay.Engine, prepared <-chan *replay.Block, ran chan<- ranBlock) error {
	var recorders [2]exchange.Recorder
	for b := range prepared {
		recorder := &recorders[b.Height%2]
		recorder.Reset()
		engine.Run(b, 1+(b.Height-1)/postedBatchBlocks, recorder)
		select {
		case ran <- ranBlock{b, recorder}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (t *replayTally) publish(engine *replay.Engine, ran <-chan ranBlock, lastHeight uint64) (err error) {
	last := time.Now()
	for b := range ran {
		if err := engine.Publish(b.Block, nil); err != nil {
			return err
		}
		for i := range b.recorder.Txs {
			t.work += int(b.recorder.Txs[i].Work)
		}
		t.ops += len(b.recorder.Outcomes)
		for _, outcome := range b.recorder.Outcomes {
			if outcome == exchange.OK {
				t.ok++
			}
		}
		if b.Height%postedBatchBlocks == 0 || b.Height == lastHeight {
			t.batches++
			if t.root, err = engine.Seal(t.batches); err != nil {
				return err
			}
		}
		t.blockSeconds, last = append(t.blockSeconds, time.Since(last).Round(time.Millisecond).Seconds()), time.Now()
	}
	return nil
}

func (d *postedData) checkRoot(root merkle.Hash) error {
	store := d.opening
	host := exchange.NewHost(store)
	for _, block := range d.blocks {
		for _, f := range block {
			host.Apply(f, !workload.IsForged(f.Bytes))
		}
	}
	if want := store.Root(); root != want {
		return fmt.Errorf("replay gave the root %v, and a plain run of the rules gives %v", root, want)
	}
	return nil
}

// bytesUnder adds up the files in a folder that may be changing.
func bytesUnder(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info os.FileInfo, err error) error {
		if err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

// ownUsage returns this process's CPU time so far, and its peak memory.
func ownUsage() (cpu time.Duration, peakMB int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	peakMB = usage.Maxrss >> 10
	if runtime.GOOS == "darwin" {
		peakMB >>= 10 // it counts bytes, where Linux counts KiB
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), peakMB
}

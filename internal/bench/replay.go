package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/replay"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/state"
	"github.com/tidewell/quayside/internal/vector"
	"github.com/tidewell/quayside/internal/workload"
)

// replayAhead is how many blocks have their signatures checked ahead of execution.
const replayAhead = 2

// ReplayConfig says what [Replay] measures.
type ReplayConfig struct {
	Accounts, Txs int
	OpsPerTx      int
	Mix           workload.Mix
	Attack        ReplayAttack   // if set, it replaces Txs, OpsPerTx and Mix
	ForgedEvery   int            // in an attack, one frame in this many has a false signature
	Limits        genesis.Limits // what an attack fills
	Seed          uint64
	Profile       string // a file for the CPU profile of the timed part, or empty
	Progress      func(format string, args ...any)
}

// ReplayResult is what [Replay] measured.
type ReplayResult struct {
	TxPerS     float64 `json:"tx_per_s"`
	CPUUsPerTx float64 `json:"cpu_us_per_tx"`
	PeakRSSMB  int64   `json:"peak_rss_mb"` // also holds the traffic, made beforehand

	Txs        int         `json:"txs"`
	OpsPerS    float64     `json:"ops_per_s"`
	OKShare    float64     `json:"ok_share"`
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

func (d *postedData) openingState() (*state.Store, error) {
	store := state.New()
	_, err := rules.Open(store, workload.Setup(), d.population.Opening())
	return store, err
}

func (d *postedData) timeReplay(ctx context.Context, profile string) (result ReplayResult, err error) {
	store, err := d.openingState()
	if err != nil {
		return result, err
	}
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
		BytesPerTx: float64(d.bytes) / txs, Seconds: seconds, DurableS: time.Since(start).Seconds(),
		BlockS: tally.blockSeconds, Vector: vector.Best != nil, Cores: runtime.GOMAXPROCS(0), Root: tally.root,
	}, nil
}

type replayTally struct {
	batches      uint64
	ops, ok      int
	root         merkle.Hash
	blockSeconds []float64
}

func (d *postedData) replay(ctx context.Context, engine *replay.Engine) (tally replayTally, err error) {
	var recorder rules.Recorder
	var prepared []*replay.Block
	last := time.Now()
	for i := range d.blocks {
		for next := len(prepared); next < min(len(d.blocks), i+1+replayAhead); next++ {
			prepared = append(prepared, engine.Prepare(uint64(next+1), d.blocks[next]))
		}
		recorder.Reset()
		if err := errors.Join(ctx.Err(), engine.Apply(prepared[i], &recorder, nil)); err != nil {
			return tally, err
		}
		tally.ops += len(recorder.Outcomes)
		for _, outcome := range recorder.Outcomes {
			if outcome == rules.OK {
				tally.ok++
			}
		}
		if (i+1)%postedBatchBlocks == 0 || i+1 == len(d.blocks) {
			tally.batches++
			if tally.root, err = engine.Seal(tally.batches); err != nil {
				return tally, err
			}
		}
		tally.blockSeconds, last = append(tally.blockSeconds, time.Since(last).Round(time.Millisecond).Seconds()), time.Now()
	}
	return tally, nil
}

func (d *postedData) checkRoot(root merkle.Hash) error {
	runtime.GC() // the engine's two states make room for this one
	store, err := d.openingState()
	if err != nil {
		return err
	}
	host := rules.NewHost(store)
	for _, block := range d.blocks {
		for _, f := range block {
			host.Apply(f, !d.forged[&f.Bytes[0]])
		}
	}
	if want := store.Root(); root != want {
		return fmt.Errorf("replay gave the root %v, and a plain run of the rules gives %v", root, want)
	}
	return nil
}

// ownUsage returns this process's CPU time so far, and its peak memory.
func ownUsage() (cpu time.Duration, peakMB int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	if peakMB = usage.Maxrss >> 10; runtime.GOOS == "darwin" {
		peakMB >>= 10 // it counts bytes, where Linux counts KiB
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), peakMB
}

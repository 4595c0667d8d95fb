package trace

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/sys/gctune"
)

var (
	windowDir  = flag.String("dir", "", "for BenchmarkWholeDuels: a window that replay's BenchmarkFullWindow has kept")
	oneProbe   = flag.Bool("one-probe", false, "for BenchmarkWholeDuels: as if no memory were spare")
	wholeDuels = flag.Int("duels", 216, "for BenchmarkWholeDuels")
)

// lateStep is near the end of the heaviest attacks' frames.
const lateStep = 5 << 20

// move is what the player does in its turn, if the rival has cut parts of that width around the false step.
func move(job *Job, batch, falseStep, width uint64) error {
	for _, width := range []uint64{width, width / 64} {
		if width == 0 {
			_, err := job.Prove(batch, falseStep)
			return err
		}
		positions := make([]uint64, 64)
		for i := range positions {
			positions[i] = falseStep&^(64*width-1) + uint64(i+1)*width
		}
		if _, err := job.Hashes(batch, positions); err != nil {
			return err
		}
	}
	return nil
}

// BenchmarkWholeDuels plays the last three turns of many duels at once. They are dealt to the stretches that changed the state.
func BenchmarkWholeDuels(b *testing.B) {
	if *windowDir == "" {
		b.Skip("it needs -dir")
	}
	gctune.Keep(b.Context())
	require.NoError(b, os.RemoveAll(filepath.Join(*windowDir, "answers")))
	cfg := replay.Config{Dir: *windowDir, Chain: testChain, Held: true}
	if *oneProbe {
		cfg.Spare = func() (uint64, error) { return 0, nil }
	}
	engine, err := replay.Open(cfg)
	require.NoError(b, err)
	defer engine.Close()
	var busy []runKey
	for batch := uint64(1); batch <= engine.Resumed().Batch; batch++ {
		frames, _, _ := engine.End(batch)
		for first := uint32(0); first+replay.StretchFrames <= frames; first += replay.StretchFrames {
			before, _ := engine.KnownRoot(batch, first)
			if after, _ := engine.KnownRoot(batch, first+replay.StretchFrames); after != before {
				busy = append(busy, runKey{batch, first})
			}
		}
	}
	random := rand.New(rand.NewPCG(1, 0))
	random.Shuffle(len(busy), func(i, j int) { busy[i], busy[j] = busy[j], busy[i] })
	busy = slices.Repeat(busy, 1+*wholeDuels/len(busy))[:*wholeDuels]
	steps := make([]uint64, len(busy))
	for i, at := range busy {
		steps[i] = machine.Position(at.index+random.Uint32N(replay.StretchFrames), lateStep+random.Uint32N(1<<18))
	}
	_, err = engine.FrameRoots(1, []uint32{1}) // a duel's first moves give the probe the time to load
	require.NoError(b, err)
	trace := New(engine, testChain)
	for turn, width := range []uint64{1 << 24, 1 << 12, 1} {
		began, cpu := time.Now(), cpuTime(b)
		pprof.Do(b.Context(), pprof.Labels("turn", fmt.Sprint("t", turn+1)), func(context.Context) {
			var moves errgroup.Group
			for i, at := range busy {
				moves.Go(func() error { return move(trace.inTurn(), at.batch, steps[i], width) })
			}
			require.NoError(b, moves.Wait())
		})
		b.ReportMetric(time.Since(began).Seconds(), fmt.Sprint("s/turn-", turn+1))
		b.ReportMetric((cpuTime(b) - cpu).Seconds(), fmt.Sprint("cpu-s/turn-", turn+1))
	}
	b.ReportMetric(float64(len(busy)), "duels")
	b.ReportMetric(float64(usage(b).Maxrss>>10), "MiB/peak-memory") // on Linux
}

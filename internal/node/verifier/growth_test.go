package verifier

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow/replay"
)

var weekAccounts = flag.Int("week-accounts", 0, "for the long window's tests and BenchmarkGrowth")

// BenchmarkGrowth compares a long window's first day with its tenth. Run it with -benchtime 1x -week.
func BenchmarkGrowth(b *testing.B) {
	w := newWeek(b, shortDay)
	p := w.challenger("honest").start()
	for _, day := range []float64{1.5, 10.5} {
		report := func(value float64, unit string) { b.ReportMetric(value, fmt.Sprint(unit, "-day-", int(day))) }
		w.runTo(day - 0.4)
		report(float64(w.runTo(day).Nanoseconds())/1000, "µs/ledger-block")

		var restarts []float64
		for range 5 {
			held := liveHeap()
			w.stop(p)
			if restarts == nil {
				report((held-liveHeap())/1e6, "MB/heap")
			}
			began := processorSeconds(b)
			p.launch().until("it has its state", func(s *api.GetVerifierStatusResponse) bool { return s.Position != nil })
			check(b, w.engine(p).ReadFinal(func(replay.Checkpoint, *state.Store) {}))
			restarts = append(restarts, processorSeconds(b)-began)
			w.catchUp(p)
		}
		slices.Sort(restarts)
		report(restarts[len(restarts)/2], "cpu-s/restart")

		const moves, stride = 16, 7
		engine, status := w.engine(p), p.status()
		engine.Hold(true)
		began := processorSeconds(b)
		for n := range uint64(moves) {
			must(engine.Witnesses(status.FinalBatch+1+(n*stride%moves)*(status.SealedBatch-status.FinalBatch)/moves, []uint32{0}))
		}
		report((processorSeconds(b)-began)/moves, "cpu-s/move")
		w.restart(p) // which frees the probe
	}
}

func (w *week) engine(p *peer) *replay.Engine { return w.nodes[p].Load().Engine }

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func processorSeconds(tb testing.TB) float64 {
	var usage syscall.Rusage
	check(tb, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

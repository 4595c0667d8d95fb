package replay

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/gctune"
)

// BenchmarkFarMoves times the slow move of a duel that is days from the last, in a window that BenchmarkFullWindow has kept.
// Each begins with an empty probe and a cold cache. It also times the parts of the way there.
func BenchmarkFarMoves(b *testing.B) {
	if *fullDir == "" {
		b.Skip("it needs -dir")
	}
	gctune.Keep(b.Context())
	must(0, os.RemoveAll(filepath.Join(*fullDir, "answers")))
	cfg := fullConfig()
	cfg.Held = true
	e := must(Open(cfg))
	defer e.Close()
	must(0, e.ReadFinal(func(Checkpoint, *state.Store) {}))
	random, batches := rand.New(rand.NewPCG(1, 0)), e.Resumed().Batch
	load, cross, hash, answer := &stopwatch{step: "load"}, &stopwatch{step: "cross"}, &stopwatch{step: "hash"}, &stopwatch{step: "answer"}
	var loaded, crossed int64
	moves := min(batches, loneMoves)
	for n := range moves {
		p := e.duels(random, 1+n*batches/moves, 1)[0]
		to := endOf(p.batch - 1)
		from := e.catalog.route(position{}, to, false, false).from
		m, _ := e.catalog.imageBy(from.batch - 1)
		loaded += m.bytes
		for number := min(from.batch, to.batch); number < max(from.batch, to.batch); number++ {
			between, _ := e.catalog.batch(number)
			crossed += between.JournalBytes
		}
		c := e.newCursor()
		c.at = from
		e.probe.cursor.Store(c)
		liveBytes()
		eachFile(*fullDir, func(path string, _ int64) { dropFromCache(b, path) })
		load.time(func() { must(0, e.loadImage(c.store, m.batch)) })
		spans, _ := e.catalog.spans(from, to)
		cross.time(func() { must(0, e.cross(c, spans, nil)) })
		hash.time(func() { c.store.Root() })
		c.at = to
		answer.time(func() { must(e.Witnesses(p.batch, p.frames)) })
	}
	for _, part := range []*stopwatch{load, cross, hash, answer} {
		part.report(b)
	}
	b.ReportMetric(float64(loaded)/1e6/float64(moves), "MB/image")
	b.ReportMetric(float64(crossed)/1e6/float64(moves), "MB/journal")
}

package verifier

import (
	"os"
	"path/filepath"
	"testing"
)

// A batch that is sealed in one gap and decided in another has its story stored ahead of earlier batches'.
func TestBatchesAreListedInOrderAfterManyGaps(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	reference, p := w.challenger().start(), w.watcher()
	p.config.HistoryMiB = 8
	p.start()
	for w.trade(1); p.status().FinalBatch < 18; {
		w.post(w.traffic.Frame(200))
	}
	end := p.settle(w.trade(1))
	reference.reach(end)
	p.stop()
	for i, path := range must(filepath.Glob(filepath.Join(p.home, "data", "history", "*.log"))) {
		if i%2 == 1 {
			check(t, os.Remove(path))
		}
	}
	requireWhole(t, reference, p.launch(), end)
}

package verifier

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// startWithNoRoom starts p from a snapshot, and stops it once its history has dropped a part for room.
func (w *world) startWithNoRoom(p *peer, source string) {
	var running atomic.Pointer[node]
	p.config.Snapshot, p.config.HistoryMiB, p.adjust = []string{source}, 1, running.Store
	refill := p.gateAt("refill")
	refill.shut(w.t)
	p.start()
	require.Contains(w.t, p.log(), "started from a snapshot")
	w.until("its history is full", func() bool {
		p.reach(w.trade(4))
		n := running.Load()
		return len(n.history.Gaps()) == 0 && n.history.View().Bytes() > 7<<17
	})
	require.Contains(w.t, p.status().HistoryNote, "taken on trust")
	p.cancel()
	refill.open()
	p.stop()
}

func TestOldRootsAreCheckedThoughHistoryHasNoRoom(t *testing.T) {
	t.Parallel()
	w := newTheft(t, false)
	p := w.watcher()
	w.startWithNoRoom(p, w.snapshot)

	earlier := w.watcher() // as an earlier release left it
	earlier.config.HistoryMiB = p.config.HistoryMiB
	check(t, os.CopyFS(filepath.Join(earlier.home, "data"), os.DirFS(filepath.Join(p.home, "data"))))
	check(t, os.RemoveAll(filepath.Join(earlier.home, "data", "on-trust")))

	for _, p := range []*peer{p, earlier} {
		p.launch().until("it has diverged", func(s *status) bool { return s.Diverged })
		w.requireAlarm(p)
	}
}

func TestTrueOldRootsAreCheckedOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	source, p := w.challenger().start(), w.watcher()
	source.settle(w.trade(2))
	w.startWithNoRoom(p, source.config.Listen)
	s := p.start().until("it has checked them", func(s *status) bool { return !strings.Contains(s.HistoryNote, "taken on trust") })
	require.False(t, s.Diverged)
	p.stop()

	p.gateAt("refill").shut(t)
	require.NotContains(t, p.start().status().HistoryNote, "taken on trust")
}

func TestTheAlarmDoesNotEndTheRefill(t *testing.T) {
	t.Parallel()
	w := newTheft(t, true)
	p := w.watcher()
	p.config.Snapshot = []string{w.snapshot}
	p.launch().until("history is whole", func(s *status) bool { return s.Diverged && s.HistoryNote == "" })
	require.Contains(t, p.log(), "started from a snapshot")
	w.requireAlarm(p)
}

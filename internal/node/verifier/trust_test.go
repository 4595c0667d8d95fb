package verifier

import (
	"bufio"
	"encoding/gob"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/verifier/replica"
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
		return len(n.historian.History.Gaps()) == 0 && n.historian.History.View().Bytes() > 7<<17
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

// stopAfterSealing posts the next batch, and stops p once it would restart from there. The node that it returns has only p's paths.
func (w *world) stopAfterSealing(p *peer, batch uint64) *replica.Replica {
	n := &replica.Replica{Data: filepath.Join(p.home, "data")}
	w.post(w.traffic.Frame(1))
	w.until("that batch has the only checkpoint", func() bool {
		return slices.Equal(must(filepath.Glob(filepath.Join(n.Data, "checkpoint-*"))), []string{n.CheckpointPath(batch)})
	})
	p.stop()
	return n
}

// The first releases wrote neither file, and agreed with any final root of their own, whatever came before it.
func TestAFalseRootThatTheFirstReleasesForgotRaisesTheAlarm(t *testing.T) {
	t.Parallel()
	w := newTheft(t, false)
	p := w.witness
	n := w.stopAfterSealing(p, 3)
	var saved replica.Checkpoint
	check(t, replica.CheckpointFormat.Read(n.CheckpointPath(3), func(r *bufio.Reader) error { return gob.NewDecoder(r).Decode(&saved) }))
	saved.Agreed = 2
	check(t, errors.Join(n.WriteCheckpoint(&saved), os.Remove(n.AlarmPath()), os.Remove(filepath.Join(n.Data, "on-trust"))))

	p.gateAt("refill").shut(t) // as if no ledger node had those blocks
	w.requireAlarm(p.launch())
}

func TestTrueRootsThatTheFirstReleasesComputedAreNotCheckedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	p := w.challenger().start()
	p.settle(w.trade(2))
	n := w.stopAfterSealing(p, p.status().CheckedBatch+1)
	check(t, os.Remove(filepath.Join(n.Data, "on-trust")))

	p.gateAt("refill").shut(t)
	s := p.start().status()
	require.False(t, s.Diverged)
	require.Empty(t, s.HistoryNote)
}

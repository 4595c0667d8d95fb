package verifier

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/act"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/user/network"
)

// pruneBehind makes the first ledger node prune, with these verifiers listed.
func (w *world) pruneBehind(verifiers ...string) {
	w.ledger.Stop(0)
	w.ledger.Nodes[0].Config.KeepBlocks, w.ledger.Nodes[0].Config.Verifiers = 1, verifiers
	w.ledger.Restart(0)
}

// passCheckpoints waits for two, at which a ledger node prunes what it may.
func (w *world) passCheckpoints() {
	since := w.tip()
	w.until("the ledger has had time to prune", func() bool { return w.tip() > since+210 })
}

func TestPruningDoesNotBeginUnderARefill(t *testing.T) { // ER203
	t.Parallel()
	w := newWorld(t, setup{genesis: quick})
	source, p := w.challenger().start(), w.watcher()
	source.settle(w.trade(1))
	source.settle(w.trade(1))
	p.config.Snapshot = []string{source.config.Listen}
	refill := p.gateAt("refill")
	refill.shut(t)
	p.start().until("it knows of its gap", func(s *status) bool { return hasAlert(s, "history starts at") })
	w.pruneBehind(source.config.Listen, p.config.Listen)
	w.passCheckpoints()
	require.False(t, w.up.Pruning(t.Context(), 1).ByAny)
	refill.open()
	w.until("it has pruned", func() bool { return w.up.Pruning(t.Context(), 1).ByAny })
	p.until("its history is whole", func(s *status) bool { return s.HistoryFrom.GetHeight() == 0 })
}

func TestAPrunedDiskAloneRebuildsTheExchange(t *testing.T) { // ER112
	t.Parallel()
	w := newWorld(t, setup{genesis: quick})
	p, node := w.challenger().start(), w.ledger.Nodes[0]
	w.pruneBehind(p.config.Listen)
	first := w.trade(1)
	w.until("the first batch is pruned", func() bool {
		p.settle(w.trade(1))
		return w.up.Pruning(t.Context(), first.Height).ByAny
	})
	root := p.status().FinalRoot
	w.ledger.Stop(0)
	p.stop()
	check(t, os.RemoveAll(filepath.Join(p.home, "data")))
	check(t, network.WriteTOML(filepath.Join(node.Home, home.ConfigFile), node.Config))

	o, anchor := act.Options{Lossy: true, Hooks: node.Hooks}, filepath.Join(w.ledger.Data(0), "snapshot")
	sound, _ := os.ReadFile(anchor)
	damaged := append([]byte(nil), sound...)
	if end := len(damaged) - 9; end > 0 {
		damaged[end]++ // in its last cell
	}
	check(t, os.WriteFile(anchor, damaged, 0o600))
	require.ErrorContains(t, second(act.All(t.Context(), []string{node.Home}, o)), "could not be rebuilt")
	check(t, os.WriteFile(anchor, sound, 0o600))
	restore, err := act.All(t.Context(), []string{node.Home}, o)
	require.NoError(t, err)

	p.launch()
	w.ledger.StartAll()
	s := p.until("it has gone on", func(s *status) bool { return s.Position.GetHeight() > restore.Cut.Height+2 && s.NotReady == "" })
	require.Equal(t, root, s.FinalRoot)
}

func TestTheOnlySnapshotIsTakenThoughTheOtherNodesHavePrunedPastIt(t *testing.T) { // ER250
	t.Parallel()
	w := newWorld(t, setup{validators: 4, genesis: shortWindow})
	source := w.challenger().start()
	w.prune(4, 0)
	w.pruneBehind(source.config.Listen)
	w.until("the first node has a snapshot", func() bool {
		w.trade(1)
		return second(os.Stat(filepath.Join(w.ledger.Data(0), "snapshot"))) == nil
	})
	w.pruneBehind(w.serveSnapshot(nil)) // so that it gets no later one
	past := w.tip() - w.g.Game.Window
	w.until("the others have pruned past it", func() bool {
		w.trade(1)
		return w.up.Pruning(t.Context(), 1).Through > past
	})

	p := w.watcher().start()
	require.Contains(t, p.log(), `source="the ledger nodes"`)
}

func TestALedgerThatPrunesKeepsWhatShowsATheftToANewNode(t *testing.T) { // V2
	t.Parallel()
	honest := newWorld(t, setup{genesis: quick})
	witness, idle := honest.watcher(), honest.challenger()
	idle.config.MayBack = func(uint64) bool { return false }
	honest.pruneBehind(idle.start().config.Listen)
	w := honest.rob(witness, false, 2)
	idle.until("it has diverged", func(s *status) bool { return s.Diverged })
	w.pruneBehind(w.snapshot, idle.config.Listen)
	w.passCheckpoints()

	p := w.watcher()
	p.config.Snapshot = []string{w.snapshot}
	p.launch().until("it has diverged", func(s *status) bool { return s.Diverged && s.AgreedBatch == 2 })
	require.Contains(t, p.log(), "source="+w.snapshot)
}

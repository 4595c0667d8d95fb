package verifier

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ops/act"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/user/network"
)

func TestAfterALossyRestoreAChallengerStartsFromItsLastKeepsakeBeforeTheCut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: quick})
	p, backup := w.challenger().start(), filepath.Join(t.TempDir(), "data")
	keep := func() {
		p.settle(w.trade(1))
		since := w.tip()
		w.until("it has made a keepsake", func() bool {
			p.settle(w.trade(1))
			return follow.LastKeepsake(filepath.Join(p.home, "data")) > since
		})
	}
	keep()
	kept := p.reach(w.trade(1))
	w.ledger.Stop(0)
	check(t, os.CopyFS(backup, os.DirFS(w.ledger.Data(0))))
	w.ledger.Restart(0)
	keep()
	p.stop()

	w.ledger.Stop(0)
	check(t, os.RemoveAll(w.ledger.Data(0)))
	check(t, os.CopyFS(w.ledger.Data(0), os.DirFS(backup)))
	w.ledger.Restart(0)
	w.restore()
	refill := p.gateAt("refill")
	refill.shut(t)
	p.start()
	require.Contains(t, p.log(), "started from a snapshot")
	require.Contains(t, p.log(), "own keepsakes")

	refill.open()
	reference := w.watcher().start()
	requireWhole(t, reference, p, p.settle(kept))
}

func TestAChallengerOutlivesALossyRestoreOfALedgerThatPrunes(t *testing.T) { // ER104
	t.Parallel()
	w := newWorld(t, setup{genesis: quick})
	w.ledger.Stop(0)
	node := w.ledger.Nodes[0]
	node.Config.KeepBlocks = 1
	w.ledger.Restart(0)
	p, image := w.challenger().start(), filepath.Join(t.TempDir(), "data")
	first := w.trade(1)
	w.until("the first batch is pruned", func() bool {
		p.settle(w.trade(1))
		return w.up.Pruning(t.Context(), first.Height+w.g.Game.Window).ByAny
	})
	kept := w.trade(1)
	p.settle(kept)
	w.until("it has kept that state", func() bool { return follow.KeptBefore(w.g, filepath.Join(p.home, "data"), w.tip()) >= kept.Height })
	w.ledger.Stop(0)
	check(t, os.CopyFS(image, os.DirFS(w.ledger.Data(0))))
	w.ledger.Restart(0)
	p.settle(w.trade(1))

	w.ledger.Stop(0)
	check(t, os.RemoveAll(w.ledger.Data(0)))
	check(t, os.CopyFS(w.ledger.Data(0), os.DirFS(image)))
	check(t, network.WriteTOML(filepath.Join(node.Home, home.ConfigFile), node.Config))
	o := act.Options{Lossy: true, Hooks: node.Hooks}
	_, err := act.All(t.Context(), []string{node.Home}, o)
	require.ErrorContains(t, err, "could not be rebuilt", "nobody has said that it has a state")
	o.Challengers = []string{p.config.Listen}
	restart := func(noReads bool) {
		p.stop()
		p.config.NoReads = noReads
		p.launch().until("it has opened its state", func(s *status) bool { return s.Position != nil })
	}
	restart(true)
	_, err = act.All(t.Context(), []string{node.Home}, o)
	require.ErrorContains(t, err, "could not be rebuilt", "nobody could fetch that state")
	restart(false)
	cut := must(act.All(t.Context(), []string{node.Home}, o)).Cut.Height
	w.ledger.StartAll()
	p.until("it has gone on, with all its history", func(s *status) bool {
		return hasAlert(s, follow.KeptAside) && s.Position.GetHeight() > cut+2 && s.HistoryTo != nil && s.HistoryFrom.GetHeight() == 0
	})
}

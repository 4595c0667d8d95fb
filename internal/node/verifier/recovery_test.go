package verifier

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

// prune makes the first nodes of the ledger prune, and returns once they have dropped a block.
func (w *world) prune(nodes int, height uint64) {
	for i := range nodes {
		w.ledger.Stop(i)
		w.ledger.Nodes[i].Config.KeepBlocks = w.g.Game.Window
		w.ledger.Restart(i)
		w.ledger.AwaitReady(i)
	}
	w.until("the ledger has pruned", func() bool {
		w.trade(1)
		for _, node := range w.up.Statuses(w.t.Context())[:nodes] {
			if node.Status.GetOldestHeight() <= height {
				return false
			}
		}
		return true
	})
}

func quick(g *genesis.Genesis) {
	shortWindow(g)
	g.BlockMillis = 20
}

func TestItWaitsForTheNodeThatKeepsAllBlocks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{validators: 4, genesis: shortWindow})
	reference := w.challenger().start()
	w.prune(3, 1)
	w.ledger.Stop(3)
	p := w.watcher().launch()
	p.until("it says that it waits", func(*status) bool { return strings.Contains(p.log(), "cannot follow the ledger yet") })
	w.ledger.Restart(3)
	requireWhole(t, reference, p, reference.settle(w.trade(1)))
}

func TestAnOldDiskComesBackOnALedgerThatPrunes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: quick})
	source, p := w.challenger().start(), w.watcher().start()
	left := p.reach(w.trade(8))
	first := must(p.GetTransaction(t.Context(), byNumber(0))).Transaction
	p.stop()
	w.prune(1, w.tip()+1)

	p.config.Snapshot = []string{source.config.Listen}
	requireSame(t, source, p.start(), source.settle(w.trade(1)))
	s := p.until("it has tried to refill", func(s *status) bool { return strings.Contains(s.HistoryNote, "pruned") })
	require.Greater(t, s.HistoryFrom.Height, left.Height)
	requireCode(t, "out_of_range", second(p.GetStatement(t.Context(), &api.GetStatementRequest{})))
	require.Equal(t, first.Number, must(p.GetTransaction(t.Context(), byID(first.Id))).Transaction.Number, "what it had is kept")
}

func TestALoneDefenderWinsThoughItsFramesAreDamaged(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: slower})
	honest := w.challenger()
	moves := honest.gateAt("move")
	moves.shut(t)
	honest.start()
	report := w.attack(liar.MovedCent, cast.Attack{Batch: 1})
	at := w.trade(3)
	frames := filepath.Join(honest.home, "data", "replay", "0000000000", "0000000001-0.frames")
	honest.until("it must move", func(s *status) bool {
		return s.Challenger.GetMovesDue() > 0 && len(must(filepath.Glob(frames))) > 0
	})
	damage(t, frames)
	moves.open()
	report()
	honest.settle(at)
	requireWon(t, honest.dispute(1), 1)
	require.Contains(t, honest.log(), "a file is damaged; running its batch again")
	require.NotContains(t, honest.log(), "going back")
}

package verifier

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/follow"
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

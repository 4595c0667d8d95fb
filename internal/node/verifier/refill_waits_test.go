package verifier

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

// refilledEarly returns a verifier that has started from a state which is not final, and has replayed its history. With no archive, it borrows none.
func refilledEarly(t *testing.T) (*week, *peer) {
	w := newWeek(t, shortDay)
	lender := w.challenger("honest").start()
	w.runTo(1)
	w.stateAfter(lender, 0)
	p := w.watcher()
	p.config.HistoryFrom, p.config.HistoryMiB = []string{lender.config.Listen}, 1<<10
	w.catchUp(p.launch())
	require.Contains(t, p.log(), "started from a snapshot")
	p.until("its history is whole", func(s *status) bool { return s.HistoryTo != nil && s.HistoryFrom.GetHeight() == 0 })
	return w, p
}

func TestARefillWaitsForNoPeriodToBeDecided(t *testing.T) { // ER118
	t.Parallel()
	_, p := refilledEarly(t)
	require.Zero(t, p.status().FinalBatch)
}

func TestAVerifierThatStartedEarlyVouchesForNoPurchaseAndLeavesTheNextAFinalState(t *testing.T) { // ER119, ER200
	t.Parallel()
	w, first := refilledEarly(t)
	first.until("it is ready", func(s *status) bool { return s.NotReady == "" })
	_, err := first.CheckPurchase(t.Context(), &api.CheckPurchaseRequest{Buyer: make([]byte, 32)})
	assert.ErrorContains(t, err, "a state that is not final yet")

	next := w.watcher()
	next.config.HistoryFrom = []string{first.config.Listen}
	w.catchUp(next.launch())
	require.NoError(t, second(next.ProveBalance(t.Context(), &api.ProveBalanceRequest{Account: 1})))
}

func TestARefillKeepsItsCheckpointWhileTheOnlyNodeWithItsBlocksIsAway(t *testing.T) { // ER118
	t.Parallel()
	w := newWorld(t, setup{validators: 4, genesis: shortWindow})
	source, p := w.challenger().start(), w.watcher()
	w.prune(3, 1)
	w.ledger.Stop(3)
	saved := filepath.Join(p.home, "data", "refill")
	check(t, os.MkdirAll(filepath.Dir(saved), 0o700))
	check(t, os.WriteFile(saved, nil, 0o600))
	p.config.Snapshot = []string{source.config.Listen}
	p.start().until("it has tried to refill", func(s *status) bool { return strings.Contains(s.HistoryNote, "pruned") })
	require.FileExists(t, saved)
}

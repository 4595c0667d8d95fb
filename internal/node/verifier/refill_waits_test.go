package verifier

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// refilledEarly returns a verifier that has started from a state which is not final, and has replayed its history. With no archive, it borrows none.
func refilledEarly(t *testing.T) *peer {
	w := newWeek(t, shortDay)
	lender := w.challenger("honest").start()
	w.runTo(1)
	w.stateAfter(lender, 0)
	p := w.watcher()
	p.config.HistoryFrom, p.config.HistoryMiB = []string{lender.config.Listen}, 1<<10
	w.catchUp(p.launch())
	require.Contains(t, p.log(), "started from a snapshot")
	p.until("its history is whole", func(s *status) bool { return s.HistoryTo != nil && s.HistoryFrom.GetHeight() == 0 })
	return p
}

func TestARefillWaitsForNoPeriodToBeDecided(t *testing.T) { // ER118
	t.Parallel()
	require.Zero(t, refilledEarly(t).status().FinalBatch)
}

func TestAVerifierThatStartedEarlyComesToHaveTheFinalState(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "ER119", Symptom: "a state that is not final yet"}, func(t *testing.T) {
		_, err := refilledEarly(t).ProveBalance(t.Context(), &api.ProveBalanceRequest{Account: 1})
		require.NoError(t, err)
	})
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

package health

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

func TestAnAlertCountsByItsNameWhateverItsWords(t *testing.T) { // CL204
	for name, want := range map[string]Condition{
		"diverged": Stuck, "low_safety": Stuck, "no_posting_key": Stuck, "too_slow": Healthy, "lost_history": Healthy, "other": Degraded,
	} {
		for _, words := range []string{"new words", "it could be final in a week", "this node has no second bond"} {
			s := sound()
			for _, a := range s.Nodes[sequencer0:verifier0] {
				a.Sequencer.Problems, a.Sequencer.ProblemNames = []string{words}, []string{name}
			}
			for _, a := range s.Nodes[verifier0:] {
				a.Verifier.Alerts, a.Verifier.AlertNames = []string{words}, []string{name}
			}
			report := s.Diagnose()
			require.Equal(t, want, report.Condition, "%s: %s", name, words)
			require.Contains(t, strings.Join(report.Warnings, "\n"), words)
		}
	}
}

func TestAHaltCountsByItsCauseWhateverItsWords(t *testing.T) { // CL204
	for cause, want := range map[api.LedgerGetStatusResponse_Cause]string{
		api.LedgerGetStatusResponse_FROM_BACKUP:       "started from a backup",
		api.LedgerGetStatusResponse_AFTER_RESTORE:     "That must be one that ledger0, ",
		api.LedgerGetStatusResponse_AWAITS_CHALLENGER: "That must be one that ledger0, ",
		api.LedgerGetStatusResponse_DISPUTED_RESTORE:  "so it will never follow",
		api.LedgerGetStatusResponse_ROLLED_BACK:       "it has been rolled back",
		api.LedgerGetStatusResponse_AWAITS_ACT:        "will make no more until an act",
		api.LedgerGetStatusResponse_AWAITS_MOVE:       "it has rules from before 0.2.0",
	} {
		s := sound()
		for i := range sequencer0 {
			haltedBy(ledgerclient.AwaitsSigners)(s.Nodes[i])
			s.Nodes[i].Ledger.Cause, s.Nodes[i].Ledger.ValidatorsHeard = cause, sequencer0
		}
		require.Contains(t, s.halted(s.Nodes[0].Ledger.Height), want, cause)
	}
}

package health

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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

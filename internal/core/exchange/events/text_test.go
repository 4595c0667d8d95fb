package events

import "testing"

func TestEveryOutcomeHasItsOwnName(t *testing.T) {
	seen := map[string]bool{"": true}
	for outcome := range Outcomes {
		if seen[outcomeNames[outcome]] {
			t.Errorf("outcome %d is named %q", outcome, outcomeNames[outcome])
		}
		seen[outcome.String()] = true
	}
}

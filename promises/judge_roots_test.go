package main

import "testing"

func TestADisputeIsGivenOnlyTheTimeThatTheProtocolStates(t *testing.T) {
	for name, c := range map[string]struct{ liars, backed, closes, due Num }{
		"an early root":                 {1, 172, 400, 720},
		"a late root, and no restart":   {1, 173, 400, 720},
		"a late root, and a restart":    {1, 173, 700, 1020},
		"a restart that came too late":  {1, 173, 9000, 1340},
		"a crowd that one table seats":  {200, 100, 400, 1220},
		"a crowd that needs more seats": {201, 100, 400, 30_474},
	} {
		j := &Judge{start: &Start{Chain: Chain{WindowBlocks: 300, ClockBlocks: 159}}, stakes: c.liars}
		batch := Batch{FinalRoot: "true", WindowCloses: c.closes, Roots: []Claim{{Root: "true", ClaimedHeight: c.backed}}}
		if due := j.openGameDeadline(batch, 100, 0); due != c.due {
			t.Errorf("%s: due by block %d, want %d", name, due, c.due)
		}
	}
}

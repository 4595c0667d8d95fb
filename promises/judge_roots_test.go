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

func TestOnlyACrowdThatHasCausedARetrialIsGivenItsTime(t *testing.T) {
	for name, c := range map[string]struct{ edition, liars, closes, due Num }{
		"no restart":                   {3, 520, 400, 30_474},
		"a retrial":                    {3, 520, 30_300, 60_374},
		"a retrial before edition 3":   {2, 520, 30_300, 30_474},
		"a retrial at one table":       {3, 200, 1000, 1220},
		"more than the stakes pay for": {3, 520, 900_000, 100 + 5*30_374},
		"more than any crowd can have": {3, 20_000, 900_000, 409_402},
	} {
		j := &Judge{start: &Start{Chain: Chain{RulesEdition: c.edition, WindowBlocks: 300, ClockBlocks: 159}}, stakes: c.liars}
		batch := Batch{FinalRoot: "true", WindowCloses: c.closes, Roots: []Claim{{Root: "true", ClaimedHeight: 100}}}
		if due := j.openGameDeadline(batch, 100, 0); due != c.due {
			t.Errorf("%s: due by block %d, want %d", name, due, c.due)
		}
	}
}

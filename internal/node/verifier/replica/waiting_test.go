package replica

import "testing"

func TestReplayNeverWaitsAtTheCostOfAMove(t *testing.T) {
	t.Parallel()
	contact, _ := contactPast(t, 0)
	for name, c := range map[string]struct {
		Pressure
		queuedBytes  int64
		queuedBlocks int
		want         bool
	}{
		"a move is late":            {Pressure: Pressure{Late: true}, queuedBytes: replayQueueBytes / 2, want: true},
		"none is":                   {},
		"another needs replay":      {Pressure: Pressure{Late: true, AwaitsReplay: true}},
		"large blocks fill a queue": {Pressure: Pressure{Late: true}, queuedBytes: replayQueueBytes - 1<<20},
		"small blocks fill it":      {Pressure: Pressure{Late: true}, queuedBlocks: MaxQueuedBlocks - 10},
	} {
		n := New(contact.genesis, contact.up, t.TempDir(), nil)
		n.Ledger.Set(&LedgerView{Params: n.Genesis.Game})
		n.Pressure.Set(&c.Pressure)
		n.replayRoom.TryAcquire(c.queuedBytes)
		for range c.queuedBlocks {
			n.toReplay <- nil
		}
		if got := n.replayMayWait(1 << 30); got != c.want {
			t.Errorf("%s: replay may wait: %v", name, got)
		}
	}
}

func TestReplayFallsBehindOnlyAsFarAsAClockHasRun(t *testing.T) {
	t.Parallel()
	contact, _ := contactPast(t, 8)
	n := New(contact.genesis, contact.up, t.TempDir(), nil)
	n.Ledger.Set(&LedgerView{Params: n.Genesis.Game})
	for clock, waits := range map[uint64]bool{4: false, 5: true} {
		n.Pressure.Set(&Pressure{Late: true, Clock: clock})
		if got := n.replayMayWait(n.Up.Tip().Height - 8); got != waits {
			t.Errorf("8 blocks behind, with %d of a clock used, replay may wait: %v", clock, got)
		}
	}
}

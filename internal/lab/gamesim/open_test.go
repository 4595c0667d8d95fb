package gamesim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

func oneRoot(sc *Scenario)  { sc.Lies = 1 }
func oneBatch(sc *Scenario) { sc.Batches = 1 }

func spread(batches int) func(*Scenario) {
	return func(sc *Scenario) {
		sc.Batches, sc.Attack.Batches, sc.Attack.Spread = max(sc.Batches, batches), batches, true
	}
}

// lateVerifier sends its backing as late as the assumptions allow.
func lateVerifier(sc *Scenario) { sc.Verifiers[0].Lag = 295 }

func besieged(lies bool, batches int) func(*Scenario) {
	return func(sc *Scenario) { lateVerifier(sc); sc.Siege, sc.SiegeLies, sc.Batches = true, lies, batches }
}

// With -v and -large this prints the table in docs/watchers/protocol.md. Two of seven validators censor throughout.
func TestProductionGame(t *testing.T) {
	outage := func(blocks uint64) func(*Scenario) {
		return func(sc *Scenario) { sc.Batches, sc.Verifiers[0].DownAt, sc.Verifiers[0].DownFor = 1, 12, blocks }
	}
	released := func(sc *Scenario) { oneBatch(sc); sc.Edition3 = false }
	attacks := []struct {
		name    string
		count   int
		style   cast.Style
		arrival cast.Arrival
		patch   func(*Scenario)
		within  uint64 // blocks from a window's opening to its decision
		large   bool
		breaks  string // the invariant that a control must break
	}{
		{name: "1 false root", count: 1, style: cast.Prompt, within: 300},
		{name: "200, prompt", count: 200, style: cast.Prompt, within: 300},
		{name: "200, silent", count: 200, style: cast.Silent, within: 300},
		{name: "200, each move as late as it can be", count: 200, style: cast.Stall, within: 300},
		{name: "210, each move as late as it can be", count: 210, style: cast.Stall, patch: oneBatch, within: 300},
		{name: "200, jamming", count: 200, style: cast.Jam, within: 300},
		{name: "200, in ambush", count: 200, style: cast.Ambush, within: 300},
		{name: "200, copying true hashes", count: 200, style: cast.Copy, within: 300},
		{name: "200, slow, spread over 20 batches", count: 200, style: cast.Slow, patch: spread(20), within: 300},
		{name: "200, in ambush, verifier down for 72 blocks", count: 200, style: cast.Ambush, patch: outage(72), within: 300},
		{name: "200, in ambush, verifier down for 91 blocks", count: 200, style: cast.Ambush, patch: outage(91), within: 300},
		{name: "200, stalling, in the last block", count: 200, style: cast.Stall, arrival: cast.LastBlock, within: 500},
		{name: "200, in ambush, in the last block", count: 200, style: cast.Ambush, arrival: cast.LastBlock, within: 500},
		{name: "2,000, stalling", count: 2000, style: cast.Stall, patch: oneBatch, within: 1200},
		{name: "edition 2: 210, stalling", count: 210, style: cast.Stall, patch: released, within: 300},
		{name: "edition 2: 200, in ambush, in the last block", count: 200, style: cast.Ambush, arrival: cast.LastBlock, patch: released, within: 500},
		{name: "edition 2: 2,000, stalling", count: 2000, style: cast.Stall, patch: released, within: 1200},
		{name: "2,000, in ambush, in the last block", count: 2000, style: cast.Ambush, arrival: cast.LastBlock, within: 1200, large: true},
		{name: "20,000, stalling", count: 20000, style: cast.Stall, patch: oneBatch, large: true},
		{name: "20,000, in ambush, in the last block", count: 20000, style: cast.Ambush, arrival: cast.LastBlock, patch: oneBatch, large: true},
		{name: "20,000, slow, behind one root", count: 20000, style: cast.Slow, patch: func(sc *Scenario) { oneBatch(sc); oneRoot(sc) }, large: true},
		{name: "20,000, slow, spread over 64 batches", count: 20000, style: cast.Slow, patch: spread(64), large: true},
		{name: "1,000 on true roots, crowding, with no censors", count: 1000, style: cast.Crowd, patch: func(sc *Scenario) { sc.Batches, sc.Attack.Batches, sc.Faulty = 64, 64, 0 }, within: 800, large: true},
		{name: "every other bond queues ahead of a late verifier", count: 1, style: cast.Silent, patch: besieged(false, 8), large: true},
		{name: "the same, with false roots", count: 1, style: cast.Silent, patch: besieged(true, 8), large: true},
		{name: "control: verifier down for 150 blocks", count: 20, style: cast.Prompt, patch: outage(150), breaks: "GAME-2"},
	}
	rows := make([]string, len(attacks))
	t.Cleanup(func() { t.Log("\n" + strings.Join(rows, "\n")) })
	for i, a := range attacks {
		t.Run(a.name, func(t *testing.T) {
			if a.large && !*large {
				t.Skip("needs -large")
			}
			t.Parallel()
			sc := Standard(a.count)
			sc.Edition3 = !*edition2
			sc.Faulty, sc.Attack.Styles, sc.Attack.Arrival = 2, []cast.Style{a.style}, a.arrival
			if a.patch != nil {
				a.patch(&sc)
			}
			r, err := Run(sc)
			rows[i] = fmt.Sprintf("| %s | %d | %d | %d | %d | %d | %d | %d |", a.name, r.Decided, r.Stakes, r.BackingWait,
				r.HonestDuels, r.HonestWait, r.HonestClock, r.Duels)
			if (err != nil) != (a.breaks != "") || err != nil && !strings.Contains(err.Error(), a.breaks) {
				t.Fatalf("got %v, want broken: %q", err, a.breaks)
			}
			if a.within != 0 && r.Decided > a.within {
				t.Errorf("decided in %d blocks, want at most %d", r.Decided, a.within)
			}
		})
	}
}

package gamesim

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

var (
	week      = flag.Bool("week", false, "run every attack of TestAWeek, which takes half an hour of processor time")
	dayBlocks = flag.Uint64("day", 2160, "blocks in a day of TestAWeek; the real terms have 43200")
)

func TestRandomLong(t *testing.T) {
	var rows, spentAll int
	out := playSeeds(t, max(*seeds/5, 1), RandomLong, func(sc Scenario, r Result) {
		rows += r.Rows
		spentAll += int(bit(r.Lost >= sc.Params.Long.Allowance))
	})
	t.Logf("%d deals in rows; %d verifiers lost a whole allowance of blocks", rows, spentAll)
	if *seeds >= 1000 && min(out[game.ByProof], out[game.ByClock], rows, spentAll) == 0 {
		t.Error("some way of losing, a deal in rows or a whole outage was never reached")
	}
}

func TestRandomLongWithRetrials(t *testing.T) {
	retrials := 0
	playSeeds(t, max(*seeds/10, 1), func(seed uint64) Scenario {
		sc := RandomLong(seed)
		sc.Edition3, sc.Relay = true, 0
		return sc
	}, func(_ Scenario, r Result) { retrials += r.Retrials })
	if t.Logf("%d retrials", retrials); *seeds >= 1000 && retrials == 0 {
		t.Error("no run had a retrial")
	}
}

// With -v and -week this prints the week's table in docs/watchers/protocol.md. By default a block stands for 20, so
// that the window is 15,120 blocks, and block space is 20 times as scarce. Two of seven validators censor throughout.
func TestAWeek(t *testing.T) {
	day := *dayBlocks
	periods := func(n int) func(*Scenario) {
		return func(sc *Scenario) {
			sc.Attack.Batch = 1
			sc.Attack.Step = sc.periodBatches()
			sc.Batches *= n
			sc.Attack.Batches, sc.Attack.Spread = sc.Batches, true
		}
	}
	stalling := []cast.Style{cast.Thrift, cast.Silent}
	attacks := []struct {
		name    string
		count   int
		styles  []cast.Style
		arrival cast.Arrival
		patch   func(*Scenario)
		within  float64 // days from a window's opening to its decision, with no outage
		large   bool
	}{
		{name: "1 false root", count: 1, within: 7},
		{name: "20, stalling", count: 20, styles: stalling, within: 7},
		{name: "20, stalling, in the last block", count: 20, styles: stalling, arrival: cast.LastBlock, within: 7.3},
		{name: "200, prompt", count: 200, within: 7, large: true},
		{name: "200, stalling", count: 200, styles: stalling, within: 7, large: true},
		{name: "200, in ambush, in the last block", count: 200, styles: []cast.Style{cast.Ambush}, arrival: cast.LastBlock, within: 7.8, large: true},
		{name: "300, stalling", count: 300, styles: stalling, within: 12, large: true},
		{name: "2,000, stalling", count: 2000, styles: stalling, within: 15, large: true},
		{name: "2,000, stalling, behind one root", count: 2000, styles: stalling, patch: oneRoot, within: 7},
		{name: "2,000, stalling, in waves", count: 2000, styles: stalling, arrival: cast.Waves, within: 15, large: true},
		{name: "2,000, stalling, spread over 12 periods", count: 2000, styles: stalling, patch: periods(12), within: 15, large: true},
	}
	outages := []struct {
		name string
		Cuts
	}{
		{"no outage", Cuts{}},
		{"3 days at once", Cuts{Budget: 3 * day, Shortest: 3 * day, Longest: 3 * day}},
		{"3 days, 10 hours at a time", Cuts{Budget: 3 * day, Shortest: day * 10 / 24, Longest: day * 10 / 24, Rest: game.Reaction}},
	}
	rows := make([][3]string, len(attacks))
	t.Cleanup(func() {
		for i, row := range rows {
			t.Logf("| %s | %s |", attacks[i].name, strings.Join(row[:], " | "))
		}
	})
	for i, a := range attacks {
		for j, outage := range outages {
			t.Run(a.name+"/"+outage.name, func(t *testing.T) {
				if a.large && !*week {
					t.Skip("needs -week")
				}
				t.Parallel()
				sc := Long(7*day, a.count)
				sc.Faulty, sc.Attack.Styles, sc.Attack.Arrival, sc.Cuts = 2, a.styles, a.arrival, outage.Cuts
				sc.Edition3 = !*edition2
				if a.arrival != "" {
					sc.Attack.Lead = 4 // the last two are the censors'
				}
				if a.patch != nil {
					a.patch(&sc)
				}
				r, err := Run(sc)
				days := float64(r.Decided) / float64(day)
				rows[i][j] = fmt.Sprintf("%.1f", days)
				if err != nil || r.Admitted != a.count || j == 0 && days > a.within || j == 1 && r.Lost < 3*day {
					t.Fatalf("decided in %.2f days, with %d liars in and %d blocks lost: %v", days, r.Admitted, r.Lost, err)
				}
			})
		}
	}
}

func TestAnOutagePastTheAllowanceAndTheClockLoses(t *testing.T) {
	sc := Long(15_120, 20)
	over := sc.Params.Long.Allowance + sc.Params.Clock*(sc.Params.Long.Allowance/(sc.Params.Long.Round-sc.Params.Clock)+1)
	sc.Cuts = Cuts{Budget: over, Shortest: over, Longest: over}
	if _, err := Run(sc); err == nil || !strings.Contains(err.Error(), "the honest stake is out by clock") {
		t.Fatalf("after %d lost blocks: %v", over, err)
	}
}

package timetable

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewell/quayside/internal/sys/stage"
)

// A node stands out from the median of its peers if its host withheld slowerBy more of its machine,
// or if it used moreWork times their cores, and leastMore cores more. A machine is full with under leastIdle left.
const slowerBy, moreWork, leastMore, leastIdle = 0.05, 1.25, 0.05, 0.1

// Laggard is a node that was last, and the likeliest cause.
type Laggard struct {
	Node string `json:"node"`
	Why  string `json:"why"`
}

// endedBy has the stages that take a block through each phase.
var endedBy = map[stage.Phase][]string{stage.Stored: {"blocks"}, stage.Executed: {"posted", "execution"}, stage.Recorded: {"history"}}

// whyLast gives the first cause that fits. A fault must have come during the block, and the rest go by the whole run.
func whyLast(u *Usage, all []*Usage, phase stage.Phase, during span) string {
	if u.record.wasOut(during) {
		return "a fault: it was down or silent"
	}
	usual := func(of func(*Usage) float64) float64 {
		var values []float64
		for _, peer := range all {
			if peer != u || len(all) == 1 {
				values = append(values, of(peer))
			}
		}
		slices.Sort(values)
		return rank(values, 0.5)
	}
	withheld := func(u *Usage) float64 { return u.machine.share(stage.Withheld) }
	if others := usual(withheld); withheld(u) >= others+slowerBy {
		return fmt.Sprintf("a slower machine: its host withheld %.0f%%, against %.0f%%", 100*withheld(u), 100*others)
	}
	if others := usual(func(u *Usage) float64 { return u.Cores }); u.Cores >= max(others*moreWork, others+leastMore) {
		return fmt.Sprintf("more work: %.2f cores, against %.2f", u.Cores, others)
	}
	if idle := u.machine.share(stage.Idle) + u.machine.share(stage.DiskWait); u.machine.share(stage.Computing) > 0 && idle < leastIdle {
		return fmt.Sprintf("a full machine: %.0f%% was idle", 100*idle)
	}
	return longestState(u, phase)
}

func longestState(u *Usage, phase stage.Phase) string {
	why, longest := "waiting for validators", 0.0
	for _, name := range endedBy[phase] {
		for _, state := range slices.Sorted(maps.Keys(u.Stages[name])) {
			if spent := u.Stages[name][state]; spent > longest && state == stage.Busy {
				why, longest = "computing, in "+name, spent
			} else if spent > longest && state != stage.Input {
				why, longest = "waiting for "+state+", in "+name, spent
			}
		}
	}
	return why
}

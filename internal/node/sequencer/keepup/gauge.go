// Package keepup keeps a leader from accepting faster than its group can run the rules.
//
// Each sequencer runs every transaction twice: once it is accepted, and once it is posted. A run that is too far behind
// asks for a rate a little below its own. The leader obeys its own posted state, and its followers if all of them ask,
// and then the fastest. So one follower can always take over, and no single one holds anybody up.
//
// Nothing ever waits for a run: one that stands still asks for nothing, and no rate is below [LeastRate].
package keepup

import "time"

const (
	// Every is how often runs are measured, and followers report.
	Every = 25 * time.Millisecond
	// LeastRate is transactions a second.
	LeastRate = 50_000

	// A run that is behind asks for this share of its speed, and catches up with the rest.
	askedShare = 0.75
	// A run stands still once it has not moved for stillAfter, and a report is good for as long.
	stillAfter = 200 * time.Millisecond
	// Each measurement of speed leaves the earlier ones this much of their weight.
	memory = 0.8
	// maxArrivals bound the memory of a run that is stuck.
	maxArrivals = 1 << 10
)

// Standing is how a run, or a node, keeps up.
type Standing struct {
	Behind time.Duration // how long it needs for what it has been given. If it stands still, how long that has waited.
	Rate   uint64        // the most transactions a second that it asks for, or 0 for any number
}

// arrival says that so many transactions had been given by a time.
type arrival struct {
	at    time.Time
	given uint64
}

// Gauge measures one run.
type Gauge struct {
	// Allowed is how long a transaction may wait to be run.
	Allowed time.Duration

	waiting     []arrival // which are not all done
	given, done uint64
	moved       time.Time
	// What it has lately run, and in how long, while it never lacked work.
	txs, seconds float64
}

// Measure takes how many transactions the run has been given, and has done. Either count may start again.
func (g *Gauge) Measure(now time.Time, given, done uint64) Standing {
	if given < g.given {
		g.waiting = nil
	}
	for len(g.waiting) > 0 && g.waiting[0].given <= done {
		g.waiting = g.waiting[1:]
	}
	if took := now.Sub(g.moved); done > g.done && took < stillAfter && len(g.waiting) > 0 && !g.waiting[0].at.After(g.moved) {
		g.txs, g.seconds = memory*g.txs+float64(done-g.done), memory*g.seconds+took.Seconds()
	}
	if done != g.done {
		g.moved = now
	}
	if given > done && (given != g.given || len(g.waiting) == 0) && len(g.waiting) < maxArrivals {
		g.waiting = append(g.waiting, arrival{now, given})
	}
	if g.given, g.done = given, done; len(g.waiting) == 0 {
		return Standing{}
	}
	waited := now.Sub(g.waiting[0].at)
	if g.txs == 0 || now.Sub(g.moved) >= stillAfter {
		return Standing{Behind: waited}
	}
	speed := g.txs / g.seconds
	standing := Standing{Behind: time.Duration(float64(given-done) / speed * float64(time.Second))}
	if max(waited, standing.Behind) > g.Allowed {
		standing.Rate = max(LeastRate, uint64(askedShare*speed))
	}
	return standing
}

// Slower returns the lower of two rates.
func Slower(a, b uint64) uint64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

func (q *queue) say(format string, args ...any) {
	fmt.Fprintf(q.out, "%4.0f s  %s\n", time.Since(q.began).Seconds(), fmt.Sprintf(format, args...))
}

func (j *job) outcome() string {
	return fmt.Sprintf("%s: %.1f s, %.1f s of processor, %.0f MB", j.id, j.used.wall, j.used.processor, j.used.megabytes)
}

// announce prints the line of a job that has ended, with the end of its output if it failed. A step's output is always of interest.
func (q *queue) announce(j *job) {
	lines := slices.Collect(strings.Lines(string(j.output)))
	switch {
	case j.err != nil:
		q.say("FAIL %s (%v). All its output is in %s, and comes last", j.outcome(), j.err, j.log)
		lines = lines[max(0, len(lines)-30):]
	case j.excused():
		q.say("ok   %s (an assertion failed under the detector)", j.outcome())
		return
	default:
		q.say("ok   %s", j.outcome())
		if j.kind != step {
			return
		}
	}
	for _, line := range lines {
		fmt.Fprintf(q.out, "        | %s\n", strings.TrimSuffix(line, "\n"))
	}
}

func (q *queue) progress(waiting, running []*job) {
	var booked float64
	for _, j := range running {
		if j.class != computes {
			booked += j.cores()
		}
	}
	machine := q.gauge.load()
	q.say("==== %d ended, %d failed, %d running, %d waiting. Cores: %.1f booked, %.1f in use, %.1f more computing, %.0f%% withheld. Oldest: %s",
		len(q.ended), len(q.failed()), len(running), len(waiting), booked, machine.cores, q.gauge.computing, machine.withheld*100, running[0].id)
}

// summarize prints where the time went, and then each failure whole.
func (q *queue) summarize() {
	count, sums := map[string]int{}, map[string]cost{}
	for _, j := range q.ended {
		count[j.kind]++
		sums[j.kind] = cost{wall: sums[j.kind].wall + j.used.wall, processor: sums[j.kind].processor + j.used.processor}
	}
	for _, kind := range []string{build, step, plain, race, fuzz} {
		if count[kind] > 0 {
			q.say("==== %s: %d jobs, %.0f s, %.0f s of processor", kind, count[kind], sums[kind].wall, sums[kind].processor)
		}
	}
	longest := slices.SortedFunc(slices.Values(q.ended), func(a, b *job) int { return cmp.Compare(b.used.wall, a.used.wall) })
	for _, j := range longest[:min(10, len(longest))] {
		q.say("==== long: %s", j.outcome())
	}
	for _, j := range q.failed() {
		fmt.Fprintf(q.out, "\n==== The output of %s:\n%s\n", j.id, j.output)
	}
	for _, j := range q.failed() {
		fmt.Fprintf(q.out, "FAIL\t%s\n", j.id)
	}
}

package load

import (
	"cmp"
	"slices"
	"time"
)

// slowSeconds is how many seconds a result names.
const slowSeconds = 10

// SlowSecond is a second of the schedule, and the longest wait of a request that
// was due in it. It says where in the nodes' logs to look for the cause of a tail.
type SlowSecond struct {
	At     int     `json:"at_s"`
	WaitMs float64 `json:"wait_ms"`
}

// timeline is the longest wait in each second of the schedule.
type timeline []time.Duration

func (t *timeline) add(due, wait time.Duration) {
	second := int(due / time.Second)
	for len(*t) <= second {
		*t = append(*t, 0)
	}
	(*t)[second] = max((*t)[second], wait)
}

// slowest returns the seconds with the longest waits, in order of time.
func (t *timeline) slowest() (seconds []SlowSecond) {
	for second, wait := range *t {
		if wait > 0 {
			seconds = append(seconds, SlowSecond{second, milliseconds(wait)})
		}
	}
	slices.SortStableFunc(seconds, func(a, b SlowSecond) int { return cmp.Compare(b.WaitMs, a.WaitMs) })
	seconds = seconds[:min(len(seconds), slowSeconds)]
	slices.SortFunc(seconds, func(a, b SlowSecond) int { return cmp.Compare(a.At, b.At) })
	return seconds
}

package load

import (
	"cmp"
	"math"
	"math/bits"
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

// Second is what became of the requests that were due in one second of the schedule.
// Its waits are of those that were served, and its percentiles are up to 3% high.
type Second struct {
	At            int     `json:"at_s"`
	Posted        int64   `json:"posted"`
	GivenUp       int64   `json:"given_up"`
	AcceptedP99Ms float64 `json:"accepted_p99_ms"`
	PostedP50Ms   float64 `json:"posted_p50_ms"`
	PostedP99Ms   float64 `json:"posted_p99_ms"`
	PostedMaxMs   float64 `json:"posted_max_ms"`
}

// A second counts its waits in buckets that grow with the wait: 32 for each doubling, up to three hours.
const (
	finerBits     = 5
	secondBuckets = 24 << finerBits
)

// waits are those of the requests that were due in one second.
type waits struct {
	count   int64
	longest time.Duration
	buckets [secondBuckets]uint32
}

func (w *waits) millis(share float64) float64 {
	rank := int64(math.Ceil(share * float64(w.count)))
	for bucket, count := range w.buckets {
		if rank -= int64(count); rank <= 0 {
			shift := max(bucket>>finerBits-1, 0)
			return milliseconds(min(time.Duration(bucket-shift<<finerBits+1)<<shift*bucketWidth, w.longest))
		}
	}
	return milliseconds(w.longest)
}

// timeline has the waits of each second of the schedule.
type timeline []*waits

func (t *timeline) second(n int) *waits {
	for len(*t) <= n {
		*t = append(*t, new(waits))
	}
	return (*t)[n]
}

func (t *timeline) add(due, wait time.Duration) {
	w, units := t.second(int(due/time.Second)), uint64(max(wait, 0)/bucketWidth)
	shift := max(bits.Len64(units)-finerBits-1, 0)
	w.buckets[min(shift<<finerBits+int(units>>shift), secondBuckets-1)]++
	w.count, w.longest = w.count+1, max(w.longest, wait)
}

func (t *tally) series() (series []Second) {
	for n := range int(math.Ceil(t.Duration.Seconds())) {
		posted := t.posted.seconds.second(n)
		series = append(series, Second{
			At: n, Posted: posted.count, GivenUp: t.givenUp.second(n).count, AcceptedP99Ms: t.accepted.seconds.second(n).millis(0.99),
			PostedP50Ms: posted.millis(0.5), PostedP99Ms: posted.millis(0.99), PostedMaxMs: posted.millis(1),
		})
	}
	return series
}

// slowest returns the seconds with the longest waits, in order of time.
func (t *timeline) slowest() (seconds []SlowSecond) {
	for second, w := range *t {
		if w.longest > 0 {
			seconds = append(seconds, SlowSecond{second, milliseconds(w.longest)})
		}
	}
	slices.SortStableFunc(seconds, func(a, b SlowSecond) int { return cmp.Compare(b.WaitMs, a.WaitMs) })
	seconds = seconds[:min(len(seconds), slowSeconds)]
	slices.SortFunc(seconds, func(a, b SlowSecond) int { return cmp.Compare(a.At, b.At) })
	return seconds
}

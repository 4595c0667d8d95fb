package load

import (
	"math"
	"time"
)

const bucketWidth = 100 * time.Microsecond

// histogram counts waits of up to twice the grace to a tenth of a millisecond.
type histogram struct {
	buckets [2 * Grace / bucketWidth]uint32
	count   int64
	longest time.Duration
	seconds timeline
}

// add counts a request that was due at one time and served at another.
func (h *histogram) add(due, served time.Duration) {
	wait := served - due
	h.seconds.add(due, wait)
	if bucket := max(wait, 0) / bucketWidth; int(bucket) < len(h.buckets) {
		h.buckets[bucket]++
	}
	h.count++
	h.longest = max(h.longest, wait)
}

// millis returns the wait within which that share of all requests were served.
// Those that never were count as having waited for never.
func (h *histogram) millis(share float64, requests int64, never time.Duration) float64 {
	rank := int64(math.Ceil(share * float64(requests)))
	wait := h.longest
	if rank > h.count {
		wait = max(wait, never)
	}
	for bucket := 0; bucket < len(h.buckets) && rank <= h.count; bucket++ {
		if rank -= int64(h.buckets[bucket]); rank <= 0 {
			wait = time.Duration(bucket+1) * bucketWidth
			break
		}
	}
	return milliseconds(wait)
}

func milliseconds(wait time.Duration) float64 {
	return float64(wait.Round(bucketWidth)) / float64(time.Millisecond)
}

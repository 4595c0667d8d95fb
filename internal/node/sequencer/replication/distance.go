package replication

import (
	"context"
	"slices"
	"time"
)

const (
	// The timeout among peers that are close, and the most that distance makes it.
	nearTimeout = 350 * time.Millisecond
	farTimeout  = 1200 * time.Millisecond
	// TCP sends a lost packet again after 200 ms and a round trip or two, and a
	// heartbeat then needs one more. The rest is for queues on a busy link.
	tripsPerTimeout = 10
	tripSamples     = 3
)

// timeoutFor returns how long a leader may go unanswered before it stands down.
// A follower notices a dead leader after one to three times that.
func timeoutFor(roundTrip time.Duration) time.Duration {
	return min(nearTimeout+tripsPerTimeout*roundTrip, farTimeout)
}

// roundTrip measures the way to the farthest of the peers that are up. The least
// of a few tries leaves out a busy moment at either end.
func (m *Member) roundTrip(ctx context.Context, peers map[string]bool) (farthest time.Duration) {
	for name := range peers {
		var trips []time.Duration
		for range tripSamples {
			report, err := m.ask(ctx, name, nil)
			if err != nil {
				break
			}
			trips = append(trips, report.roundTrip)
		}
		if len(trips) > 0 {
			farthest = max(farthest, slices.Min(trips))
		}
	}
	return farthest
}

package quorum

import (
	"context"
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

// roundTrip measures the way to the farthest peer. The least of a few tries
// leaves out a busy moment at either end.
func (m *Member) roundTrip(ctx context.Context) (farthest time.Duration) {
	least := map[string]time.Duration{}
	for range tripSamples {
		reports, _ := m.Survey(ctx)
		for _, report := range reports {
			if known, ok := least[report.Name]; !ok || report.roundTrip < known {
				least[report.Name] = report.roundTrip
			}
		}
	}
	for _, trip := range least {
		farthest = max(farthest, trip)
	}
	return farthest
}

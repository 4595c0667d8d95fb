package replication

import (
	"testing"
	"time"
)

func TestADistantLeaderOutlastsALostHeartbeat(t *testing.T) {
	for _, trip := range []time.Duration{40 * time.Millisecond, 60 * time.Millisecond, 80 * time.Millisecond} {
		resend := 200*time.Millisecond + trip // the least that Linux waits
		if timeout := timeoutFor(trip); timeout <= resend+trip+timeout/5 {
			t.Errorf("at %v the timeout is %v, which one lost heartbeat passes", trip, timeout)
		}
	}
	if near, far := timeoutFor(time.Millisecond), timeoutFor(time.Minute); near > 400*time.Millisecond || far != farTimeout {
		t.Errorf("the timeout is %v among neighbours and %v at most", near, far)
	}
}

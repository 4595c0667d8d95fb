package comet

import (
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"github.com/tidewell/quayside/internal/sys/clock"
)

// lull puts CometBFT's gossip to sleep between blocks.
//
// Two goroutines for each peer look for something to send a hundred times a second, though consensus is busy
// for a twentieth of a block time. Each look begins by asking whether the peer is running. That answer is held
// back while nothing stirs: no message comes or goes, and consensus takes no step and counts no vote.
type lull struct {
	// longest bounds one sleep, so that a change that stirs nothing costs only time.
	longest time.Duration

	mu      sync.Mutex
	until   time.Time // gossip is awake
	stirred clock.Signal
}

// alertFor is how long gossip stays awake. Consensus announces some changes just before gossip can see them.
const alertFor = 5 * gossipInterval / 2

func (l *lull) stir() {
	l.mu.Lock()
	l.until = time.Now().Add(alertFor)
	l.mu.Unlock()
	l.stirred.Notify()
}

func (l *lull) wait(closed <-chan struct{}) {
	stirred := l.stirred.Next()
	l.mu.Lock()
	awake := time.Now().Before(l.until)
	l.mu.Unlock()
	if awake {
		return
	}
	select {
	case <-stirred:
	case <-closed:
	case <-time.After(untilMultiple(l.longest)):
	}
}

// untilMultiple returns the wait for the clock's next multiple of period. Waits that end together wake the process once.
func untilMultiple(period time.Duration) time.Duration {
	return period - time.Duration(time.Now().UnixNano())%max(period, 1)
}

// stirringSwitch is the links as the consensus reactor sees them. It broadcasts each step that it takes and each vote that it counts.
type stirringSwitch struct {
	p2p.Switcher
	lull *lull
}

func (s stirringSwitch) BroadcastAsync(e p2p.Envelope) {
	s.lull.stir()
	s.Switcher.BroadcastAsync(e)
}

func (s stirringSwitch) TryBroadcast(e p2p.Envelope) {
	s.lull.stir()
	s.Switcher.TryBroadcast(e)
}

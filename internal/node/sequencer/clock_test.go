package sequencer

import (
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
)

// gapWait is how long a leader waits for a missing number.
const gapWait = time.Second

// stillClock stands for a request's limits, the wait for a missing number and the grace of a hold, until the test moves it.
// They are as long as ever, and a busy machine uses none of them up.
type stillClock struct {
	mu     sync.Mutex
	now    time.Time
	alarms map[time.Time]chan time.Time
}

func newStillClock() *stillClock {
	return &stillClock{now: time.Now(), alarms: map[time.Time]chan time.Time{}}
}

func (s *stillClock) Now() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.now
}

func (s *stillClock) Alarm(at time.Time) <-chan time.Time {
	defer s.advance(0) // it may be due already
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.alarms[at] == nil {
		s.alarms[at] = make(chan time.Time)
	}
	return s.alarms[at]
}

func (s *stillClock) advance(by time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now = s.now.Add(by)
	for at, alarm := range s.alarms {
		if !s.now.Before(at) {
			close(alarm)
			delete(s.alarms, at)
		}
	}
}

func (s *stillClock) ringsIn(wait time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.alarms[s.now.Add(wait)] != nil
}

// pass moves the sequencers' clock, if it is a still one.
func (c *cluster) pass(span time.Duration) {
	if c.clock != nil {
		c.clock.advance(span)
	}
}

// awaitTurn sends a question after all that a node has passed on, and waits until the leader has dealt with it.
func (c *cluster) awaitTurn(node int) {
	c.t.Helper()
	c.await("the leader has had a turn", func() bool { _, err := c.nextSequence(node, 0); return err == nil })
}

func (c *cluster) awaitGap() {
	c.t.Helper()
	c.await("the leader waits for a missing number", func() bool { return c.clock.ringsIn(gapWait) })
}

// submitWithGap sends a request once, and lets just the time pass for which the leader holds it.
func (c *cluster) submitWithGap(to apiconnect.SequencerServiceClient, wait bool, txs ...[]byte) []*api.Receipt {
	c.t.Helper()
	answer := make(chan *api.SubmitResponse, 1)
	go func() { answer <- c.record.submit(to, wait, txs...) }()
	c.awaitGap()
	c.pass(gapWait)
	return (<-answer).Receipts
}

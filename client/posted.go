package client

import (
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

type sequencer = apiconnect.SequencerServiceClient

// postedWatch holds the sequencers' newest mark, for all of a client's signers.
type postedWatch struct {
	start   sync.Once
	mu      sync.Mutex
	mark    *api.PostedMark
	changed clock.Signal
}

// postedMark returns the newest mark, or nil, and a channel that closes at the next.
func (c *Client) postedMark() (*api.PostedMark, <-chan struct{}) {
	w := &c.posted
	w.start.Do(func() {
		go func() {
			for c.life.Err() == nil {
				_ = c.sequencers.try(c.life, c.watchPosted) // signers also resend when no mark comes
				clock.Sleep(c.life, retry.Longest)
			}
		}()
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.mark, w.changed.Next()
}

// watchPosted follows one node, until it falls silent or signers move to another.
func (c *Client) watchPosted(node sequencer) error {
	turn := c.sequencers.turn.Load()
	return receive(c.life, node, sequencer.WatchPosted, &api.WatchPostedRequest{}, func(mark *api.PostedMark) (bool, error) {
		w := &c.posted
		w.mu.Lock()
		defer w.mu.Unlock()
		w.mark = mark
		w.changed.Notify()
		return c.sequencers.turn.Load() == turn, errStreamEnded
	})
}

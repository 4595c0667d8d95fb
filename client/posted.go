package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
)

type sequencer = apiconnect.SequencerServiceClient

// postedWatch holds the sequencers' newest mark, for all of a client's signers.
type postedWatch struct {
	start   sync.Once
	mu      sync.Mutex
	mark    *api.PostedMark
	changed chan struct{} // closed and replaced with each mark
}

var errStreamEnded = errors.New("the stream ended")

// postedMark returns the newest mark, or nil, and a channel that closes at the next.
func (c *Client) postedMark() (*api.PostedMark, <-chan struct{}) {
	w := &c.posted
	w.start.Do(func() {
		go func() {
			for c.life.Err() == nil {
				_ = c.sequencers.try(c.life, c.watchPosted) // signers also resend when no mark comes
				_ = sleep(c.life, longestBackoff)
			}
		}()
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.mark, w.changed
}

// watchPosted follows one node, until it falls silent or signers move to another.
func (c *Client) watchPosted(node sequencer) error {
	ctx, cancel := context.WithCancel(c.life)
	defer cancel()
	silence := time.AfterFunc(attemptTimeout, cancel)
	defer silence.Stop()
	turn := c.sequencers.turn.Load()
	stream, err := node.WatchPosted(ctx, &api.WatchPostedRequest{})
	if err != nil {
		return err
	}
	defer stream.Close()
	for w := &c.posted; stream.Receive() && c.sequencers.turn.Load() == turn; silence.Reset(attemptTimeout) {
		w.mu.Lock()
		close(w.changed)
		w.mark, w.changed = stream.Msg(), make(chan struct{})
		w.mu.Unlock()
	}
	return errors.Join(errStreamEnded, stream.Err())
}

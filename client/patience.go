package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// ReadPatience is the longest that a cancel or a revocation waits for verifiers before it is sent without them.
	ReadPatience = time.Second
	// verifiersGone is how long none must answer before a posted cancel's outcome is given up.
	verifiersGone = 5 * time.Second
)

// ErrUnconfirmed means that a cancel or a revocation is posted, but no verifier can say what came of it. It comes with [ErrUnknown].
var ErrUnconfirmed = errors.New("it is posted, but no verifier answers to confirm what came of it")

var errSlowRead = errors.New("no verifier answered in time")

// Briefly gives a read [ReadPatience], or no time if another has just run out of it, so that the waits of one cancel do not add up.
func (c *Client) Briefly(ctx context.Context, read func(context.Context) error) error {
	if failed := c.slowRead.Load(); failed != nil && time.Since(*failed) < verifiersGone {
		return errSlowRead
	}
	brief, cancel := context.WithTimeoutCause(ctx, ReadPatience, errSlowRead)
	defer cancel()
	err := read(brief)
	if err != nil && brief.Err() != nil && ctx.Err() == nil {
		c.slowRead.Store(new(time.Now()))
	}
	return err
}

// confirming runs the reads that follow a posted cancel, for as long as any verifier is up.
func (c *Client) confirming(ctx context.Context, last *Sent, reads func(context.Context) error) error {
	watched, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		for clock.Sleep(watched, ReadPatience) {
			if !c.anyVerifierUp(watched) {
				giveUp(ErrUnconfirmed)
			}
		}
	}()
	err := reads(watched)
	if err != nil && errors.Is(context.Cause(watched), ErrUnconfirmed) {
		return last.unconfirmed()
	}
	return err
}

func (s *Sent) unconfirmed() error {
	return fmt.Errorf("%w (id %s): %w", ErrUnknown, s.ID, ErrUnconfirmed)
}

func (c *Client) anyVerifierUp(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, verifiersGone-ReadPatience)
	defer cancel()
	_, err := ask(ctx, &c.verifiers, func(ctx context.Context, v verifier) (_ struct{}, stale bool, _ error) {
		status, err := v.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{})
		if status.GetNotReady() != "" {
			err = errors.New(status.NotReady)
		} else if connect.CodeOf(err) == connect.CodeUnimplemented { // a proxy that passes on only some reads
			err = nil
		}
		return struct{}{}, false, err
	})
	return err == nil
}

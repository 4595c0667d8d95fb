package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	firstBackoff   = 20 * time.Millisecond
	longestBackoff = 500 * time.Millisecond
	// longestAdvice keeps one node from silencing a client for good.
	longestAdvice = 10 * time.Second
	// With mostJitter, a client is back within 7 s of an overload's end, since sequencers then advise up to 6.
	mostJitter = time.Second
)

// backoff doubles its wait each time, with jitter so that clients do not return together.
type backoff struct{ last time.Duration }

// after waits out a failure, for at least as long as the node advised.
func (b *backoff) after(ctx context.Context, failure error) error {
	b.last = min(max(2*b.last, firstBackoff), longestBackoff)
	if !clock.Sleep(ctx, max(b.last/2+rand.N(b.last/2), advisedWait(failure))) {
		return context.Cause(ctx)
	}
	return nil
}

// advisedWait returns what a node asked for and up to as much again, but at most mostJitter more.
func advisedWait(failure error) time.Duration {
	var advice time.Duration
	if refused, ok := errors.AsType[*RefusalError](failure); ok {
		advice = time.Duration(refused.Refusal.GetRetryAfterMs()) * time.Millisecond
	} else if failed, ok := errors.AsType[*connect.Error](failure); ok {
		seconds, _ := strconv.ParseUint(failed.Meta().Get("Retry-After"), 10, 16) // no advice is 0
		advice = time.Duration(seconds) * time.Second
	}
	advice = min(advice, longestAdvice)
	return advice + rand.N(min(advice, mostJitter)+1)
}

// crowded reports whether every sequencer would refuse alike, so that moving to another only costs it a connection.
func crowded(failure error) bool {
	refused, ok := errors.AsType[*RefusalError](failure)
	return ok && (refused.Refusal.GetCode() == api.Refusal_OVERLOADED || refused.Refusal.GetCode() == api.Refusal_PAUSED)
}

// insist repeats a call until it succeeds, ctx ends or the nodes prove to be another chain's.
func insist[T any](ctx context.Context, call func(context.Context) (T, error)) (none T, _ error) {
	for wait := (backoff{}); ; {
		value, err := call(ctx)
		if err == nil || errors.Is(err, ErrOtherChain) || errors.Is(err, ErrRestored) {
			return value, err
		}
		if stopped := wait.after(ctx, err); stopped != nil {
			return none, errors.Join(stopped, err)
		}
	}
}

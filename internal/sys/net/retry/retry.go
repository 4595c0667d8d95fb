// Package retry says how long to wait before asking another machine again. Nodes, commands and the Go client all use it.
package retry

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	first = 20 * time.Millisecond
	// Longest is the usual limit of a wait, and so the most that backing off adds to an outage.
	Longest = 500 * time.Millisecond
	// longestAdvice keeps one node from silencing a client for good.
	longestAdvice = 10 * time.Second
	// With mostJitter, a client is back within 7 s of an overload's end, since sequencers then advise up to 6.
	mostJitter = time.Second
)

// Backoff doubles its wait each time, with jitter so that callers do not return together. The zero value is ready.
type Backoff struct {
	// First and Longest replace the usual bounds, if they are set.
	First, Longest time.Duration

	last time.Duration
}

// Next returns the wait after one more failure.
func (b *Backoff) Next() time.Duration {
	b.last = max(min(2*b.last, cmp.Or(b.Longest, Longest)), cmp.Or(b.First, first))
	return b.last/2 + rand.N(b.last/2+1)
}

// Reset follows a success.
func (b *Backoff) Reset() { b.last = 0 }

// Wait waits for [Backoff.Next], and reports whether ctx is still live.
// It is for a failure of several nodes, of which no one may speak for the rest.
func (b *Backoff) Wait(ctx context.Context) bool { return clock.Sleep(ctx, b.Next()) }

// After is [Backoff.Wait] for one node's failure. It waits for at least as long as that advises.
func (b *Backoff) After(ctx context.Context, failure error) bool {
	return clock.Sleep(ctx, max(b.Next(), Advised(failure)))
}

// An Adviser is an error that says when to ask again.
type Adviser interface {
	error
	RetryAfter() time.Duration
}

// Advised returns what a failure asks for and up to as much again, but at most a second more.
func Advised(failure error) time.Duration {
	var advice time.Duration
	if adviser, ok := errors.AsType[Adviser](failure); ok {
		advice = min(adviser.RetryAfter(), longestAdvice)
	} else if failed, ok := errors.AsType[*connect.Error](failure); ok {
		advice = Header(failed.Meta())
	}
	return Spread(advice)
}

// Spread adds the jitter to a node's advice.
func Spread(advice time.Duration) time.Duration { return advice + rand.N(min(advice, mostJitter)+1) }

// Header returns the wait in an answer's Retry-After, which is seconds or a date, or 0.
func Header(h http.Header) (advice time.Duration) {
	value := h.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		advice = time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(value); err == nil {
		advice = time.Until(date)
		if sent, err := http.ParseTime(h.Get("Date")); err == nil { // the two clocks may differ
			advice = date.Sub(sent)
		}
	}
	return min(max(advice, 0), longestAdvice)
}

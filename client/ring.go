package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/internal/serve"
	"github.com/tidewell/quayside/internal/wake"
)

const (
	// attemptTimeout is the longest that one node may take over a call.
	attemptTimeout = 20 * time.Second
	// hedgeAfter is how long a read waits for one node before it also asks the next.
	hedgeAfter = 500 * time.Millisecond
	// feedSilence ends a feed. Nodes send a message every second.
	feedSilence    = 3 * time.Second
	firstBackoff   = 20 * time.Millisecond
	longestBackoff = 500 * time.Millisecond
)

// ring is the nodes of one role. Callers stay with one until it fails them.
type ring[Node any] struct {
	role      string
	addresses []string
	nodes     []Node
	turn      atomic.Uint64
}

func (r *ring[Node]) fill(role string, h *http.Client, addresses []string, dial func(connect.HTTPClient, string, ...connect.ClientOption) Node) {
	r.role, r.addresses = role, addresses
	for _, address := range addresses {
		r.nodes = append(r.nodes, dial(h, serve.URL(address)))
	}
	r.turn.Store(uint64(rand.Uint32()))
}

func (r *ring[Node]) at(turn uint64) int { return int(turn % uint64(len(r.nodes))) }

func (r *ring[Node]) empty() error { return fmt.Errorf("the network lists no %s", r.role) }

func (r *ring[Node]) silent(ctx context.Context, last error) error {
	return fmt.Errorf("no %s answered (%w); the last was %w", r.role, context.Cause(ctx), last)
}

// try calls one node at a time until one gives an answer, or an error that another would give too.
func (r *ring[Node]) try(ctx context.Context, call func(Node) error) error {
	if len(r.nodes) == 0 {
		return r.empty()
	}
	var wait backoff
	var last error
	for lacking := map[int]bool{}; ; {
		turn, began := r.turn.Load(), time.Now()
		at := r.at(turn)
		err := call(r.nodes[at])
		if time.Since(began) > feedSilence { // a feed that ran for a while starts its search afresh
			wait = backoff{}
			clear(lacking)
		}
		if IsDropped(err) { // another may keep more history
			lacking[at] = true
		}
		if err == nil || final(err) || len(lacking) == len(r.nodes) {
			return err
		}
		if ctx.Err() == nil || last == nil {
			last = fmt.Errorf("%s: %w", r.addresses[at], err)
		}
		if ctx.Err() == nil {
			r.turn.CompareAndSwap(turn, turn+1)
		}
		if wait.sleep(ctx) != nil {
			return r.silent(ctx, last)
		}
	}
}

// reply is what one node made of a call.
type reply[T any] struct {
	turn  uint64
	value T
	stale bool
	err   error
}

// ask is try for a call with no effect. It keeps after each node by itself, and
// starts on the next as soon as one fails. While all are slow it doubles their
// number, so frozen nodes hold up little, however many there are. It settles
// for a stale answer only if no node soon has a better one.
func ask[Node, T any](ctx context.Context, r *ring[Node], call func(context.Context, Node) (value T, stale bool, err error)) (none T, _ error) {
	if len(r.nodes) == 0 {
		return none, r.empty()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies, first, asked := make(chan reply[T]), r.turn.Load(), 0
	hedge := time.NewTimer(hedgeAfter)
	defer hedge.Stop()
	var stale *reply[T]
	last := errors.New("silent")
	for lacking, overdue := 0, false; ; {
		if asked < len(r.nodes) {
			want := asked + 1
			if overdue {
				want = min(2*asked, len(r.nodes))
			}
			for ; asked < want; asked++ {
				go pester(ctx, r, first+uint64(asked), call, replies)
			}
			overdue = false
			hedge.Reset(hedgeAfter)
		} else if stale != nil && (overdue || lacking == asked) {
			return stale.value, stale.err
		}
		select {
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.DeadlineExceeded) { // or a caller in a hurry would never get past these
				r.turn.CompareAndSwap(first, first+uint64(asked))
			}
			return none, r.silent(ctx, last)
		case <-hedge.C:
			overdue = true
		case got := <-replies:
			switch {
			case got.usable() && !got.stale:
				r.turn.CompareAndSwap(first, got.turn)
				return got.value, got.err
			case got.usable():
				if lacking++; stale == nil || stale.err != nil {
					stale = &got
				}
			case IsDropped(got.err):
				if lacking++; lacking == len(r.nodes) && stale == nil {
					return none, got.err
				}
			case ctx.Err() == nil:
				last = fmt.Errorf("%s: %w", r.addresses[r.at(got.turn)], got.err)
			}
		}
	}
}

func (r reply[T]) usable() bool { return r.err == nil || final(r.err) }

// pester calls one node until it has said all that it can, and reports each attempt.
func pester[Node, T any](ctx context.Context, r *ring[Node], turn uint64, call func(context.Context, Node) (T, bool, error), replies chan<- reply[T]) {
	for wait := (backoff{}); ; {
		got := reply[T]{turn: turn}
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		got.value, got.stale, got.err = call(attempt, r.nodes[r.at(turn)])
		cancel()
		select {
		case replies <- got:
		case <-ctx.Done():
		}
		if got.usable() || IsDropped(got.err) || wait.sleep(ctx) != nil {
			return
		}
	}
}

func final(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeInvalidArgument || code == connect.CodeNotFound || code == connect.CodeFailedPrecondition
}

// backoff doubles its wait each time, with jitter so that clients do not return together.
type backoff struct{ last time.Duration }

func (b *backoff) sleep(ctx context.Context) error {
	b.last = min(max(2*b.last, firstBackoff), longestBackoff)
	if !wake.Sleep(ctx, b.last/2+rand.N(b.last/2)) {
		return context.Cause(ctx)
	}
	return nil
}

// insist repeats a call until it succeeds or ctx ends.
func insist[T any](ctx context.Context, call func(context.Context) (T, error)) (none T, _ error) {
	for wait := (backoff{}); ; {
		value, err := call(ctx)
		if err == nil {
			return value, nil
		}
		if stopped := wait.sleep(ctx); stopped != nil {
			return none, errors.Join(stopped, err)
		}
	}
}

package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

const (
	// attemptTimeout is the longest that one node may be silent in a call.
	attemptTimeout = 20 * time.Second
	// hedgeAfter is how long a read waits for one node before it also asks the next.
	hedgeAfter = 500 * time.Millisecond
	// feedSilence ends a feed. Nodes send a message every second.
	feedSilence = 3 * time.Second
)

// ring is the nodes of one role. Callers stay with one until it fails them.
type ring[Node any] struct {
	role      string
	addresses []string
	nodes     []Node
	turn      atomic.Uint64
}

func (r *ring[Node]) fill(role string, h connect.HTTPClient, addresses []string, maxBytes int,
	dial func(connect.HTTPClient, string, ...connect.ClientOption) Node,
) {
	r.role, r.addresses = role, addresses
	for _, address := range addresses {
		r.nodes = append(r.nodes, dial(reporting{h}, call.URL(address), call.Bounded(maxBytes)))
	}
	r.turn.Store(uint64(rand.Uint32()))
}

func (r *ring[Node]) at(turn uint64) int { return int(turn % uint64(len(r.nodes))) }

func (r *ring[Node]) empty() error { return fmt.Errorf("the network lists no %s", r.role) }

func (r *ring[Node]) silent(ctx context.Context, last error) error {
	return fmt.Errorf("no %s answered (%w); the last was %w", r.role, context.Cause(ctx), last)
}

// failed names the node behind an error. What one node cannot know is not yet
// the call's answer, so such an error keeps only its words.
func (r *ring[Node]) failed(at int, err error) error {
	if cannotKnow(err) {
		return fmt.Errorf("%s: %s", r.addresses[at], err.Error())
	}
	return fmt.Errorf("%s: %w", r.addresses[at], err)
}

// cannotKnow reports whether it is no use asking that node again, though another may answer.
func cannotKnow(err error) bool {
	return IsDropped(err) || errors.Is(err, ErrOtherChain) || errors.Is(err, errOldVerifier)
}

// unknowing holds the errors of the nodes that cannot know, by their place in the ring.
type unknowing map[int]error

func (u unknowing) dropped() error {
	for _, err := range u {
		if IsDropped(err) {
			return err
		}
	}
	return nil
}

// why is the error once no node knows. One from this chain says more than a stray's.
func (r *ring[Node]) why(u unknowing) error {
	if err := u.dropped(); err != nil {
		return err
	}
	for _, err := range u {
		if errors.Is(err, errOldVerifier) {
			return err
		}
	}
	return fmt.Errorf("no %s in the network's list is of this chain; %s: %w", r.role, r.addresses[0], u[0])
}

// progressError is the failure of a feed that had moved on. A node that lacked its earlier place may have the new one.
type progressError struct{ error }

func (p progressError) Unwrap() error { return p.error }

func afterProgress(err error, moved bool) error {
	if err != nil && moved {
		return progressError{err}
	}
	return err
}

// try calls one node at a time until one gives an answer, or an error that another would give too.
func (r *ring[Node]) try(ctx context.Context, call func(Node) error) error {
	if len(r.nodes) == 0 {
		return r.empty()
	}
	var wait retry.Backoff
	var last error
	for lacking := (unknowing{}); ; {
		turn, began := r.turn.Load(), time.Now()
		at := r.at(turn)
		err := call(r.nodes[at])
		if err == nil || final(err) {
			return err
		}
		if _, moved := errors.AsType[progressError](err); moved || time.Since(began) > feedSilence { // such a feed starts its search afresh
			wait.Reset()
			clear(lacking)
		}
		delete(lacking, at)
		if cannotKnow(err) {
			lacking[at] = err
		}
		if len(lacking) == len(r.nodes) {
			return r.why(lacking)
		}
		if ctx.Err() == nil || last == nil {
			last = r.failed(at, err)
		}
		if ctx.Err() == nil && !crowded(err) || errors.Is(err, errNeverBegan) {
			r.turn.CompareAndSwap(turn, turn+1)
		}
		if !wait.After(ctx, err) {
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
// number, so frozen nodes hold up little, however many there are. Past the second it asks
// no more while an answer is arriving, since they would share the line. It settles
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
	lacking := unknowing{}
	var arriving atomic.Bool
	for finished, overdue, widen := 0, false, true; ; {
		if asked < len(r.nodes) && widen {
			want := asked + 1
			if overdue {
				want = min(2*asked, len(r.nodes))
			}
			for ; asked < want; asked++ {
				go pester(ctx, r, first+uint64(asked), call, &arriving, replies)
			}
			overdue = false
			hedge.Reset(hedgeAfter)
		} else if stale != nil && (overdue || finished == asked) {
			return stale.settle(lacking)
		}
		select {
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.DeadlineExceeded) { // or a caller in a hurry would never get past these
				r.turn.CompareAndSwap(first, first+uint64(asked))
			}
			return none, r.silent(ctx, last)
		case <-hedge.C:
			overdue = !arriving.Swap(false) || asked == 1
			widen = overdue
			hedge.Reset(hedgeAfter)
		case got := <-replies:
			widen = true
			switch {
			case got.usable() && !got.stale:
				r.turn.CompareAndSwap(first, got.turn)
				return got.value, got.err
			case got.usable():
				finished++
				stale = got.or(stale)
			case cannotKnow(got.err):
				finished++
				lacking[r.at(got.turn)] = got.err
				if len(lacking) == len(r.nodes) {
					return none, r.why(lacking)
				}
				last = r.failed(r.at(got.turn), got.err)
			case ctx.Err() == nil:
				last = r.failed(r.at(got.turn), got.err)
			}
		}
	}
}

func (r *reply[T]) usable() bool { return r.err == nil || final(r.err) }

// or returns the better of two stale replies: an answer before an error, the statement that reaches further back, and then a current one.
func (r *reply[T]) or(other *reply[T]) *reply[T] {
	if other == nil || other.err != nil ||
		r.err == nil && (startOf(r.value) < startOf(other.value) || startOf(r.value) == startOf(other.value) && isStale(other.value) && !isStale(r.value)) {
		return r
	}
	return other
}

func isStale(value any) bool {
	told, ok := value.(answer)
	return ok && told.GetFreshness().GetStale()
}

func startOf(answer any) uint64 {
	statement, _ := answer.(*api.GetStatementResponse)
	return statement.GetFrom()
}

// settle returns a stale reply for want of a better. A node that is behind
// cannot know that a thing is missing, so it yields to one that says as much.
func (r *reply[T]) settle(lacking unknowing) (none T, _ error) {
	if dropped := lacking.dropped(); r.err != nil && dropped != nil {
		return none, dropped
	}
	return r.value, r.err
}

// pester calls one node until it has said all that it can, and reports each attempt.
func pester[Node, T any](ctx context.Context, r *ring[Node], turn uint64, call func(context.Context, Node) (T, bool, error),
	arriving *atomic.Bool, replies chan<- reply[T],
) {
	for wait := (retry.Backoff{}); ; {
		got := reply[T]{turn: turn}
		attempt, cancel := context.WithCancelCause(ctx)
		silence := time.AfterFunc(attemptTimeout, func() { cancel(context.DeadlineExceeded) })
		got.value, got.stale, got.err = call(onProgress(attempt, func() {
			arriving.Store(true)
			silence.Reset(attemptTimeout)
		}), r.nodes[r.at(turn)])
		silence.Stop()
		cancel(nil)
		select {
		case replies <- got:
		case <-ctx.Done():
		}
		if got.usable() || cannotKnow(got.err) || !wait.After(ctx, got.err) {
			return
		}
	}
}

func final(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeInvalidArgument || code == connect.CodeNotFound || code == connect.CodeFailedPrecondition ||
		errors.Is(err, ErrRestored)
}

package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// An order needs news from a verifier now and then, for its expiry. A cancel needs none, and must not wait for
// that order. Nor may the order come after it, and rest. So an order that a cancel overtakes is never sent.
// Nor is a new key or a grant that a revocation overtakes. That holds for any key, since only the chain knows which number is whose.

var errCancelledFirst = errors.New("it was cancelled while it waited for a verifier, by a later cancel or revocation")

// isUrgent reports whether a transaction only ends orders and rights, and so may pass the line.
func isUrgent(ops []Op) bool {
	return !slices.ContainsFunc(ops, func(op Op) bool {
		onlyKeeps := op.Kind == frame.KeepKey && !op.OrAdd
		return !isCancel(op) && !endsRights(op) && op.Kind != frame.Sweep && !onlyKeeps
	})
}

func endsRights(op Op) bool {
	return revokes(op) && op.Kind != frame.Sweep || op.Kind == frame.RevokeOtherKeys
}

// waiter is a call to Send that waits for a verifier, or behind one that does.
type waiter struct {
	txs     [][]Op
	overdue time.Time
	ended   context.Context // once it is queued, or never will be
	end     context.CancelCauseFunc
	left    chan struct{}
}

func (s *Signer) join(ctx context.Context, txs [][]Op) *waiter {
	w := &waiter{txs: txs, overdue: time.Now().Add(ReadPatience), left: make(chan struct{})}
	w.ended, w.end = context.WithCancelCause(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.line = append(s.line, w)
	return w
}

func (s *Signer) leave(w *waiter) {
	w.end(nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.line = slices.DeleteFunc(s.line, func(other *waiter) bool { return other == w })
	close(w.left)
}

// before returns the waiter ahead of one, or with nil the last. It is nil if there is none.
func (s *Signer) before(w *waiter) *waiter {
	s.mu.Lock()
	defer s.mu.Unlock()
	if ahead := s.ahead(w); len(ahead) > 0 {
		return ahead[len(ahead)-1]
	}
	return nil
}

func (s *Signer) ahead(w *waiter) []*waiter {
	if at := slices.Index(s.line, w); at >= 0 {
		return s.line[:at]
	}
	return s.line
}

// takeTurn waits for those ahead, and then asks a verifier unless they have learnt enough.
func (s *Signer) takeTurn(w *waiter, asked uint64) (*standing, error) {
	for earlier := s.before(w); earlier != nil; earlier = s.before(w) {
		select {
		case <-earlier.left:
		case <-w.ended.Done():
			return nil, notTaken(context.Cause(w.ended))
		}
	}
	if at := s.standing.Load(); s.client.suffices(at, w.txs, asked) {
		return at, nil
	}
	return s.client.standing(w.ended)
}

// awaitNews asks a verifier where the chain is. If that takes long, the cancels among the waiter's operations go ahead by themselves.
func (s *Signer) awaitNews(w *waiter, asked uint64) (*standing, error) {
	var at *standing
	var err error
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		at, err = s.takeTurn(w, asked)
	}()
	select {
	case <-answered:
	case <-time.After(time.Until(w.overdue)):
		for _, ops := range w.txs {
			if cancels := leadingCancels(ops); len(cancels) > 0 {
				s.overtake([][]Op{cancels}, w)
				_, _ = s.queue(s.life, w.ended, [][]Op{cancels}, Forever, new(standing), nil) // if this fails, so does the waiter
			}
		}
		<-answered
	}
	if err == nil {
		s.standing.Store(at)
	}
	return at, err
}

func leadingCancels(ops []Op) []Op {
	if end := slices.IndexFunc(ops, func(op Op) bool { return !isCancel(op) }); end >= 0 {
		return ops[:end]
	}
	return ops
}

// overtake clears the way for some transactions' cancels and revocations. Each earlier waiter that they
// cover has until it is overdue to be queued first, and is otherwise dropped.
func (s *Signer) overtake(txs [][]Op, own *waiter) {
	s.mu.Lock()
	line := slices.Clone(s.ahead(own))
	s.mu.Unlock()
	for _, w := range line {
		if covers(slices.Concat(txs...), slices.Concat(w.txs...)) {
			clock.Sleep(w.ended, time.Until(w.overdue))
			w.end(errCancelledFirst)
		}
	}
}

// covers reports whether some operations may end an order or a right that earlier ones make.
func covers(later, earlier []Op) bool {
	return slices.ContainsFunc(earlier, func(op Op) bool {
		if givesRights(op) {
			return slices.ContainsFunc(later, endsRights)
		}
		return op.Places() && slices.ContainsFunc(later, func(cancel Op) bool { return removes(cancel, op.Market, op.OrderID) })
	})
}

func removes(cancel Op, market uint16, id uint32) bool {
	if cancel.Kind == frame.CancelAll {
		return cancel.Market == AllMarkets || cancel.Market == market
	}
	return cancel.Kind == frame.Cancel && cancel.Market == market && cancel.OrderID == id
}

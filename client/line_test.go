package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api/apiconnect"
)

// withFrozenVerifiers returns a signer, and a way to start a call to Send that waits for a verifier.
func withFrozenVerifiers(t *testing.T) (_ *fakeSequencer, _ *Signer, wait func(...Op) <-chan error) {
	node, mux := &fakeSequencer{script: always(false)}, http.NewServeMux()
	mux.Handle(apiconnect.NewSequencerServiceHandler(node))
	mux.Handle("/", frozen)
	s := signerOf(t, among(t, mux))
	waiting := func() int {
		s.mu.Lock()
		defer s.mu.Unlock()
		return len(s.line)
	}
	return node, s, func(ops ...Op) <-chan error {
		ended, before := make(chan error, 1), waiting()
		go func() {
			_, err := s.Send(t.Context(), ops...)
			ended <- err
		}()
		require.Eventually(t, func() bool { return waiting() > before }, time.Minute, time.Millisecond)
		return ended
	}
}

func TestAnOrderThatACancelOvertakesIsNeverSent(t *testing.T) {
	node, s, wait := withFrozenVerifiers(t)
	covered, other := wait(Place(Order{Market: 1, ID: 7, Price: 1, Lots: 1})), wait(Replace(Order{Market: 2, ID: 7, Price: 1, Lots: 1}))
	require.NoError(t, post(t.Context(), s, CancelAll(1)))
	require.ErrorIs(t, <-covered, ErrNotTaken)
	require.NoError(t, post(t.Context(), s, Cancel(2, 8)))
	require.Empty(t, other)
	require.NoError(t, post(t.Context(), s, Cancel(2, 7)))
	require.ErrorIs(t, <-other, ErrNotTaken)
	node.want(t, CancelAll(1), Cancel(2, 8), Cancel(2, 7))
}

func TestStaleQuotesAreCancelledWhileTheNewOnesWait(t *testing.T) {
	node, s, wait := withFrozenVerifiers(t)
	wait(CancelAll(1), Place(Order{Market: 1, ID: 1, Price: 1, Lots: 1}))
	require.Eventually(t, func() bool { return s.Next() == 1 }, time.Minute, time.Millisecond)
	require.NoError(t, post(t.Context(), s, RevokeKey(3)))
	node.want(t, CancelAll(1), RevokeKey(3))
}

func TestACancellerSendsNothingElse(t *testing.T) {
	node, s, _ := withFrozenVerifiers(t)
	s.onlyCancels = true
	_, err := s.Send(t.Context(), CancelAll(1), Transfer(1, 0, 5))
	require.ErrorIs(t, err, errOnlyCancels)
	node.want(t)
}

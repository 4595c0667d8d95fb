package client

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api/apiconnect"
)

// withFrozenVerifiers returns a signer, and a way to start a call to Send that waits for a verifier.
func withFrozenVerifiers(t *testing.T) (_ *fakeSequencer, _ *Signer, wait func(...Op) <-chan error) {
	return withVerifier(t, frozen)
}

func withVerifier(t *testing.T, verifier http.Handler) (_ *fakeSequencer, _ *Signer, wait func(...Op) <-chan error) {
	node, mux := &fakeSequencer{script: always(false)}, http.NewServeMux()
	mux.Handle(apiconnect.NewSequencerServiceHandler(node))
	mux.Handle("/", verifier)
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

func TestRightsThatARevocationOvertakesAreNeverGiven(t *testing.T) { // CL250, CL254
	bot := AddressOf(ed25519.NewKeyFromSeed([]byte("the seed of a key that is no dev")))
	for name, ops := range map[string][]Op{
		"by public key": {AddKey(bot, false), RevokePublicKey(bot)},
		"by number":     {KeepOrAddKey(bot, 3, 0), RevokeKey(3)},
		"grants":        {Grant(3, Limit{Price: 1}), RevokeGrants(3)},
		"all others":    {AddKey(bot, false), KeepKey(Address{1}, 2), RevokeOtherKeys()},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, s, wait := withFrozenVerifiers(t)
			s.toldEdition = 3
			order, rights := wait(Place(Order{ID: 7, Price: 1, Lots: 1})), wait(ops[0])
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := s.Send(ctx, ops[1:]...)
			require.NoError(t, err)
			select {
			case err = <-rights:
			case <-ctx.Done():
			}
			require.ErrorIs(t, err, ErrNotTaken)
			require.Empty(t, order)
			require.EqualValues(t, 1, s.Next())
		})
	}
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

func TestCallsThatWaitForAVerifierKeepTheirOrder(t *testing.T) {
	thawed := make(chan struct{})
	node, _, wait := withVerifier(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-thawed:
			handler(apiconnect.NewVerifierServiceHandler(fakeVerifier{})).ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	}))
	var ops []Op
	var ends []<-chan error
	for price := range uint64(10) {
		for _, op := range []Op{Place(Order{ID: 1, Price: 1 + price, Lots: 1}), Transfer(1, 0, 1+price)} {
			ops, ends = append(ops, op), append(ends, wait(op))
		}
	}
	close(thawed)
	for _, end := range ends {
		require.NoError(t, <-end)
	}
	require.Eventually(t, func() bool {
		node.mu.Lock()
		defer node.mu.Unlock()
		return len(node.log) == len(ops)
	}, time.Minute, time.Millisecond)
	node.want(t, ops...)
}

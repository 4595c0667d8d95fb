package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAVerifierThatCannotListReferencesIsCalledTooOld(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var calls atomic.Int32
	c := among(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) == 3 { // by now the client has taken in the first answer
			giveUp()
		}
		http.NotFound(w, r) // as a release answers a call that it lacks
	}))
	var failure error
	for _, err := range c.Remembered(ctx, 1, nil) {
		failure = err
	}
	require.ErrorContains(t, failure, "a verifier is too old to list an account's references")
}

package client

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// behindProxy returns a signer whose sequencer gets only the requests that refuses lets by.
func behindProxy(t *testing.T, refuses func(http.ResponseWriter, *http.Request) bool) *Signer {
	node := handler(apiconnect.NewSequencerServiceHandler(&fakeSequencer{script: always(false)}))
	c, line := over(t, 1<<30, 0, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !refuses(w, r) {
			w.Header().Set(call.ChainHeader, goods.ID().String())
			node.ServeHTTP(w, r)
		}
	}))
	c.sequencers.fill("sequencer", call.Pin(line, goods.ID()), []string{"node:1"}, maxAnswerBytes, apiconnect.NewSequencerServiceClient)
	c.posted.start.Do(func() {}) // this node has no marks
	return signerOf(t, c)
}

func sendMany(t *testing.T, s *Signer, count int) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	txs := make([][]Op, count)
	for i := range txs {
		txs[i] = []Op{Transfer(1, 0, 1000)}
	}
	sent, err := s.SendRecorded(ctx, txs, nil)
	require.NoError(t, err)
	require.NoError(t, sent[count-1].Posted(ctx))
}

func TestRequestsShrinkToFitAProxysLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sendMany(t, behindProxy(t, func(w http.ResponseWriter, r *http.Request) bool {
			large := r.ContentLength > 10_000
			if large {
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			}
			return large
		}), 1000)
	})
}

func TestAProxysRetryAfterIsKept(t *testing.T) {
	for _, advice := range []string{"3", "Sat, 01 Jan 2000 00:00:03 GMT"} {
		synctest.Test(t, func(t *testing.T) {
			began, refused := time.Now(), false
			sendMany(t, behindProxy(t, func(w http.ResponseWriter, _ *http.Request) bool {
				if refused {
					return false
				}
				refused = true
				w.Header().Set("Retry-After", advice)
				w.WriteHeader(http.StatusTooManyRequests)
				return true
			}), 1)
			require.InDelta(t, 3.5, time.Since(began).Seconds(), 0.6)
		})
	}
}

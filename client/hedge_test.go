package client

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
)

func TestALateRequestAlsoGoesToTheNextNode(t *testing.T) {
	node := func(refuses bool) http.Handler {
		return handler(apiconnect.NewSequencerServiceHandler(&fakeSequencer{script: always(refuses)}))
	}
	for name, tc := range map[string]struct {
		own, next       http.Handler
		taken, doubtful bool
		turn            uint64
	}{
		"the first is frozen":            {frozen, node(false), true, true, 1},
		"the next is frozen":             {node(false), frozen, true, true, 0},
		"both refuse":                    {node(true), node(true), false, false, 0},
		"the next's answer is of no use": {node(true), http.NotFoundHandler(), false, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			hedged := make(chan struct{})
			c := among(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				<-hedged
				tc.own.ServeHTTP(w, r)
			}), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				close(hedged)
				tc.next.ServeHTTP(w, r)
			}))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			s, f := &sender{Signer: &Signer{client: c}, shown: func() string { return "" }}, new(flight)
			tx := append(frame.AppendExpiringBody(nil, 0, 0, 0, []Op{Transfer(1, 0, 5)}), make([]byte, frame.SignatureSize)...)
			answer := s.hedged(ctx, c.sequencers.nodes[0], &api.SubmitRequest{Transactions: [][]byte{tx}}, []*flight{f}, 0)
			require.NoError(t, answer.err)
			require.Equal(t, tc.taken, answer.tookAll())
			require.Equal(t, tc.doubtful, f.doubtful)
			require.Equal(t, tc.turn, c.sequencers.turn.Load())
		})
	}
}

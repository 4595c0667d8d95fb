package intake

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

func TestAStreamsArrearsWaitAndAreNotRefused(t *testing.T) {
	const requests, each = 40, 16
	for name, tc := range map[string]struct{ good, queued int }{"a proven connection": {proofSignatures, requests / 4}, "a new one": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				g, txs := New(&node{capacity: 10_000, pressure: -1}, frame.ChainID{}), signed(1, each)
				g.proven.limit = requests * (requestWeight + each*int64(txWeight+len(txs[0])))
				g.connection("stream").good.Store(int64(tc.good))
				admitted := make(chan *Request, requests)
				go func() {
					defer close(admitted)
					for range requests {
						r := g.Admit("stream", "", txs)
						admitted <- r
						g.Follow(ctx, r)
					}
				}()
				synctest.Wait()
				require.Len(t, admitted, tc.queued)
				go g.proven.work(ctx)
				go g.fresh.work(ctx)
				for r := range admitted {
					require.Equal(t, each, count(r, job.Accepted))
				}
			})
		})
	}
}

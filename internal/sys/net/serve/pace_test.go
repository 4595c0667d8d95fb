package serve

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadsWaitWhileTheSchedulerIsFull(t *testing.T) {
	require.GreaterOrEqual(t, newPacer(1).runnable(), int64(0), "the runtime has no such metric")
	synctest.Test(t, func(t *testing.T) {
		var runnable, passed atomic.Int64
		p := newPacer(1)
		p.runnable = runnable.Load
		runnable.Store(p.limit)
		for range 1000 {
			go func() {
				p.wait()
				passed.Add(1)
			}()
		}
		time.Sleep(10*paceCheck + paceCheck/2)
		require.InDelta(t, 10, passed.Load(), 5, "a few pass, so that none starves")
		runnable.Store(0)
		time.Sleep(2 * paceCheck)
		require.EqualValues(t, 1000, passed.Load())
	})
}

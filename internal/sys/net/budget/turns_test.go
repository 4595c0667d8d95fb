package budget

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The node stands still for a second, and needs 6 s for them all. Each gives up after a second and asks again at once.
func TestACrowdThatGivesUpAndAsksAgainIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, work = 3000, 2 * time.Millisecond
		q, began := queue{size: 1, inside: 1}, time.Now()
		time.AfterFunc(time.Second, q.leave)
		var served atomic.Int64
		var crowd sync.WaitGroup
		ask := func() (inTime bool) {
			ctx, giveUp := context.WithTimeout(t.Context(), time.Second)
			defer giveUp()
			if q.enter(ctx) {
				go func() {
					time.Sleep(work)
					q.leave()
				}()
				time.Sleep(work)
			}
			return ctx.Err() == nil
		}
		for i := range clients {
			crowd.Go(func() {
				for time.Sleep(time.Duration(i) * time.Second / clients); time.Since(began) < 2*clients*work+2*time.Second; {
					if ask() {
						served.Add(1)
						return
					}
				}
			})
		}
		crowd.Wait()
		time.Sleep(work)
		require.EqualValues(t, clients, served.Load())
	})
}

func TestNewcomersAtMostDoubleAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiting = 1000
		var line Line[int]
		for i := range waiting {
			line.Join(i)
		}
		time.Sleep(time.Second)
		var old []int
		for range 2 * waiting {
			line.Join(-1)
			if who := line.Next(); who >= 0 {
				old = append(old, who)
			}
		}
		require.Len(t, old, waiting)
		require.IsIncreasing(t, old)
	})
}

func TestACallerThatHasGoneGetsNoTurn(t *testing.T) {
	gone, leave := context.WithCancel(t.Context())
	leave()
	turns, ctx := NewTurns(1), context.WithValue(gone, connKey{}, &conn{budget: new(Budget), client: new(client)})
	for range 100 {
		_, err := turns.TakeAs(ctx, Stranger)
		require.ErrorIs(t, err, context.Canceled)
	}
}

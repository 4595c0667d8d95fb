package keepup

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const allowed = 100 * time.Millisecond

// pace has a leader obey one run for a minute. It returns the mean rate, and the most that the run was behind.
func pace(offered float64, speed func(since time.Duration) float64) (rate float64, worst time.Duration) {
	g, began, asked := Gauge{Allowed: allowed}, time.Now(), uint64(0)
	var given, done float64
	for since := Every; since <= time.Minute; since += Every {
		given += float64(Slower(uint64(offered), asked)) * Every.Seconds()
		done = min(given, done+speed(since)*Every.Seconds())
		standing := g.Measure(began.Add(since), uint64(given), uint64(done))
		asked, worst = standing.Rate, max(worst, standing.Behind)
	}
	return given / time.Minute.Seconds(), worst
}

func TestALeaderThatObeysASlowerRunKeepsItCloseAndBusy(t *testing.T) {
	rate, worst := pace(1.2e6, func(time.Duration) float64 { return 1e6 })
	require.InEpsilon(t, 1e6, rate, 0.01)
	require.Less(t, worst, allowed+2*Every)
}

func TestARunThatKeepsUpAsksForNothing(t *testing.T) {
	rate, worst := pace(9e5, func(time.Duration) float64 { return 1e6 })
	require.InEpsilon(t, 9e5, rate, 1e-6)
	require.Zero(t, worst)
}

func TestARunThatStandsStillHoldsNobodyUp(t *testing.T) {
	rate, worst := pace(1.2e6, func(since time.Duration) float64 {
		if since > time.Second {
			return 0
		}
		return 1e6
	})
	require.InEpsilon(t, 1.2e6, rate, 0.01)
	require.Greater(t, worst, 58*time.Second)
}

func TestARunThatCrawlsAsksForNoLessThanTheLeastRate(t *testing.T) {
	rate, _ := pace(1e5, func(time.Duration) float64 { return 100 })
	require.InEpsilon(t, LeastRate, rate, 0.01)
}

func TestAGaugeForgetsALogThatStartsAgain(t *testing.T) {
	g, now := Gauge{Allowed: allowed}, time.Now()
	g.Measure(now, 1000, 500)
	require.Zero(t, g.Measure(now.Add(time.Second), 10, 10))
}

func TestALeaderObeysTheFasterFollowerAndOnlyWhileBothAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var board Board
		names := []string{"a", "b"}
		follow := func(name string, s Standing) (stop func()) {
			ctx, stop := context.WithCancel(t.Context())
			from, to := io.Pipe()
			go board.Listen(name, from)
			go func() {
				defer to.Close()
				Tell(ctx, to, func() *Standing { return &s })
			}()
			synctest.Wait()
			return stop
		}
		follow("a", Standing{time.Second, 300_000})
		require.Zero(t, board.Rate(names), "the other has said nothing")
		stop := follow("b", Standing{allowed, 700_000})
		time.Sleep(time.Minute)
		require.EqualValues(t, 700_000, board.Rate(names))
		require.Equal(t, "b", board.Readiest(names, time.Minute))
		require.Empty(t, board.Readiest(names, allowed))

		stop()
		time.Sleep(stillAfter)
		require.Zero(t, board.Rate(names), "the other has died")
		require.Equal(t, "a", board.Readiest(names, time.Minute))
		follow("b", Standing{})
		require.Zero(t, board.Rate(names), "the other keeps up")
	})
}

package intake

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// led is a node whose leader does what route says.
type led struct {
	node
	route func(*job.Job)
}

func (l *led) Route(j *job.Job) { l.route(j) }

func startLed(t *testing.T, route func(*job.Job)) *Gate {
	g := New(&led{capacity: 420_000, route: route}, frame.ChainID{})
	go g.fresh.work(t.Context())
	return g
}

func TestWhileTheLedgerIsAwayFewSignaturesAreChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		verdict := job.NoLedger
		payment := [][]byte{frame.Sign(key, frame.ChainID{}, frame.DomainSequenced, 1, 0, []frame.Op{{Kind: frame.Transfer, Account: 2, Amount: 1}})}
		g := startLed(t, func(j *job.Job) {
			j.Fill(verdict)
			j.Done(true)
		})
		for range 50 {
			require.Equal(t, 1, count(g.Admit("a", "", payment), job.NoLedger))
		}
		require.EqualValues(t, 1, g.Checked())
		verdict = job.Accepted
		time.Sleep(echoTime)
		require.Equal(t, 1, count(g.Admit("a", "", payment), job.Accepted))
	})
}

func TestARequestThatHasWaitedTooLongIsRefusedUnchecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(&node{capacity: 420_000}, frame.ChainID{})
		late := g.Admit("a", "", signed(1, 5))
		time.Sleep(job.CheckWithin + time.Millisecond)
		go g.fresh.work(t.Context())
		require.Equal(t, 5, count(late, job.Overloaded))
		require.Zero(t, g.Checked())
	})
}

func TestAnElectionRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waiting []*job.Job
		g := startLed(t, func(j *job.Job) { waiting = append(waiting, j) })
		g.fresh.limit = 100 * (requestWeight + txWeight + int64(len(signed(0, 1)[0])))
		var requests []*Request
		for key := range uint64(150) { // half as much again as the lane holds
			requests = append(requests, g.Admit(string(rune(key)), "", signed(key, 1)))
			time.Sleep(10 * time.Millisecond)
		}
		synctest.Wait()
		for _, j := range waiting {
			j.Fill(job.Accepted)
			j.Done(true)
		}
		for _, r := range requests {
			require.Equal(t, 1, count(r, job.Accepted))
		}
	})
}

func TestAdviceGrowsWithTheCrowdAndSpreadsIt(t *testing.T) {
	const clients, affordable, step = 2000, 250, 250 * time.Millisecond
	a, start := advice{spacing: step / affordable}, time.Now()
	due, busiest := make([]time.Duration, clients), 0
	for now := time.Duration(0); now < 30*time.Second; now += step {
		came := 0
		for i := range due {
			if due[i] <= now {
				due[i] = now + a.draw(start.Add(now))
				came++
			}
		}
		if now > 15*time.Second {
			busiest = max(busiest, came)
		}
	}
	require.Less(t, busiest, 2*affordable)
	require.Less(t, a.draw(start.Add(33*time.Second)), 2*leastWait, "the wait outlasts the crowd")
}

func TestOnlyACrowdIsHeldAndNeverPastItsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, now := New(new(node), frame.ChainID{}), time.Now()
		heldFor := func(age time.Duration) time.Duration {
			at, _ := g.Reconnection(now.Add(-age))
			return max(0, at.Sub(now))
		}
		require.Zero(t, heldFor(0), "a lone client")
		for range mostWait / g.reconnections.spacing {
			require.Less(t, heldFor(0), job.AnswerWithin)
		}
		require.LessOrEqual(t, heldFor(0), time.Second/2, "a client that waits a second would give up, and connect again")
		require.Equal(t, mostHold, heldFor(0))
		require.Equal(t, mostHold/2, heldFor(mostHold/2), "a slow handshake counts")
		require.Zero(t, heldFor(mostHold), "a client that keeps its connection")

		time.Sleep(mostWait)
		now = time.Now()
		require.Zero(t, heldFor(0), "the hold outlasts the crowd")
	})
}

func TestARequestWhoseClientHasGoneIsNotChecked(t *testing.T) {
	g := New(&node{capacity: 420_000}, frame.ChainID{})
	gone, wanted := g.Admit("a", "", signed(1, 5)), g.Admit("b", "", signed(2, 3))
	gone.Abandon()
	go g.fresh.work(t.Context())
	require.Equal(t, 3, count(wanted, job.Accepted))
	require.Zero(t, count(gone, job.Accepted))
	require.EqualValues(t, 3, g.Checked())
}

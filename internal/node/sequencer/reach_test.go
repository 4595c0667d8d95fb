package sequencer

import (
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

func TestALeaderThatNoPeerCanDialHandsOver(t *testing.T) { // SQ105
	t.Parallel()
	c := startSteadyCluster(t)
	leader, a, b := c.roles()
	c.members[a].toPeer[leader].set(severed)
	c.members[b].toPeer[leader].set(severed)
	c.post(a, c.pay(1, 0))
	c.isolate(leader, passing)
}

func TestALeaderThatNoGatewayCanDialHandsOver(t *testing.T) { // SQ105
	t.Parallel()
	c := startClusterWith(t, steadilyGated)
	g := c.startGateway("gateway")
	leader, _, _ := c.roles()
	c.members[g].toPeer[leader].set(severed)
	c.post(g, c.pay(1, 0))
}

func TestALeaderThatGatewaysReachOnlyByOldConnectionsHandsOver(t *testing.T) { // SQ520
	t.Parallel()
	c := startClusterWith(t, steadilyGated)
	g := c.startGateway("gateway")
	c.post(g, c.pay(1, 0))
	c.await("it hears every sequencer", func() bool { return len(c.status(g).Problems) == 0 })
	leader, a, b := c.roles()
	c.members[g].toPeer[a].set(exclusive)
	c.members[g].toPeer[b].set(exclusive)
	c.isolate(leader, severed)
	c.roles(a, b)
	c.isolate(leader, passing)
	c.post(g, c.pay(1, 1))
}

func TestAGatewayThatCannotPassOnJobsIsLost(t *testing.T) { // SQ520
	r := newReach(&Config{GatewayKeys: make([]genesis.Address, 1)})
	r.hearGateway(false)
	require.NotZero(t, r.lost())
	r.hearGateway(true)
	require.Zero(t, r.lost())
}

func TestAFollowerWithAFrozenLogSendsItsClientsElsewhere(t *testing.T) { // SQ106
	t.Parallel()
	c := startSteadyCluster(t)
	leader, follower, _ := c.roles()
	c.stop(follower)
	disk := disktest.Freezable(t, filepath.Join(c.data(follower), "raft"))
	c.start(follower)
	c.post(follower, c.pay(1, 0))
	c.awaitReady(follower)
	marks := must(c.members[follower].WatchPosted(t.Context(), &api.WatchPostedRequest{}))
	require.True(t, marks.Receive())

	defer disk.Freeze()()
	c.post(leader, c.pay(1, 1))
	c.awaitProblem(follower, "behind that of the leader")
	require.False(t, c.status(follower).Ready)
	require.Equal(t, api.Refusal_UNAVAILABLE, c.refusalOf(follower, c.pay(1, 2)))
	for marks.Receive() {
		continue
	}
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(marks.Err()))
}

func TestAFollowerThatHasLostTheLedgerGivesNoOldHeight(t *testing.T) { // SQ109
	t.Parallel()
	c := startSteadyCluster(t)
	_, follower, _ := c.roles()
	c.members[follower].toLedger.set(severed)
	c.await("it refuses", func() bool {
		_, err := c.nextSequence(follower, 1)
		return connect.CodeOf(err) == connect.CodeUnavailable
	})
	c.post(follower, c.pay(1, 0))
	c.members[follower].toLedger.set(passing)
	c.await("it answers again", func() bool { next, _ := c.nextSequence(follower, 1); return next == 1 })
}

func TestTradeGoesOnWhileOnlyNewConnectionsToTheLeaderFail(t *testing.T) { // SQ105
	t.Parallel()
	// An election would end the only link, which cannot be opened again. So no pause short of an outage may bring one.
	c := startClusterWith(t, layout{leastTimeout: minPatience})
	leader, a, b := c.roles()
	c.post(a, c.sign(maker, 0, ask(1, 100)))
	c.stop(b)
	c.members[a].toPeer[leader].set(exclusive)
	c.awaitHeight(leader, c.height()+uint64((minPatience+2*lostAfter)/c.genesis.BlockTime()))
	taking := c.sign(taker, 0, take(100))
	c.post(a, taking)
	require.Equal(t, []exchange.Outcome{exchange.OK}, c.outcomesOf(taking))
}

func TestCancelsGoFirstOnceAfterNobodyCouldReachAnySequencer(t *testing.T) { // SQ200
	t.Parallel()
	for name, cut := range map[string]func(*cluster){
		"every gateway is lost": (*cluster).loseGateway,
		"no knock works": func(c *cluster) {
			for _, m := range c.members {
				for _, link := range m.toPeer {
					link.set(exclusive)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWith(t, layout{leastTimeout: steadily.leastTimeout, gated: name == "every gateway is lost"})
			leader, _, _ := c.roles()
			c.post(leader, c.sign(maker, 0, ask(1, 100)))
			c.idle(leader, lostAfter)
			cut(c)
			c.idle(leader, minPatience+lostAfter)
			stale, later := c.sign(taker, 0, take(100)), c.sign(taker, 1, take(100))
			c.post(leader, stale)
			require.Equal(t, []exchange.Outcome{exchange.Reopening}, c.outcomesOf(stale))
			c.idle(leader, minPatience+lostAfter)
			c.post(leader, later)
			require.Equal(t, []exchange.Outcome{exchange.OK}, c.outcomesOf(later), "the cut lasts, but clients have a way round it")
		})
	}
}

// The sequencers have heard no gateway since they began, as after a restart.
func TestCancelsGoFirstIfEveryGatewayWasLostBeforeTheSequencersStarted(t *testing.T) { // SQ200
	t.Parallel()
	c := startClusterWith(t, layout{leastTimeout: steadily.leastTimeout, gated: true, still: true})
	c.post(0, c.sign(maker, 0, ask(1, 100)))
	c.stop(0, 1, 2)
	c.start(0, 1, 2)
	c.awaitReady(0, 1, 2)
	c.idle(0, minPatience+lostAfter) // longer than the hold that a slow restart gets
	g, stale := c.startGateway("gateway"), c.sign(taker, 0, take(100))
	c.post(g, stale)
	require.Equal(t, []exchange.Outcome{exchange.Reopening}, c.outcomesOf(stale), staleQuoteTraded)
}

// loseGateway starts one, and cuts it off once it has worked.
func (c *cluster) loseGateway() {
	g := c.startGateway("gateway")
	c.post(g, c.pay(bystander, 0))
	for _, link := range c.members[g].toPeer {
		link.set(severed)
	}
}

// idle lets a node see the blocks of some span of time. A still clock moves with them.
func (c *cluster) idle(node int, span time.Duration) {
	for at, end := c.height(), c.height()+uint64(span/c.genesis.BlockTime()); at <= end; at++ {
		c.awaitHeight(node, at)
		c.pass(c.genesis.BlockTime())
	}
}

package sequencer

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

// Such a node cannot learn that an outcome which it has shown was wrong.
func TestAFeedEndsWhenItsNodeMissesBlocks(t *testing.T) {
	t.Parallel()
	c := startSteadyCluster(t)
	leader, follower, _ := c.roles()
	f := c.openFeed(follower, &api.WatchProvisionalRequest{})
	c.members[follower].toLedger.set(severed)
	c.post(leader, c.pay(1, 0))
	for f.stream.Receive() {
	}
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(f.stream.Err()), f.stream.Err())
	c.ledgerLinks(passing)
}

// Raft keeps such a node's feed going, and each block that it runs looks like progress.
func TestAFeedEndsWhenItsNodeRunsBlocksTooSlowly(t *testing.T) { // POST-7
	t.Parallel()
	c := startSteadyCluster(t)
	leader, follower, _ := c.roles()
	f := c.openFeed(follower, &api.WatchProvisionalRequest{})
	c.members[follower].toLedger.set(crawling)
	l := c.startLoad(1, 1, 50*time.Millisecond)
	promised := uint64(10 * time.Second / c.genesis.BlockTime())
	for f.stream.Receive() {
		require.LessOrEqual(t, c.status(leader).LedgerHeight, c.status(follower).LedgerHeight+promised)
	}
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(f.stream.Err()), f.stream.Err())
	c.ledgerLinks(passing)
	l.stop()
}

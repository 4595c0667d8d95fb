package sequencer

import (
	"testing"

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

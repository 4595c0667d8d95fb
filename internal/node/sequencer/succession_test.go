package sequencer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// On a busy machine Raft's own timer can ring first, so the leader is frozen until a follower has stood without it.
func TestFollowersThatAgreeOnASilenceElectAtOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	stood := func(node int) bool { return strings.Contains(c.members[node].log(), "stands for election") }
	id := c.accept(0, c.pay(1, 0)).LogId
	for sequence := uint64(1); !stood(0) && !stood(1) && !stood(2); sequence++ {
		require.Less(t, sequence, uint64(12), "no follower has stood")
		leader, a, b := c.roles()
		c.isolate(leader, frozen)
		c.roles(a, b)
		require.Equal(t, id, c.accept(a, c.pay(1, sequence)).LogId)
		c.isolate(leader, passing)
		c.await("the old leader follows", func() bool { return c.status(leader).Role == "follower" && c.status(leader).Ready })
	}
}

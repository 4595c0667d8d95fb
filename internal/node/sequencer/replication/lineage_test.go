package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node that starts just after the others begins in the very term in which they then elect a leader.
// If it stayed unsure, the next fault of any one node would give the log a new id.
func TestANodeThatStartsLastBecomesSure(t *testing.T) {
	const patience, poll = 20 * time.Second, time.Millisecond
	othersRun := make(chan struct{})
	members := startGroupWith(t, func(i int) {
		if i == 2 {
			<-othersRun
		}
	})
	require.Eventually(t, func() bool { return members[0].raft.Load() != nil && members[1].raft.Load() != nil }, patience, poll)
	close(othersRun)
	require.Eventually(t, func() bool {
		for _, m := range members {
			if r := m.raft.Load(); r != nil {
				_ = r.Apply([]byte{1}, time.Second).Error() // only the leader takes it
			}
		}
		return !slices.ContainsFunc(members, func(m *Member) bool { return !m.lineage.sure.Load() })
	}, patience, 10*poll)
}

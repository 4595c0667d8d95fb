package bench

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/stage"
)

// checkTimeTable holds that real nodes give all that the table needs, also when some of them restart.
func checkTimeTable(t *testing.T, r *ClusterResult) {
	t.Helper()
	require.Empty(t, r.Time.Unread)
	require.Positive(t, r.Time.Transactions)
	require.LessOrEqual(t, r.Time.Transactions, r.Requests)
	if runtime.GOOS == "linux" {
		require.Len(t, r.Time.Machines, 1)
		require.Len(t, r.Time.Limits, 2, "the serial thread's, and the machine's")
	}

	var phases, busy, silent []string
	for _, p := range r.Time.Phases {
		phases = append(phases, p.Role+" "+string(p.Phase))
	}
	require.Equal(t, []string{"validator stored", "sequencer fetched", "sequencer executed", "verifier fetched", "verifier executed", "verifier recorded"}, phases)
	for _, node := range r.Time.Nodes {
		for name, states := range node.Stages {
			if states[stage.Busy] > 0 {
				busy = append(busy, name)
			}
		}
		if node.SilentSeconds > 0 {
			silent = append(silent, node.Name)
		}
	}
	require.Subset(t, busy, []string{"signatures", "rules", "blocks", "execution", "mirror", "history"})
	require.Contains(t, silent, r.Faults[0].Node) // the others can come after the load has ended
}

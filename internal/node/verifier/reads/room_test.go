package reads

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/verifier/history"
)

func TestOnlyAChallengerGivesUpHistoryAndALastCopyOnlyToADuel(t *testing.T) {
	const backlog = backlogBytes + 1
	for name, tc := range map[string]struct {
		use   diskUse
		floor int64
		yield bool
	}{
		"no key":                        {diskUse{refillable: true, duels: true, waiting: backlog}, 15, false},
		"the ledger can make it again":  {diskUse{defends: true, refillable: true, waiting: backlog}, 15, true},
		"the ledger does not answer":    {diskUse{defends: true, waiting: backlog}, 15, false},
		"pruned, and the archive works": {diskUse{defends: true, pruned: true}, 15, false},
		"pruned, and the archive fails": {diskUse{defends: true, pruned: true, waiting: backlog}, 115, false},
		"pruned, in a duel":             {diskUse{defends: true, pruned: true, duels: true}, 15, true},
	} {
		tc.use.reserve, tc.use.dispute = 10, 100
		require.Equal(t, history.Room{Reserve: 10, Floor: tc.floor, Yield: tc.yield}, tc.use.room(), name)
	}
}

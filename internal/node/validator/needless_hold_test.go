package validator_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestALedgerThatRestartsWhileOneNodeCatchesUpNeedsNoChallenger(t *testing.T) {
	t.Parallel()
	const symptom = "it waits for a challenger, though nothing was restored"
	knownbug.Expect(t, knownbug.Bug{ID: "LE9", Symptom: symptom}, func(t *testing.T) {
		c, _ := guardedLedger(t)
		c.StopAll()
		c.Wipe(0)
		c.Restart(0)
		c.Restart(1) // enough to fetch blocks from, and too few to vote with
		up := c.Client(0)
		require.Eventually(t, func() bool { return up.Statuses(t.Context())[0].Status.GetHeight() > 0 }, validatortest.Patience, 10*time.Millisecond)
		c.StopAll()
		for i := range c.Nodes {
			c.Restart(i)
		}
		var first *api.LedgerGetStatusResponse
		require.Eventually(t, func() bool {
			first = up.Statuses(t.Context())[0].Status
			return first.GetVoting() || strings.HasSuffix(first.GetProblem(), ledgerclient.Restored)
		}, validatortest.Patience, 10*time.Millisecond)
		require.True(t, first.Voting, symptom)
	})
}

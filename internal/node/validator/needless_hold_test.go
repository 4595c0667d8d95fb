package validator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

func TestALedgerThatRestartsWhileOneNodeCatchesUpNeedsNoChallenger(t *testing.T) { // LE9
	t.Parallel()
	c, _ := guardedLedger(t)
	c.StopAll()
	c.Wipe(0)
	c.Restart(0)
	c.Restart(1) // enough to fetch blocks from, and too few to vote with
	up := c.Client(0)
	require.Eventually(t, func() bool { return up.Statuses(t.Context())[0].Status.GetHeight() > 0 }, validatortest.Patience, 10*time.Millisecond)
	c.StopAll()
	require.False(t, holdsAtStart(t, c), "it waits for a challenger, though nothing was restored")
}

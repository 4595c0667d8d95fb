package validator_test

import (
	"path/filepath"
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
	c.Restart(0)
	awaitProblem(t, c, "no quorum", 0)
	require.NoDirExists(t, filepath.Join(c.Data(0), "restored"), "it takes itself for a backup")
	c.StartAll()
}

package sequencer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

// The ledger goes back to before a payment, and one sequencer keeps its log.
func TestALogFromBeforeTheLedgersRestoreTakesNothingAndSaysWhy(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.ledger.Stop(0)
	backup := filepath.Join(t.TempDir(), "data")
	check(os.CopyFS(backup, os.DirFS(c.ledger.Data(0))))
	c.ledger.Restart(0)
	lost := c.pay(1, 0)
	ticket := c.post(0, lost)[0].Ticket
	c.await("s2 knows it to be posted", func() bool { return c.status(2).Posted.GetTicket() >= ticket })

	c.stop(0, 1, 2)
	c.ledger.Stop(0)
	check(os.RemoveAll(c.ledger.Data(0)))
	check(os.CopyFS(c.ledger.Data(0), os.DirFS(backup)))
	c.record = newRecord(c.record.chain) // its audit rightly fails a loss
	c.ledger.Restart(0)
	c.wipe(0, 1)
	check(os.RemoveAll(filepath.Join(c.data(2), "posted.checkpoint"))) // or it would stop when the ledger gets there
	c.start(0, 1, 2)
	for i := range c.members {
		c.awaitProblem(i, "stop every sequencer, rename data/ on each")
		require.False(t, c.status(i).Ready)
	}
	for _, receipt := range c.record.submit(c.members[0], false, lost, c.pay(2, 0)).Receipts {
		require.NotContains(t, []api.Receipt_Status{api.Receipt_ACCEPTED, api.Receipt_POSTED, api.Receipt_USED}, receipt.Status)
	}

	c.stop(0, 1, 2)
	c.wipe(0, 1, 2)
	c.start(0, 1, 2)
	require.Equal(t, api.Receipt_POSTED, c.post(0, lost)[0].Status)
}

package sequencer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

// awaitOneLog waits until every node is ready with the same log, in which all is posted.
func (c *cluster) awaitOneLog() *api.PostedMark {
	c.t.Helper()
	var mark *api.PostedMark
	c.await("all nodes hold one log", func() bool {
		mark = c.status(0).Posted
		for i := range c.members {
			s := c.status(i)
			if !s.Ready || s.Posted.GetLogId() != mark.GetLogId() || s.Posted.GetTicket() != mark.GetTicket() || s.AcceptedTicket != mark.GetTicket() {
				return false
			}
		}
		return true
	})
	return mark
}

// beginAgain wipes every disk, once a node's has "entries" or "a snapshot". It returns the last mark, and a function that puts that disk back.
func (c *cluster) beginAgain(old int, backup string) (last *api.PostedMark, restore func()) {
	c.t.Helper()
	l := c.startLoad(4, 5, time.Millisecond)
	l.advance(300)
	l.until("the disk has "+backup, func() bool {
		_, err := os.Stat(filepath.Join(c.data(old), "raft/snapshot"))
		return err == nil || backup == "entries"
	})
	l.stop()
	last = c.awaitOneLog()
	c.stop(0, 1, 2)
	restore = c.backUp(old)
	c.wipe(0, 1, 2)
	c.start(0, 1, 2)
	c.post(0, c.pay(1, 0))
	c.awaitOneLog()
	return last, restore
}

// The group once began again on empty disks. Later one node comes back on a backup from before that, while the other two disks are whole.
func TestADiskFromBeforeAWipeLosesNothing(t *testing.T) {
	t.Parallel()
	for _, backup := range []string{"entries", "a snapshot"} {
		t.Run(backup, func(t *testing.T) {
			t.Parallel()
			const old = 2
			c := startCluster(t)
			for range 3 { // the first log has more elections than the second
				leader, a, b := c.roles()
				c.stop(leader)
				c.roles(a, b)
				c.start(leader)
				c.awaitReady(0, 1, 2)
			}
			first, restore := c.beginAgain(old, backup)

			c.ledgerLinks(severed)
			c.accept(0, c.pay(1, 1)) // which the audit requires to be posted
			c.stop(old)
			restore()
			c.start(old)
			c.await("it has met its peers", func() bool { return c.status(old).Leader != "" })
			c.ledgerLinks(passing)
			c.post(0, c.pay(2, 0))
			mark := c.awaitOneLog()
			require.NotEqual(t, first.LogId, mark.LogId)
			require.Equal(t, uint64(3), mark.Ticket)
		})
	}
}

// The node starts on the dead one's pledge, which that ends. It must then start once more, to drop its log.
func TestADiskFromBeforeAWipeRejoinsWhileAPeerIsDead(t *testing.T) {
	t.Parallel()
	const old, dead = 1, 2
	c := startCluster(t)
	_, restore := c.beginAgain(old, "a snapshot")
	c.part(old, func() { c.stop(old) })
	c.stop(dead)
	restore()
	dropped := c.awaitLogged(old, "starting again with an empty log")
	c.start(old)
	dropped()
	c.post(old, c.pay(1, 1))
	c.start(dead)
	require.Equal(t, uint64(2), c.awaitOneLog().Ticket)
}

// The only two disks that hold a transaction are wiped, together or the second while the first is still catching up.
func TestClientsAreToldWhenTwoDisksAreLost(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"together", "in turn"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			const first, second, behind = 0, 1, 2
			c := startCluster(t)
			c.post(0, c.pay(1, 0))
			c.awaitOneLog()
			c.isolate(behind, severed)
			c.roles(first, second)
			c.ledgerLinks(severed)
			var lost *api.SubmitResponse
			c.await("it is accepted", func() bool { // kept out of the record, whose audit rightly fails a loss
				lost = newRecord(c.record.chain).submit(c.members[first], false, c.pay(1, 1))
				return taken(lost.Receipts[0])
			})
			c.stop(first)
			c.wipe(first)
			if order == "in turn" { // it hears both peers, and neither can send it anything
				c.members[second].toPeer[first].set(severed)
				c.members[first].toPeer[behind].set(passing)
				c.start(first)
				c.awaitProblem(first, "catching up to a peer's")
			}
			c.stop(second)
			c.wipe(second)
			c.isolate(behind, passing)
			c.isolate(first, passing)
			c.ledgerLinks(passing)
			if c.start(second); order == "together" {
				c.start(first)
			}

			c.post(behind, c.pay(2, 0))
			require.NotContains(t, c.readLedger(), body(c.pay(1, 1)), "the test lost nothing")
			require.NotEqual(t, lost.LogId, c.awaitOneLog().LogId, "the lost transaction is called posted")
		})
	}
}

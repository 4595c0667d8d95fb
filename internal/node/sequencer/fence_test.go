package sequencer

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// withholdChunks has the ledger make blocks with no chunk, until released. Held says that it has left one out.
func (c *cluster) withholdChunks() (held, released *atomic.Bool) {
	held, released = new(atomic.Bool), new(atomic.Bool)
	c.ledger.StopAll()
	c.ledger.Nodes[0].Hooks.Censor = func(tx *ledger.Tx) bool {
		isChunk := tx.Body.Kind() == ledger.KindChunk
		held.CompareAndSwap(false, isChunk)
		return isChunk && !released.Load()
	}
	c.ledger.StartAll()
	return held, released
}

// awaitFence offers tx until a node says that it waits for a fence, and fails if it is taken.
func (c *cluster) awaitFence(node int, tx []byte) {
	c.t.Helper()
	c.await("it waits for a fence", func() bool {
		waits := strings.Contains(fmt.Sprint(c.status(node).Problems), "shuts out any lost log's")
		require.False(c.t, taken(c.record.submit(c.members[node], false, tx).Receipts[0]), "a lost log's chunk could still void it")
		return waits
	})
}

// The ledger holds a chunk of the lost log, and a client offers the new log another transaction under the same nonce.
func TestWhatANewLogAcceptsIsNotOvertakenByTheLostOnesChunk(t *testing.T) { // SQ768
	t.Parallel()
	for _, loss := range []string{"wiped", "restored", "wiped, and the fence's leader dies"} {
		t.Run(loss, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			lose := []func(){func() { c.wipe(0, 1, 2) }}
			if loss == "restored" {
				c.stop(0, 1, 2)
				lose = []func(){c.backUp(0), c.backUp(1), c.backUp(2)}
				c.start(0, 1, 2)
				c.awaitReady(0, 1, 2)
			}
			held, released := c.withholdChunks()
			c.await("it is accepted", func() bool { // kept out of the record, since it may rightly be lost
				return taken(newRecord(c.record.chain).submit(c.members[0], false, c.pay(1, 0)).Receipts[0])
			})
			c.await("the ledger holds a chunk", held.Load)
			c.stop(0, 1, 2)
			for _, step := range lose {
				step()
			}
			c.start(0, 1, 2)
			node, later := 0, c.sign(1, 0, frame.Op{Kind: frame.Transfer, Account: 3, Amount: 2})
			c.awaitFence(node, later)
			if strings.Contains(loss, "dies") {
				var dead int
				c.await("one leads", func() bool { dead = (dead + 1) % 3; return c.status(dead).Role == "leader" })
				c.stop(dead)
				c.await("another leads", func() bool { node = (node + 1) % 3; return node != dead && c.status(node).Role == "leader" })
				c.awaitFence(node, later)
				c.start(dead)
			}
			released.Store(true)

			receipt := c.post(node, later)[0]
			c.post(node, c.pay(1, 1))
			_, lostLanded := c.readLedger()[body(c.pay(1, 0))]
			require.Equal(t, lostLanded, receipt.Status == api.Receipt_USED) // if it was taken, the audit requires that it ran
		})
	}
}

func TestAFailoverNeedsNoFence(t *testing.T) {
	t.Parallel()
	c := startSteadyCluster(t)
	c.post(0, c.pay(1, 0))
	c.awaitOneLog()
	c.withholdChunks()
	leader, a, _ := c.roles()
	c.stop(leader)
	c.accept(a, c.pay(1, 1))
	c.ledger.StopAll()
	c.ledger.Nodes[0].Hooks.Censor = nil
	c.ledger.StartAll()
	c.start(leader)
}

// A branch had high terms, and was abandoned. Later all three stop, and one comes back on a disk of that branch.
func TestAnAbandonedLogNeverOutranksTheOneThatFollowedIt(t *testing.T) { // SQ765
	t.Parallel()
	for cause, term := range map[string]int64{
		"clocks that were ahead": time.Now().AddDate(100, 0, 0).UnixMilli(),
		"many joint starts":      1<<48 + 1<<29,
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			const old = 2
			c := startCluster(t)
			c.stop(0, 1, 2)
			c.wipe(0, 1, 2)
			for i := range c.members {
				dir := filepath.Join(c.data(i), "raft")
				check(disk.MkdirAll(dir))
				ballot := fmt.Appendf(nil, `{"Numbers":{"CurrentTerm":%d}}`, term)
				check(disk.Format{Name: "seq-ballot", Version: 1}.WriteBytes(filepath.Join(dir, "ballot"), ballot))
			}
			c.start(0, 1, 2)
			c.awaitReady(0, 1, 2)
			require.Greater(t, c.status(0).Term, uint64(term))
			_, restore := c.beginAgain(old, "entries")

			c.ledgerLinks(severed)
			accepted := c.accept(0, c.pay(1, 1)).Receipts[0].Ticket
			c.await("the good disks have it", func() bool { return min(c.status(0).AcceptedTicket, c.status(1).AcceptedTicket) >= accepted })
			c.stop(0, 1, 2)
			restore()
			c.ledgerLinks(passing)
			c.start(0, 1, 2)
			c.post(0, c.pay(2, 0))
			require.Contains(t, c.readLedger(), body(c.pay(1, 1)), "an accepted transaction was lost")
			c.awaitOneLog()
		})
	}
}

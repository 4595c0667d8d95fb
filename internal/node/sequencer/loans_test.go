package sequencer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const borrowedState = `started from a snapshot" source="the sequencer`

// reconfigure restarts the nodes in turn.
func (c *cluster) reconfigure(change func(*Config)) {
	for i, m := range c.members {
		c.stop(i)
		change(&m.cfg)
		c.start(i)
		c.awaitReady(0, 1, 2)
	}
}

// The borrower can fetch no block until it has the state.
func TestASequencerThatIsFarBehindTakesAPeersState(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "own", "running"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			const borrower = 2
			c := startCluster(t)
			c.reconfigure(func(cfg *Config) { cfg.lendersLead = 3000 })
			c.post(0, c.pay(1, 0))
			l := c.startLoad(4, 5, time.Millisecond)
			l.until("it has a checkpoint", func() bool {
				_, err := os.Stat(filepath.Join(c.data(borrower), "posted.checkpoint"))
				return err == nil
			})
			c.awaitHeight(borrower, c.status(borrower).LedgerHeight+25) // one that is on the disk
			took := c.awaitLogged(borrower, borrowedState)
			c.members[borrower].toLedger.set(severed)
			if disk != "running" {
				c.stop(borrower)
			}
			l.advance(4000)
			if disk == "empty" {
				c.wipe(borrower)
			}
			if disk != "running" {
				c.start(borrower)
			}
			took()
			c.members[borrower].toLedger.set(passing)
			c.awaitReady(borrower)

			c.members[0].toLedger.set(severed)
			c.members[1].toLedger.set(severed)
			c.roles(borrower) // so the audit judges what it has accepted on that state
			l.advance(300)
			c.ledgerLinks(passing)
			c.post(borrower, c.pay(1, 1))
		})
	}
}

// Removing each node's checkpoint in turn is the cure for a state with forged transactions.
func TestNoStateIsTakenInPlaceOfARemovedCheckpointOrFromAPeerThatIsBarelyAhead(t *testing.T) {
	t.Parallel()
	for removed, lead := range map[string]uint64{"posted.checkpoint": 1, "raft": 2} {
		t.Run(removed, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.reconfigure(func(cfg *Config) { cfg.lendersLead = lead })
			c.post(0, c.pay(1, 0))
			c.stop(2)
			before := len(c.members[2].log())
			for _, name := range []string{"posted.checkpoint", removed} {
				check(os.RemoveAll(filepath.Join(c.data(2), name)))
			}
			c.start(2)
			c.awaitReady(2)
			require.NotContains(t, c.members[2].log()[before:], borrowedState)
		})
	}
}

package sequencer

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

const pledged = "can now restart without it"

// awaitLogged returns a function that waits until the node has logged words once more than it has now.
func (c *cluster) awaitLogged(node int, words string) func() {
	before := strings.Count(c.members[node].log(), words)
	return func() {
		c.t.Helper()
		c.await("the log says "+words, func() bool { return strings.Count(c.members[node].log(), words) > before })
	}
}

// part takes one node away by fault, and waits until each of the others holds the other's pledge.
func (c *cluster) part(node int, fault func()) {
	c.t.Helper()
	a, b := c.awaitLogged((node+1)%3, pledged), c.awaitLogged((node+2)%3, pledged)
	fault()
	a()
	b()
}

// oldDisk returns a function that gives a stopped node the disk that it has now, or none.
func (c *cluster) oldDisk(node int, disk string) (restore func()) {
	c.stop(node)
	restore = c.backUp(node)
	c.start(node)
	c.awaitReady(0, 1, 2)
	switch disk {
	case "empty":
		return func() { c.wipe(node) }
	case "own":
		return func() {}
	}
	return restore
}

// One machine is dead, and each of the others restarts while it holds transactions that are not posted.
func TestRestartWhileAPeerIsDown(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"own", "empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			restore := []func(){c.oldDisk(0, disk), c.oldDisk(1, disk)}
			l := c.steadyLoad()
			l.advance(300)
			c.part(2, func() { c.stop(2) })
			for node := range 2 {
				l.advance(300)
				c.ledger.Stop(0)
				l.advance(100)
				c.stop(node)
				restore[node]()
				renewed := c.awaitLogged(1-node, pledged)
				c.start(node)
				c.awaitProblem(node, "once it has heard a quorum of ledger nodes")
				c.ledger.Restart(0)
				c.awaitReady(0, 1)
				renewed()
			}
			l.advance(300)
			c.start(2)
			c.awaitReady(0, 1, 2)
			c.stop(0)
			l.advance(300)
			c.start(0)
		})
	}
}

// A pledge does not keep a majority apart, and its holder's word is worth nothing
// once the ledger has ended it. The accepted transaction is then at the third node alone.
func TestAPledgeThatWasEndedIsNoWitness(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			const forgetful, holder, third = 0, 1, 2
			c := startCluster(t)
			restore := c.oldDisk(forgetful, disk)
			c.part(third, func() { c.isolate(third, severed) })
			c.post(holder, c.pay(1, 0))

			c.isolate(holder, severed)
			c.members[holder].toLedger.set(severed)
			c.link(forgetful, third, passing)
			c.post(third, c.pay(1, 1))
			c.ledgerLinks(severed)
			ticket := c.accept(third, c.pay(1, 2)).Receipts[0].Ticket

			c.isolate(third, severed)
			c.stop(forgetful)
			restore()
			c.link(forgetful, holder, passing)
			c.start(forgetful)
			refuseAll := func() {
				for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					if r := c.record.submit(c.members[holder], false, c.pay(2, 0)).Receipts[0]; taken(r) || c.status(forgetful).Role == "follower" {
						t.Fatalf("two nodes that lack ticket %d went on, and gave %v", ticket, r)
					}
				}
			}
			c.awaitProblem(forgetful, "once it has heard a quorum of ledger nodes")
			refuseAll()
			c.members[forgetful].toLedger.set(passing)
			c.members[holder].toLedger.set(passing)
			c.awaitProblem(forgetful, "waits to compare logs with "+c.members[third].cfg.Name)
			refuseAll()

			c.isolate(third, passing)
			c.ledgerLinks(passing)
			if got := c.post(holder, c.pay(1, 2))[0]; got.Ticket != ticket && got.Status != api.Receipt_USED {
				t.Errorf("ticket %d became %v", ticket, got)
			}
		})
	}
}

// With no ledger to end it, a pledge binds, also the node that has taken it up after a restart.
func TestAPledgeBinds(t *testing.T) {
	t.Parallel()
	const bound, holder, third = 0, 1, 2
	c := startCluster(t)
	c.part(third, func() { c.isolate(third, severed) })
	c.stop(bound)
	c.wipe(bound)
	c.start(bound)
	c.awaitReady(bound)
	c.post(bound, c.pay(1, 0))

	c.members[bound].toLedger.set(severed)
	c.isolate(holder, severed)
	c.link(bound, third, passing)
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if leader := c.status(third).Leader; leader != "" {
			t.Fatalf("the third node follows %s", leader)
		}
	}
	c.ledgerLinks(passing)
	c.post(third, c.pay(1, 1))
	c.isolate(holder, passing)
}

// A pledge that was given back is no witness either.
func TestAPledgeIsGivenBackBeforeThePeerRejoins(t *testing.T) {
	t.Parallel()
	const forgetful, holder, third = 0, 1, 2
	c := startCluster(t)
	c.part(third, func() { c.isolate(third, severed) })
	back := c.awaitLogged(forgetful, "a peer is back")
	c.isolate(third, passing)
	back()
	c.isolate(holder, severed)
	c.post(third, c.pay(1, 0))
	c.isolate(third, severed)
	c.stop(forgetful)
	c.wipe(forgetful)
	c.link(forgetful, holder, passing)
	c.start(forgetful)
	c.await("it has caught up with the ledger", func() bool { return c.status(forgetful).LedgerHeight > 0 })
	height := c.status(holder).LedgerHeight
	c.await("blocks have gone by", func() bool { return c.status(forgetful).LedgerHeight > height+10 })
	c.awaitProblem(forgetful, "waits to compare logs with "+c.members[third].cfg.Name)
	c.isolate(third, passing)
	c.post(holder, c.pay(1, 1))
}

// The survivor holds the pledge of the second to die, which says all that the first needs to know.
func TestTheFirstToDieComesBackAfterTheSecondHasDied(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"own", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			const survivor, first, second = 0, 1, 2
			c := startCluster(t)
			c.post(survivor, c.pay(1, 0))
			c.awaitOneLog()
			c.part(first, func() { c.stop(first) })
			c.ledger.Stop(0)
			accepted := c.accept(survivor, c.pay(1, 1))
			if c.stop(second); disk == "empty" {
				c.wipe(first)
			}
			c.start(first)
			c.awaitProblem(first, "waits to compare logs")
			c.ledger.Restart(0)
			c.post(first, c.pay(1, 2))
			if id := c.status(first).Posted.GetLogId(); id != accepted.LogId {
				t.Errorf("the log's id went from %d to %d", accepted.LogId, id)
			}
			c.start(second)
		})
	}
}

// The test sends the rotation that the node would have sent just before it died again.
func TestANodeThatDiesBetweenItsRotationAndItsPledgeComesBackBesideOnePeer(t *testing.T) {
	t.Parallel()
	const symptom = "it waits for the dead peer"
	knownbug.Expect(t, knownbug.Bug{ID: "SQ523", Symptom: symptom}, func(t *testing.T) {
		const survivor, first, second = 0, 1, 2
		c := startCluster(t)
		c.part(first, func() { c.stop(first) })
		c.stop(second)
		c.sendToLedger("operator", &ledger.Rotate{Key: keyfile.Public(validatortest.Key("operator"))})
		c.await("the epoch has ended", func() bool { return must(c.ledger.Client().Cursors(t.Context())).Rotations > 0 })
		c.start(first)
		c.awaitHeight(first, c.status(survivor).LedgerHeight+30)
		role := c.status(first).Role
		c.start(second)
		require.NotEqual(t, "joining", role, symptom)
	})
}

func TestANodeThatMissesTwoRotationsOfThePostingKeyComesBackBesideOnePeer(t *testing.T) {
	t.Parallel()
	const symptom = "it waits for the dead peer"
	knownbug.Expect(t, knownbug.Bug{ID: "SQ523", Symptom: symptom}, func(t *testing.T) {
		const survivor, stopped, dead = 0, 1, 2
		c := startCluster(t)
		c.part(dead, func() { c.stop(dead) })
		c.stop(stopped)
		keys := []string{"operator", "second", "third"}
		for serial, key := range keys[1:] {
			c.sendToLedger(keys[serial], &ledger.Rotate{Serial: uint64(serial), Key: keyfile.Public(validatortest.Key(key))})
			c.await("the key is rotated", func() bool { return must(c.ledger.Client().Cursors(t.Context())).Rotations > uint64(serial) })
		}
		c.giveKey("third")
		c.start(stopped)
		c.awaitHeight(stopped, c.status(survivor).LedgerHeight+30)
		role := c.status(stopped).Role
		c.start(dead)
		require.NotEqual(t, "joining", role, symptom)
	})
}

// The absent node ended its pledge, and accepted a transaction with the one that now starts on an empty disk.
func TestAnotherNodesPledgeThatWasEndedIsNoWitness(t *testing.T) {
	t.Parallel()
	const absent, holder, forgetful = 0, 1, 2
	c := startCluster(t)
	c.part(forgetful, func() { c.isolate(forgetful, severed) })
	c.isolate(holder, severed)
	c.link(absent, forgetful, passing)
	c.post(forgetful, c.pay(1, 0))
	c.members[absent].toLedger.set(severed)
	c.members[forgetful].toLedger.set(severed)
	c.accept(forgetful, c.pay(1, 1)) // which the audit requires to be posted

	c.isolate(absent, severed)
	c.stop(forgetful)
	c.wipe(forgetful)
	c.link(forgetful, holder, passing)
	c.members[forgetful].toLedger.set(passing)
	c.start(forgetful)
	c.awaitHeight(forgetful, c.status(holder).LedgerHeight+30)
	if role := c.status(forgetful).Role; role != "joining" {
		t.Errorf("it is a %s", role)
	}
	c.isolate(absent, passing)
	c.ledgerLinks(passing)
	c.post(holder, c.pay(1, 2))
}

// Each rotation comes while one node is dead. The second comes while another is stopped too.
func TestARotationOfThePostingKeyEndsNoPledge(t *testing.T) {
	t.Parallel()
	const survivor, stopped, dead = 0, 1, 2
	c := startCluster(t)
	c.part(dead, func() { c.stop(dead) })
	renewed := c.awaitLogged(stopped, pledged)
	c.giveKey("second")
	c.rotateUnseen("second")
	renewed()

	c.stop(stopped)
	third := keyfile.Public(validatortest.Key("third"))
	for _, m := range c.members {
		path := filepath.Join(m.home, OperatorKeyFile)
		check(errors.Join(os.Remove(path), keyfile.Write(path, validatortest.Key("third"))))
	}
	c.sendToLedger("second", &ledger.Rotate{Serial: 1, Key: third})
	c.await("the key is rotated", func() bool { return bytes.Equal(must(c.ledger.Client().Cursors(t.Context())).Operator, third[:]) })
	c.start(stopped)
	c.post(survivor, c.pay(1, 0))
	c.start(dead)
}

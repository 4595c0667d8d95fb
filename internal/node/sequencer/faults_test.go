package sequencer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// Every test here ends with an audit of all answers against the ledger.

func (c *cluster) steadyLoad() *load { return c.startLoad(4, 20, 10*time.Millisecond) }

func (c *cluster) awaitProblem(node int, words string) {
	c.t.Helper()
	c.await("the status says "+words, func() bool { return strings.Contains(strings.Join(c.status(node).Problems, " "), words) })
}

// awaitHeight waits until a node has run a block, with all its patience for each on the way.
func (c *cluster) awaitHeight(node int, height uint64) {
	c.t.Helper()
	for ran := c.status(node).LedgerHeight; ran < height; ran = c.status(node).LedgerHeight {
		c.await("it has run another block", func() bool { return c.status(node).LedgerHeight > ran })
	}
}

// rotateTo changes the ledger's operator, and waits until every node has seen that.
func (c *cluster) rotateTo(name string) {
	c.t.Helper()
	height := c.rotateUnseen(name)
	for i := range c.members {
		c.awaitHeight(i, height)
	}
}

func (c *cluster) rotateUnseen(name string) (height uint64) {
	c.t.Helper()
	key := genesis.Address(keyfile.Public(validatortest.Key(name)))
	c.sendToLedger("operator", &ledger.Rotate{Key: key})
	c.await("the key is rotated", func() bool {
		cursors := must(c.ledger.Client().Cursors(context.Background()))
		height = cursors.Height
		return bytes.Equal(cursors.Operator, key[:])
	})
	return height
}

func (c *cluster) giveKey(name string) {
	for _, m := range c.members {
		path := filepath.Join(m.home, NextOperatorKeyFile)
		check(errors.Join(os.RemoveAll(path), keyfile.Write(path, validatortest.Key(name))))
	}
}

// Faults S4 and R1: each new leader has just restarted, or is behind.
func TestLeadersDieInTurn(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	l := c.steadyLoad()
	for range 5 {
		l.advance(300)
		leader, _, _ := c.roles()
		c.stop(leader)
		l.advance(300)
		c.start(leader)
		c.await("it has heard its peers", func() bool { return c.status(leader).Role == "follower" })
	}
}

// Fault R1.
func TestAllStopAtOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	l := c.steadyLoad()
	for range 3 {
		l.advance(1000)
		c.ledger.Stop(0)
		l.advance(200)
		c.stop(0, 1, 2)
		c.start(0, 1, 2)
		c.ledger.Restart(0)
	}
	l.advance(500)
}

// The only other copy of an accepted transaction is on a node that is away.
// Plain Raft would elect one of the two that lack it.
func TestForgetfulNodeDoesNotLoseAccepted(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.post(0, c.pay(1, 0))
			_, forgetful, _ := c.roles()
			c.stop(forgetful)
			restore := c.backUp(forgetful)
			c.start(forgetful)
			c.awaitReady(forgetful)
			keeper, behind := (forgetful+1)%3, (forgetful+2)%3

			c.isolate(behind, severed)
			c.roles(keeper, forgetful)
			c.ledgerLinks(severed)
			ticket := c.accept(keeper, c.pay(1, 1)).Receipts[0].Ticket
			c.isolate(keeper, severed)
			c.stop(forgetful)
			if restore(); disk == "empty" {
				c.wipe(forgetful)
			}
			c.link(behind, forgetful, passing)
			c.members[behind].toLedger.set(passing)
			c.members[forgetful].toLedger.set(passing)
			c.start(forgetful)
			c.awaitProblem(forgetful, "waits to compare logs with "+c.members[keeper].cfg.Name)
			refuseAll := func() {
				for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					if r := c.record.submit(c.members[behind], false, c.pay(2, 0)).Receipts[0]; taken(r) {
						t.Fatalf("two nodes that lack ticket %d gave %v", ticket, r)
					}
				}
			}
			refuseAll()

			// Now it hears the keeper once, but the keeper cannot send it the log.
			c.members[forgetful].toPeer[keeper].set(passing)
			c.awaitProblem(forgetful, "catching up to a peer's")
			refuseAll()

			c.isolate(keeper, passing)
			c.ledgerLinks(passing)
			if got := c.post(behind, c.pay(1, 1))[0]; got.Ticket != ticket && got.Status != api.Receipt_USED {
				t.Errorf("ticket %d became %v", ticket, got)
			}
		})
	}
}

// Fault R3 is in package replication. Here the leader has dropped the start of its log.
func TestWipedNodeCatchesUpAndLeads(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	l := c.startLoad(4, 5, time.Millisecond)
	l.until("every node has a snapshot", func() bool {
		return !slices.ContainsFunc([]int{0, 1, 2}, func(i int) bool {
			return len(must(filepath.Glob(filepath.Join(c.data(i), "raft/snapshot")))) == 0
		})
	})
	for range 3 {
		leader, _, _ := c.roles()
		c.stop(leader)
		c.wipe(leader)
		c.start(leader)
		c.awaitReady(leader)
		l.advance(300)
	}
}

func TestRestartNeedsNoOldBlocks(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	posted := c.post(0, c.pay(1, 0))[0].Height
	for i := range c.members {
		c.await("there is a checkpoint", func() bool {
			_, err := os.Stat(filepath.Join(c.data(i), "posted.checkpoint"))
			return err == nil && c.status(i).LedgerHeight > posted+50
		})
	}
	c.stop(0, 1, 2)
	c.ledgerLinks(severed)
	c.start(0, 1, 2)
	for i := range c.members {
		c.await("the checkpoint is loaded", func() bool { return c.status(i).LedgerHeight > 0 })
	}
	c.ledgerLinks(passing)
	if got := c.post(1, c.pay(1, 0), c.pay(1, 1)); got[0].Status != api.Receipt_USED || got[1].Ticket != 2 {
		t.Errorf("after the restart: %v", got)
	}
}

func TestFullDiskStopsOneNode(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip("this system has no /dev/full")
	}
	c := startCluster(t)
	l := c.steadyLoad()
	leader, _, _ := c.roles()
	next := filepath.Join(c.data(leader), "posted.checkpoint.tmp")
	c.await("the disk is full", func() bool { return os.Symlink("/dev/full", next) == nil })
	if err := c.exit(leader); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("it stopped with %v", err)
	}
	l.advance(300)
	check(os.RemoveAll(next))
	c.start(leader)
	c.awaitReady(leader)
}

func TestReaderThatStopsReadingIsDropped(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	// A small window, so that the node's writes block soon.
	client := serve.NewClient()
	client.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = 1 << 10
	stalled := must(apiconnect.NewSequencerServiceClient(client, serve.URL(c.members[0].cfg.Listen)).
		WatchProvisional(t.Context(), &api.WatchProvisionalRequest{}))
	defer stalled.Close()
	l := c.steadyLoad()
	c.await("the feed is dropped", func() bool {
		l.advance(100)
		response, err := http.Get(serve.URL(c.members[0].cfg.Listen) + "/metrics")
		check(err)
		defer response.Body.Close()
		return bytes.Contains(must(io.ReadAll(response.Body)), []byte(metricPrefix+"streams 0\n"))
	})
}

// Faults S3 and S5.
func TestLeaderCutOffFromItsPeers(t *testing.T) {
	t.Parallel()
	atBothTimeouts(t, cutOffTheLeader)
}

// A steady leader keeps its lease for longer than a request waits. As shipped, it loses the lead with the request in hand.
func cutOffTheLeader(t *testing.T, c *cluster, steady bool) {
	l := c.steadyLoad()
	l.advance(500)
	old, a, b := c.roles()
	c.post(old, c.pay(1, 0))
	feed := c.openFeed(old, &api.WatchProvisionalRequest{Accounts: []uint64{1}})
	c.isolate(old, frozen)
	wasDeposed := !steady && c.status(old).Role != "leader"
	// The feed tells it from its rival by its two outcomes.
	lost := c.sign(1, 1, frame.Op{Kind: frame.CancelAll}, frame.Op{Kind: frame.CancelAll})
	for _, r := range c.record.submit(c.members[old], false, lost, c.pay(1, 0)).Receipts {
		if r.Status != api.Receipt_UNKNOWN && r.Status != api.Receipt_REFUSED {
			t.Errorf("a leader with no majority answered %v", r)
		}
	}
	if next, err := c.nextSequence(old, 1); err == nil {
		t.Errorf("a leader with no majority said that %d is next", next)
	}
	leader, _, _ := c.roles(a, b)
	c.post(leader, c.pay(1, 1))
	l.advance(500)
	c.isolate(old, passing)
	c.awaitReady(old)
	l.advance(500)
	if got := c.post(old, lost)[0]; got.Status != api.Receipt_USED {
		t.Errorf("the transaction that lost its number got %v", got)
	}
	for feed.stream.Receive() && feed.stream.Msg().Reset_ == nil {
		txs := feed.stream.Msg().Transactions
		if wasDeposed && len(txs) == 1 && txs[0].Sequence == 1 && len(txs[0].Outcomes) == 1 {
			break // it had lost the lead before it was cut off, and shows the rival, which committed
		} else if len(txs) > 0 {
			t.Errorf("the deposed leader's feed showed %v", txs)
		}
	}
}

func TestLeaderCutOffFromTheLedger(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	l := c.steadyLoad()
	old, a, b := c.roles()
	c.members[old].toLedger.set(frozen)
	c.post(old, c.pay(1, 0))
	c.roles(a, b)
	l.advance(500)
}

// The one node that has the posting key is cut off from its peers, so that it cannot take the lead.
func TestFollowersPostWhenTheLeaderCannot(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	leader, a, _ := c.roles()
	c.ledgerLinks(severed)
	c.accept(leader, c.pay(1, 0), c.pay(1, 1), c.pay(1, 2))
	c.await("the follower has their chunk", func() bool { return c.status(a).UnpostedChunks > 0 })
	c.isolate(a, severed)
	c.rotateUnseen("second")
	check(keyfile.Write(filepath.Join(c.members[a].home, NextOperatorKeyFile), validatortest.Key("second")))
	c.ledgerLinks(passing)
	c.await("they are posted", func() bool { return c.status(leader).Posted.GetTicket() == 3 })
	c.isolate(a, passing)
	for sequence := range uint64(6) {
		c.post(a, c.pay(1, sequence))
	}
	c.giveKey("second")
}

// Fault S1: chunks and replies are lost, pools forget, and the ledger is away for long.
func TestPostingResumesUnaided(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	l := c.steadyLoad()
	for round := range 6 {
		l.advance(200)
		c.ledgerLinks(frozen)
		l.advance(200)
		if c.ledgerLinks(severed); round%2 == 0 {
			c.ledger.Restart(0)
		}
		c.ledgerLinks(passing)
	}
	c.ledger.Stop(0)
	c.awaitProblem(0, "no ledger block has come")
	c.await("transactions are refused", func() bool { return !c.status(0).Ready && !c.status(1).Ready && !c.status(2).Ready })
	if r := c.record.submit(c.members[0], false, c.pay(1, 0)).Receipts[0]; r.Refusal.GetCode() != api.Refusal_UNAVAILABLE || r.Refusal.RetryAfterMs == 0 {
		t.Errorf("with no ledger: %v", r)
	}
	c.ledger.Restart(0)
	l.advance(500)
}

func TestRotationUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	l := c.steadyLoad()
	l.advance(500)
	c.giveKey("second")
	c.rotateTo("second")
	l.advance(500)
}

func TestStrangersChunk(t *testing.T) {
	t.Parallel()
	c := startSteadyCluster(t)
	first := c.accept(0, c.pay(1, 0))
	c.post(0, c.pay(1, 0))
	c.ledgerLinks(severed)
	c.accept(0, c.pay(1, 1), c.pay(1, 2))

	// The thief posts a transaction that the sequencers never saw, and one that is forged.
	script := workload.Script{Population: c.population, Chain: c.record.chain}
	unseen := script.Frame(100, script.Tx(2, frame.Op{Kind: frame.CancelAll})).Bytes
	forged := script.Frame(100, script.Tx(3, frame.Op{Kind: frame.CancelAll})).Bytes
	forged[len(forged)-frame.ScalarSize] ^= 1
	cursors := must(c.ledger.Client().Cursors(t.Context()))
	c.sendToLedger("operator", &ledger.Chunk{Number: cursors.NextChunk, Prev: [32]byte(cursors.LastChunkHash), Frames: [][]byte{unseen, forged}})
	c.await("the thief's chunk is in", func() bool { return must(c.ledger.Client().Cursors(t.Context())).NextChunk > cursors.NextChunk })
	c.ledgerLinks(passing)
	c.post(1, c.pay(1, 2)) // by then the sequencers have seen the theft

	if got := c.post(1, c.pay(1, 2), c.pay(2, 0), c.pay(2, 1), c.pay(3, 0)); got[0].Ticket != 3 || got[1].Status != api.Receipt_USED || got[3].Status != api.Receipt_POSTED {
		t.Errorf("after the theft: %v", got)
	}
	if c.accept(1, c.pay(1, 3)).LogId == first.LogId {
		t.Error("the log kept its id")
	}
}

// The audit rightly fails an accepted transaction that has no effect, so this one is kept out of its record.
func TestAThiefSpendsAnAcceptedNumber(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.post(0, c.pay(1, 0))
	c.ledgerLinks(severed)
	overtaken := c.pay(1, 1)
	c.await("it is accepted", func() bool {
		return taken(newRecord(c.record.chain).submit(c.members[0], false, overtaken).Receipts[0])
	})
	c.accept(0, c.pay(1, 2))

	script := workload.Script{Population: c.population, Chain: c.record.chain}
	script.Tx(1, frame.Op{Kind: frame.CancelAll}) // number 0
	rival := script.Frame(100, script.Tx(1, frame.Op{Kind: frame.CancelAll})).Bytes
	cursors := must(c.ledger.Client().Cursors(t.Context()))
	c.sendToLedger("operator", &ledger.Chunk{Number: cursors.NextChunk, Prev: [32]byte(cursors.LastChunkHash), Frames: [][]byte{rival}})
	c.await("the thief's chunk is in", func() bool { return must(c.ledger.Client().Cursors(t.Context())).NextChunk > cursors.NextChunk })
	c.ledgerLinks(passing)

	c.post(0, c.pay(1, 2)) // which the audit requires to take effect
	if at := c.readLedger()[body(overtaken)]; len(at) != 1 || at[0].status != exchange.SequenceUsed {
		t.Errorf("the overtaken transaction is on the ledger as %+v", at)
	}
}

func TestAllThreeDisksLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	first := c.accept(0, c.pay(1, 0), c.pay(1, 1))
	c.post(0, c.pay(1, 1))
	c.stop(0, 1, 2)
	c.wipe(0, 1, 2)
	c.start(0, 1, 2)
	if got := c.post(2, c.pay(1, 1), c.pay(1, 2)); got[0].Status != api.Receipt_USED || got[1].Status != api.Receipt_POSTED {
		t.Errorf("with a new log: %v", got)
	}
	if c.accept(1, c.pay(1, 3)).LogId == first.LogId {
		t.Error("the new log has the old one's id")
	}
}

func TestUpgradePause(t *testing.T) {
	t.Parallel()
	c := startCluster(t, pausing)
	decree := func(d *ledger.Decree) {
		d.Votes = []ledger.Vote{d.Vote(validatortest.Keys(1)[0], c.record.chain)}
		c.sendToLedger("rich", d)
	}
	l := c.startLoad(1, 5, 20*time.Millisecond)
	l.advance(1)
	height := must(c.ledger.Client().Cursors(t.Context())).Height + 2*c.genesis.Game.Window + 100
	decree(&ledger.Decree{Action: ledger.ScheduleUpgrade, Upgrade: ledger.Upgrade{Image: afterPausing, Height: height}})
	for i := range c.members {
		c.awaitHeight(i, height+1)
	}
	c.awaitProblem(0, "upgrade")
	c.await("transactions are refused", func() bool {
		r := c.record.submit(c.members[0], false, c.pay(1, 0)).Receipts[0]
		return r.Refusal.GetCode() == api.Refusal_PAUSED
	})
	decree(&ledger.Decree{Serial: 1, Action: ledger.CancelUpgrade})
	l.advance(100)
}

// Fault S2: the ledger takes a small part of what is offered.
func TestOverloadRefusesTheHeaviest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(g *genesis.Genesis) {
		g.BlockMillis, g.Limits.BlockSignatures, g.Limits.InboxItems = 500, 1024, 8
	})
	l := c.startLoad(4, 200, 2*time.Millisecond)
	c.await("the load is refused", func() bool { return l.refused.Load() > 10000 })
	refused := 0
	for account := range uint64(reserved - 1) {
		l.advance(200)
		if !taken(c.record.submit(c.members[account%3], false, c.pay(account, 0)).Receipts[0]) {
			refused++
		}
		// The bound is four blocks, and what was in flight when it was reached.
		if s := c.status(0); s.AcceptedTicket-s.Posted.Ticket > 4*1024+4*200 {
			t.Fatalf("the backlog is unbounded: %v", s)
		}
	}
	if refused > reserved/4 {
		t.Errorf("%d of %d light senders were refused", refused, reserved-1)
	}
}

func TestSeededFaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	l, random := c.steadyLoad(), rand.New(rand.NewPCG(1, 2))
	for range 12 {
		leader, a, b := c.roles()
		victim := []int{leader, leader, a, b}[random.IntN(4)]
		switch random.IntN(5) {
		case 0:
			c.stop(victim)
			c.wipe(victim)
			c.start(victim)
		case 1:
			c.stop(victim)
			restore := c.backUp(victim)
			c.start(victim)
			c.awaitReady(victim)
			l.advance(200)
			c.stop(victim)
			restore()
			c.start(victim)
		case 2:
			c.isolate(victim, frozen)
		case 3:
			c.members[victim].toPeer[(victim+1)%3].set(severed)
		case 4:
			c.members[victim].toLedger.set(severed)
		}
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
		l.advance(100)
		c.isolate(victim, passing)
		c.ledgerLinks(passing)
		c.awaitReady(0, 1, 2)
	}
}

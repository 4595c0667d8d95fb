package sequencer

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/node/verifier"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// A client holds a ticket that the restored disks do not. No mark may ever cover it.
func TestAMarkNeverCoversATicketThatWasLost(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string][]int{"all three": {0, 1, 2}, "two, beside one that was cut off": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.post(0, c.pay(1, 0))
			var restores []func()
			for _, i := range restored {
				restores = append(restores, c.oldDisk(i, "old"))
			}
			if len(restored) == 2 {
				c.isolate(2, severed)
			}
			c.ledgerLinks(severed)
			var lost *api.SubmitResponse
			c.await("it is accepted", func() bool { // kept out of the record, whose audit rightly fails a loss
				lost = newRecord(c.record.chain).submit(c.members[0], false, c.pay(1, 1))
				return taken(lost.Receipts[0])
			})
			c.stop(restored...)
			for _, restore := range restores {
				restore()
			}
			c.isolate(2, passing)
			c.ledgerLinks(passing)
			c.start(restored...)

			c.post(0, c.pay(2, 0))
			require.NotContains(t, c.readLedger(), body(c.pay(1, 1)), "the test lost nothing")
			for i := range c.members {
				c.await("the mark has reached that number", func() bool { return c.status(i).Posted.GetTicket() >= lost.Receipts[0].Ticket })
				require.NotEqual(t, lost.LogId, c.status(i).Posted.LogId, "s%d calls the lost transaction posted", i)
			}
			require.Equal(t, api.Receipt_POSTED, c.post(1, c.pay(1, 1))[0].Status)
		})
	}
}

// Clients need send nothing again while disks go back one at a time, even beside a peer that is down.
func TestTheLogKeepsItsIDThroughRestartsInTurn(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	id, sequence := c.accept(0, c.pay(1, 0)).LogId, uint64(1)
	for i := range c.members { // until then they are still nodes that started together
		c.await("every node knows the id", func() bool { return c.status(i).Posted.GetLogId() == id })
	}
	restart := func(node int) {
		c.stop(node)
		c.wipe(node)
		c.start(node)
		c.awaitReady(node)
		require.Equal(t, id, c.accept(node, c.pay(1, sequence)).LogId)
		sequence++
	}
	for range 3 {
		leader, _, _ := c.roles()
		restart(leader)
	}
	c.part(2, func() { c.stop(2) })
	leader, _, _ := c.roles(0, 1)
	restart(leader)
}

func TestASecondSequencerIsKeptOffTheDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	cfg := c.members[0].cfg
	cfg.Listen, cfg.PeerListen = must(serve.FreeAddress()), must(serve.FreeAddress())
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	require.ErrorContains(t, Run(ctx, c.members[0].home, cfg, slog.New(slog.DiscardHandler)), "in use")
}

func TestAnotherChainsDataIsRefused(t *testing.T) {
	t.Parallel()
	dir, other := t.TempDir(), frame.ChainID{1}
	require.NoError(t, os.Mkdir(filepath.Join(dir, "data"), 0o755))
	require.NoError(t, dataFormat.WriteBytes(filepath.Join(dir, "data", "chain"), other[:]))
	require.ErrorContains(t, (&node{chain: frame.ChainID{2}}).openData(t.Context(), dir), "holds the data of chain")
}

func TestDamageToAnyFileIsMended(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	l := c.startLoad(4, 5, time.Millisecond)
	for _, pattern := range []string{"chain", "posted.checkpoint", "raft/ballot", "raft/log/*.wal", "raft/snapshot"} {
		var paths []string
		l.until("there is a "+pattern, func() bool {
			l.advance(100)
			return len(must(filepath.Glob(filepath.Join(c.data(1), pattern)))) > 0
		})
		c.stop(1)
		paths = must(filepath.Glob(filepath.Join(c.data(1), pattern)))
		for _, path := range paths {
			content := must(os.ReadFile(path))
			copy(content[len(content)/2:], bytes.Repeat([]byte("damage"), 2))
			check(os.WriteFile(path, content, 0o600))
		}
		c.start(1)
		c.awaitReady(1)
	}
	c.post(1, c.pay(1, 0))
}

// startVerifier runs a challenger, which makes roots final and serves their states, and lists it for every sequencer's next start.
func (c *cluster) startVerifier() {
	dir := c.t.TempDir()
	check(os.WriteFile(filepath.Join(dir, genesis.FileName), must(c.genesis.Marshal()), 0o600))
	check(keyfile.Write(filepath.Join(dir, home.KeyFile), validatortest.Key("rich")))
	cfg := verifier.Config{Listen: must(serve.FreeAddress()), Ledger: c.ledger.Addresses}
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- verifier.Run(ctx, dir, cfg, slog.New(slog.DiscardHandler)) }()
	c.t.Cleanup(func() {
		stop()
		require.NoError(c.t, <-done)
	})
	for _, m := range c.members {
		m.cfg.Snapshot = []string{cfg.Listen}
	}
}

func TestSequencersComeBackOnALedgerThatPrunes(t *testing.T) {
	t.Parallel()
	for _, disks := range []string{"kept", "lost"} {
		t.Run(disks, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, func(g *genesis.Genesis) {
				validatortest.Shorten(g, 60)
				g.BlockMillis, g.Limits.BatchBlocks = 40, 5
				funds := g.Balances[len(g.Balances)-1]
				funds.Address = keyfile.Public(validatortest.Key("depositor"))
				g.Balances = append(g.Balances, funds)
			})
			c.ledger.Stop(0)
			c.ledger.Nodes[0].Config.KeepBlocks = 60
			c.ledger.StartAll()
			c.pruned = true
			c.startVerifier()
			up := c.ledger.Client()
			c.post(0, c.pay(1, 0))

			// The last chunk reaches the ledger, and the sequencers stop before they hear of that.
			next := must(up.Cursors(t.Context())).NextChunk
			c.ledgerLinks(deaf)
			unheard := c.accept(0, c.pay(1, 1))
			c.await("the chunk is in", func() bool { return must(up.Cursors(t.Context())).NextChunk > next })
			c.stop(0, 1, 2)
			stopped, deposits := must(up.Cursors(t.Context())).Height, uint64(0)
			c.await("the ledger has pruned what they lack", func() bool {
				// Deposits go on, so that there are batches to make final.
				c.sendToLedger("depositor", &ledger.Inbox{Sequence: deposits, Deposits: []ledger.Deposit{{Account: 1, Amount: 1}}})
				deposits++
				time.Sleep(200 * time.Millisecond)
				return up.Statuses(t.Context())[0].Status.GetOldestHeight() > stopped+1
			})
			if disks == "lost" {
				c.wipe(0, 1, 2)
			}
			c.ledgerLinks(passing)
			c.start(0, 1, 2)
			c.awaitReady(0, 1, 2)
			if disks == "kept" {
				c.await("the last chunk is marked", func() bool { return c.status(0).Posted.GetTicket() == unheard.Receipts[0].Ticket })
			}
			got := c.post(1, c.pay(1, 1), c.pay(1, 2))
			if disks == "kept" && got[0].Status == api.Receipt_POSTED { // the leader read the log before the chunk was marked
				require.Equal(t, unheard.Receipts[0].Ticket, got[0].Ticket)
			} else {
				require.Equal(t, api.Receipt_USED, got[0].Status)
			}
			require.Equal(t, api.Receipt_POSTED, got[1].Status)
			require.Contains(t, c.members[0].log(), "started from a snapshot")
		})
	}
}

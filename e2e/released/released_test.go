// Package released holds that what a release stored opens whole in this build.
//
// Each archive in testdata is a small cluster that the release of that name ran
// until its power was cut, with the answers that it gave. write_test.go makes one.
// Nothing in it can be rebuilt unnoticed: both ledger nodes have pruned or archived
// the early blocks, the last payments are only in the sequencers' logs, and the verifier
// owes a move in a duel.
package released

import (
	"context"
	"maps"
	"reflect"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/deploy"
)

// wantBlocks starts each ledger node alone, so that it has only its own disk.
func (c *cluster) wantBlocks(was *memory) {
	for i, node := range c.Of(deploy.Ledger) {
		c.check(node.Start())
		blocks := maps.Clone(was.Blocks)
		if i == 1 {
			maps.Copy(blocks, was.Archived)
		}
		for _, height := range slices.Sorted(maps.Keys(blocks)) {
			if got := c.blockID(node, height); got != blocks[height] {
				c.t.Errorf("%s has block %d as %s, and the release had %s", node.Name, height, got, blocks[height])
			}
		}
		node.Kill()
	}
}

func (c *cluster) wantAnswers(was *memory) {
	for _, old := range was.Answers {
		if got := c.read(old.Method, old.Request); !reflect.DeepEqual(got, old.Response) {
			c.t.Errorf("%s %s:\n got %.2000s\nwant %.2000s", old.Method, old.Request, text(got), text(old.Response))
		}
	}
}

// wantProofs checks the proofs that users saved, and that new ones show the same.
func (c *cluster) wantProofs(was *memory) {
	for _, saved := range was.Proofs {
		want, err := saved.Check(c.Genesis)
		c.check(err)
		proof, err := c.client.ProveBalance(c.ctx, saved.Account)
		c.check(err)
		got, err := proof.Check(c.Genesis)
		c.check(err)
		if text(got.Balances) != text(want.Balances) || len(want.Balances) == 0 || got.Batch < want.Batch {
			c.t.Errorf("account %d is proved to have %v in batch %d, and had %v in batch %d", saved.Account, got.Balances, got.Batch, want.Balances, want.Batch)
		}
	}
}

// wantUnposted sends nothing: the sequencers must post what they accepted by themselves.
func (c *cluster) wantUnposted(was *memory) {
	for _, id := range was.Unposted {
		c.until("the accepted payment "+id+" is posted", func(ctx context.Context) bool {
			found, err := c.client.Transaction(ctx, id)
			return err == nil && client.Failure(found.Transaction) == nil
		})
	}
	// Sequencers that all restart cannot tell their disks from backups, so the log takes a new id. Its tickets go on.
	status := c.sequencerStatus()
	if status.GetPosted().GetLogId() == was.LogID || status.GetAcceptedTicket() <= uint64(len(was.Unposted)) {
		c.t.Errorf("the sequencers have log %x at ticket %d, and had log %x", status.GetPosted().GetLogId(), status.GetAcceptedTicket(), was.LogID)
	}
}

// wantFinality has a new withdrawal paid, behind the one that was waiting.
func (c *cluster) wantFinality(was *memory) {
	tx := c.do(c.signer("payer"), client.Withdraw(addressOf("payee"), usd, withdrawn))
	if number := tx.Operations[0].Withdrawal.GetNumber(); number != was.Withdrawals {
		c.t.Errorf("the next withdrawal is number %d, want %d", number, was.Withdrawals)
	}
	c.wantPaidThrough(was)
}

func (c *cluster) wantPaidThrough(was *memory) {
	c.check(c.client.WaitPaid(c.ctx, was.Withdrawals, nil))
	paid, err := c.client.LedgerAccount(c.ctx, addressOf("payee"))
	c.check(err)
	if want := withdrawn * (was.Withdrawals + 1 - was.Sold); paid.Balances[usd] != want {
		c.t.Errorf("the payee has %d on the ledger, want %d", paid.Balances[usd], want)
	}
}

func (c *cluster) wantDuelWon(was *memory) {
	dispute, err := c.client.Dispute(c.ctx, was.DuelBatch)
	c.check(err)
	if b := dispute.Batch; b.FinalRoot != was.DuelRoot || b.TrueRoot != was.DuelRoot || b.RemovedRoots != 1 {
		c.t.Errorf("the disputed batch is {%v}, and its true root was %s", b, was.DuelRoot)
	}
	// The liar is gone, so it loses on time once the verifier has made the move that it owed.
	if len(dispute.Duels) != 1 || len(dispute.Duels[0].Moves) != was.DuelMoves+1 || dispute.Duels[0].End != api.Defeat_DEFEAT_CLOCK {
		c.t.Errorf("the duel had %d moves, and is now %v", was.DuelMoves, dispute.Duels)
	}
	for _, rival := range dispute.Rivals {
		if (rival.Root == was.DuelRoot) == rival.Forfeited {
			c.t.Errorf("the wrong side lost: %v", rival)
		}
	}
}

package released

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

// Archives from 324df42 on have a challenger apart from their verifier, and a width. Their blocks are so small that one account,
// the crowd, made the leader of 324df42 give turns. It has revoked its other keys, which takes edition 3.
const wideChain = " --set limits.width=4 --set limits.inbox_work=16384 --set limits.block_work=100000 --set limits.floor.work=100000"

func TestAWideChainOfEdition3ReplaysItsTurnsAndReachesEdition4UnderLoad(t *testing.T) {
	t.Parallel()
	dir, binary := t.TempDir(), devnettest.Binary(t)
	was := unpack(t, "testdata/324df42"+archiveSuffix, dir)
	c := open(t, dir, binary)
	require.EqualValues(t, 4, c.Genesis.Limits.Width)
	c.wantBlocks(was)
	c.start(deploy.Verifier, deploy.Ledger)
	c.wantAnswers(was)
	c.wantProofs(was)
	c.start(deploy.Sequencer)
	c.wantUnposted(was)
	require.Equal(t, was.CrowdKeeps, c.cents("crowd"))
	c.answerDoubts(binary, "interrupted.csv")
	c.wantPaidOnce(binary)
	c.wantTheDesksTerms(1)
	require.EqualValues(t, 3, c.sequencerStatus().RulesEdition)
	c.decreeUpgrade()
	c.wantFinality(was)
	c.wantDuelWon(was)

	c.tradeThroughTheUpgrade()
	c.kill(deploy.Ledger, deploy.Sequencer, deploy.Verifier)
	c.start(deploy.Verifier, deploy.Ledger, deploy.Sequencer)
	require.EqualValues(t, 4, c.sequencerStatus().RulesEdition)
	require.Equal(t, was.CrowdKeeps, c.cents("crowd"))
	c.wantPaidOnce(binary)
	c.wantOldOrdersTrade()
	was.Withdrawals++
	c.wantFinality(was)
}

// tradeThroughTheUpgrade keeps payments in flight, and trades one lot to and fro, until the clock gives a receipt its outcomes.
// That is after the upgrade's hold. Every payment and fill must have run once.
func (c *cluster) tradeThroughTheUpgrade() {
	c.client.OrderBlocks = client.Forever // by default an order lives 3 s of these blocks
	crowd, seller := c.signer("crowd"), c.signer("seller")
	defer crowd.Close()
	defer seller.Close()
	send := func(ops ...client.Op) *client.Sent {
		sent, err := crowd.Send(c.ctx, ops...)
		c.check(err)
		return sent
	}
	const id, price = 2000, 99 // which is between the archive's bids and asks
	trade := func(maker, taker *client.Signer) {
		c.do(maker, order(id, client.Sell, price, 1))
		c.until("the lot is taken", func(ctx context.Context) bool {
			tx, err := taker.Do(ctx, order(id, client.Buy, price, 1))
			if err != nil {
				require.Equal(c.t, "reopening", tx.GetOperations()[0].GetOutcome(), err)
				return false
			}
			require.Len(c.t, tx.Operations[0].Trades, 1)
			return true
		})
	}
	payments := slices.Repeat([]client.Op{client.Transfer(c.key("seller").Account, usd, 1)}, 200)
	refunds := slices.Repeat([]client.Op{client.Transfer(c.key("crowd").Account, usd, 1)}, 200)
	had, editions := c.cents("crowd"), map[uint32]bool{}
	for foreseen := false; !foreseen; {
		editions[c.sequencerStatus().RulesEdition] = true
		var sent []*client.Sent
		for range 10 {
			sent = append(sent, send(payments...))
		}
		trade(seller, crowd)
		trade(crowd, seller)
		for _, payment := range sent {
			_, err := payment.Foreseen(c.ctx)
			foreseen = foreseen || err == nil
		}
		for range sent[1:] {
			_, err := seller.Send(c.ctx, refunds...)
			c.check(err)
		}
		c.do(seller, refunds...)
		require.Equal(c.t, had, c.cents("crowd"))
	}
	require.True(c.t, editions[3])
}

func TestABackupOfAWideChainRestores(t *testing.T) { restoreTheBackup(t, "324df42") }

func (c *cluster) cents(name string) uint64 {
	account, err := c.client.Account(c.ctx, c.key(name).Account)
	c.check(err)
	return account.Balances[usd].Available
}

func (c *cluster) openTheCrowd() {
	crowd := c.join("crowd", usd)
	defer crowd.Close()
	c.do(crowd, client.AddKey(addressOf("stolen"), false))
	c.do(crowd, client.RevokeOtherKeys())
}

// payCents needs no verifier. It returns how many it has paid.
func (c *cluster) payCents(crowd *client.Signer) (paid uint64) {
	defer crowd.Close()
	payments := slices.Repeat([]client.Op{client.Transfer(0, usd, 1)}, 200)
	var last *client.Sent
	for range 100 {
		var err error
		last, err = crowd.Send(c.ctx, payments...)
		c.check(err)
		paid += uint64(len(payments))
	}
	c.check(last.Posted(c.ctx))
	return paid
}

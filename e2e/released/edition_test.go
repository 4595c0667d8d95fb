package released

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

func TestAChainOfEdition1OpensWholeAndReachesEdition2ByOneDecree(t *testing.T) {
	t.Parallel()
	dir, binary := t.TempDir(), devnettest.Binary(t)
	was := unpack(t, "testdata/a1dfb71"+archiveSuffix, dir)
	c := open(t, dir, binary)
	c.wantBlocks(was)
	c.start(deploy.Verifier, deploy.Ledger)
	c.wantAnswers(was)
	c.wantProofs(was)
	c.start(deploy.Sequencer)
	c.wantUnposted(was)
	c.decreeUpgrade()
	c.answerDoubts(binary, "paid.csv", "interrupted.csv")
	c.wantPaidOnce(binary)
	c.wantFinality(was)
	c.wantDuelWon(was)

	require.EqualValues(t, 1, c.sequencerStatus().RulesEdition)
	c.until("the new rules are in force", func(context.Context) bool { return c.references(0, "any").RulesEdition == 2 })
	c.kill(deploy.Ledger, deploy.Sequencer, deploy.Verifier)
	c.start(deploy.Verifier, deploy.Ledger, deploy.Sequencer)
	c.wantAnswers(was)
	c.wantPaidOnce(binary)
	invoice := client.Transfer(0, usd, 1)
	invoice.Reference = frame.NewReference("INV-1")
	again, _ := c.signer("clerk").Do(c.ctx, invoice) // the outcome is judged below
	require.Equal(t, "duplicate_reference", again.GetOperations()[0].GetOutcome())
	c.do(c.trader(), client.Cancel(laxUSD, tradersOrder))
	c.wantOldOrdersTrade()
	was.Withdrawals++
	c.wantFinality(was)
}

func (c *cluster) decreeUpgrade() {
	const votingBlocks = 100
	c.run("decree", "upgrade", "upgrade.json", "--at", fmt.Sprint(c.height()+2*c.Genesis.Game.Window+votingBlocks))
	for _, node := range c.Of(deploy.Ledger) {
		c.run("decree", "vote", "upgrade.json", "--home", node.Home)
	}
	c.run("decree", "send", "upgrade.json")
}

// wantOldOrdersTrade sells into the best bid that the archive has, once cancels no longer go first.
func (c *cluster) wantOldOrdersTrade() {
	seller, id := c.signer("seller"), uint32(1000)
	c.until("orders trade again", func(ctx context.Context) bool {
		id++
		tx, err := seller.Do(ctx, order(id, client.Sell, 95, 3))
		if err != nil {
			require.Equal(c.t, "reopening", tx.GetOperations()[0].GetOutcome())
			return false
		}
		fills := tx.Operations[0].Trades
		require.Len(c.t, fills, 1)
		require.EqualValues(c.t, []any{uint64(95), uint64(3)}, []any{fills[0].Price, fills[0].Lots})
		return true
	})
}

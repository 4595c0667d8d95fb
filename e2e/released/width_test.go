package released

import (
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

func TestAWideChainOfEdition3OpensWholeAndReplaysItsTurns(t *testing.T) {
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
	c.wantFinality(was)
	c.wantDuelWon(was)
	c.wantOldOrdersTrade()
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

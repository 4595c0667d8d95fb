package released

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/ops/govern"
)

// Archives from 324df42 on have a challenger apart from their verifier, and a width. Their blocks are so small that one account,
// the crowd, can make the leader give turns. It has revoked its other keys, which takes edition 3.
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

var errPosted = errors.New("the payments are posted")

// payInTurns needs no verifier. It pays cents until a block has a frame with a turn, and returns how many.
func (c *cluster) payInTurns(crowd *client.Signer, up *ledgerclient.Client) (paid uint64) {
	defer crowd.Close()
	state, err := govern.Ledger{Genesis: c.Genesis, Client: up}.State(c.ctx)
	c.check(err)
	payments := slices.Repeat([]client.Op{client.Transfer(0, usd, 1)}, 200)
	for turns := false; !turns; {
		var last *client.Sent
		for range 100 {
			last, err = crowd.Send(c.ctx, payments...)
			c.check(err)
			paid += uint64(len(payments))
		}
		c.check(last.Posted(c.ctx))
		tip := c.height()
		require.ErrorIs(c.t, up.FollowState(c.ctx, state, func(_ ledgerclient.Block, e *ledger.Effects) error {
			if turns = turns || slices.ContainsFunc(e.Frames, hasTurn); e.Height >= tip {
				return errPosted
			}
			return nil
		}), errPosted)
	}
	return paid
}

func hasTurn(p frame.Placed) bool {
	reader := frame.NewReader(p.Kind, p.Bytes)
	for tx, more := new(frame.Entry), true; more; {
		more = reader.Next(tx)
	}
	return reader.Done() && reader.Turn().Txs > 0
}

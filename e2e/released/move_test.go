package released

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// The move takes several frames with orders in them and several blocks, and a liar disputes its first frame.
func TestBooksMoveToEdition1WithTheirTimePriority(t *testing.T) {
	t.Parallel()
	const turns, price = 16, 100
	g, dir := devnet.Sample(devnettest.BlockTime), filepath.Join(t.TempDir(), "cluster")
	g.UseRankedGame()
	g.Image, g.Room.Orders, g.Game.Window, g.Limits.InboxBlocks = machine.Editions()[0].Hash(), 1<<24, 150, 4
	g.UseOpenGame() // as a decree could have, leaving whole chunks and edition 0
	_, err := devnet.Open(t.Context(), devnet.Options{Dir: dir, Genesis: g, Ledgers: 4, Verifiers: 1})
	require.NoError(t, err)
	c := open(t, dir, devnettest.Binary(t))
	c.giveEmptyVoteRecords()
	c.run("act", "--all", dir, "--yes", "--treasury", devnet.FaucetFile, "--reserve", "1,000,000")
	c.launch(deploy.Ledger, deploy.Sequencer, deploy.Verifier)

	// In the notice, one user leaves, one withdraws, and two makers take turns at one price, with falling ids.
	names := []string{"first", "second"}
	for name, asset := range map[string]uint16{"first": lax, "second": lax, "taker": usd, "leaver": lax, "waiter": usd} {
		c.deposit(name, asset)
	}
	left, paid := c.commandOf("leaver", "leave"), c.commandOf("waiter", "withdraw", "--force", "--wait", "--timeout=5m", "1 USD")
	id := uint32(turns * frame.MaxOps)
	for turn := range turns {
		var asks []client.Op
		for range frame.MaxOps {
			asks, id = append(asks, order(id, client.Sell, price, 1)), id-1
		}
		c.force(names[turn%2], asks...)
	}
	last := c.force("taker", order(1, client.Buy, price, 10), order(2, client.Buy, price-1, 3))
	before := c.books(names)
	require.Zero(t, c.references(0, "any").RulesEdition)

	c.until("the books have moved", func(context.Context) bool { return c.references(0, "any").RulesEdition == 1 })
	c.kill(deploy.Sequencer, deploy.Verifier)
	c.start(deploy.Sequencer, deploy.Verifier)
	c.lieAbout(last.Batch + 1)
	var dispute *api.GetDisputeResponse
	c.until("the verifier has seen the decision", func(ctx context.Context) bool {
		dispute, err = c.client.Dispute(ctx, last.Batch+1)
		c.check(err)
		return dispute.Batch.FinalRoot != ""
	})
	require.Equal(t, dispute.Batch.TrueRoot, dispute.Batch.FinalRoot)
	require.Len(t, dispute.Duels, 1)
	require.Equal(t, api.Defeat_DEFEAT_PROOF, dispute.Duels[0].End)
	require.Zero(t, dispute.Duels[0].Step.Frame)
	require.Greater(t, dispute.Duels[0].Step.Step, uint32(10_000), "an upgrade that moves nothing is over by then")
	require.Equal(t, before, c.books(names))
	require.Regexp(t, `(?s)Depositing .* for the withdrawal fee.*no new root can be backed before block.*nothing is left`, <-left)
	require.Regexp(t, `(?s)no new root can be backed before then.*The ledger has paid`, <-paid)

	var traded *api.Transaction
	taker := c.signer("taker")
	c.until("orders trade again", func(context.Context) bool {
		traded, err = taker.Do(c.ctx, order(3, client.Buy, price, frame.MaxOps))
		return err == nil
	})
	require.Len(t, traded.Operations[0].Trades, frame.MaxOps)
	for n, fill := range traded.Operations[0].Trades {
		require.EqualValues(t, turns*frame.MaxOps-10-n, fill.MakerOrder)
	}
	c.do(taker, client.Op{Kind: frame.CancelAll, Market: frame.AllMarkets})
	require.Empty(t, c.books([]string{"taker"})[0])
}

// commandOf starts a command with the key of a user who can pay the ledger's fees, but not a bond. The channel gets its output.
func (c *cluster) commandOf(name string, args ...string) <-chan string {
	c.check(c.client.LedgerSend(c.ctx, c.Faucet, addressOf(name), usd, 100))
	c.check(keyfile.Write(filepath.Join(c.Dir, name+".key"), keyOf(name)))
	done := make(chan string, 1)
	go func() {
		output, err := c.try(append(args, "--key", name+".key")...)
		done <- fmt.Sprint(output, err)
	}()
	return done
}

// giveEmptyVoteRecords lets validators that have never run vouch that no block was lost.
func (c *cluster) giveEmptyVoteRecords() {
	for _, node := range c.Of(deploy.Ledger) {
		dir := filepath.Join(node.Home, "data", "consensus")
		c.check(os.MkdirAll(dir, 0o755))
		c.check(disk.Format{Name: "ledgersigned", Version: 1}.WriteBytes(filepath.Join(dir, "signed"), []byte("{}")))
	}
}

// books returns some accounts' orders, and then the market's levels.
func (c *cluster) books(names []string) (lists [][]string) {
	for _, name := range names {
		found, err := c.client.Orders(c.ctx, c.key(name).Account)
		c.check(err)
		require.False(c.t, found.More)
		var orders []string
		for _, o := range found.Orders {
			orders = append(orders, o.String())
		}
		lists = append(lists, orders)
	}
	book, err := c.client.Book(c.ctx, laxUSD, 10)
	c.check(err)
	for _, level := range append(book.Bids, book.Asks...) {
		lists = append(lists, []string{level.String()})
	}
	return lists
}

// lieAbout has a liar back a wrong step of a batch's first frame, if none declares more work.
func (c *cluster) lieAbout(batch uint64) {
	_, err := liar.Run(c.ctx, liar.Config{
		Genesis: c.Genesis, Ledgers: c.Ledger, Key: c.Faucet, Dir: c.t.TempDir(), Lie: liar.InHeaviest, Batch: batch,
	})
	c.check(err)
}

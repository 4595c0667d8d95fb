package released

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// The move takes several frames with orders in them and several blocks, and a liar disputes its first frame.
func TestBooksMoveToEdition1WithTheirTimePriority(t *testing.T) {
	t.Parallel()
	const turns, price = 16, 100
	g, binary := devnet.Sample(devnettest.BlockTime), devnettest.Binary(t)
	g.Image, g.Room.Orders = machine.Editions()[0].Hash(), 1<<24
	c := &cluster{Cluster: devnettest.Start(t, patience, devnet.Options{Genesis: g, Binary: binary, Ledgers: 4}), t: t, http: serve.NewClient()}
	c.ctx = c.Context()
	var err error
	c.client, err = client.New(c.Network)
	c.check(err)
	defer c.client.Close()
	c.decreeUpgrade(c.Dir, binary)

	// Two makers take turns at one price, with falling ids.
	names := []string{"first", "second"}
	makers, taker := []*client.Signer{c.join(names[0], lax), c.join(names[1], lax)}, c.join("taker", usd)
	id := uint32(turns * frame.MaxOps)
	for turn := range turns {
		var asks []client.Op
		for range frame.MaxOps {
			asks, id = append(asks, order(id, client.Sell, price, 1)), id-1
		}
		c.do(makers[turn%2], asks...)
	}
	last := c.do(taker, order(1, client.Buy, price, 10), order(2, client.Buy, price-1, 3))
	before := c.books(names)
	require.Zero(t, c.sequencerStatus().RulesEdition)
	c.check(c.client.LedgerSend(c.ctx, c.Faucet, addressOf("liar"), usd, 2*g.Game.MinBond))

	c.until("the new rules are in force", func(context.Context) bool { return c.sequencerStatus().RulesEdition == 1 })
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

	var traded *api.Transaction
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
		Genesis: c.Genesis, Ledgers: c.Ledger, Key: keyOf("liar"), Dir: c.t.TempDir(), Lie: liar.InHeaviest, Attack: cast.Attack{Batch: batch},
	})
	c.check(err)
}

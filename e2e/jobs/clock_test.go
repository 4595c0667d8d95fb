package jobs

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

// Trade goes on through the upgrade's hold, in which chunks have no stamps, and past its end.
func TestAChainOfEdition3IsUpgradedAndGetsItsClock(t *testing.T) {
	t.Parallel()
	w := smallChain(t, 3)
	w.run(t, 0, "decree upgrade upgrade.json")
	w.run(t, 0, "decree vote upgrade.json --home "+w.cluster.Of(deploy.Ledger)[0].Home)
	w.run(t, 0, "decree send upgrade.json")

	up := must(ledgerclient.New(w.Genesis(), w.cluster.Ledger))(t)
	payer, image := w.signer(t, maker), machine.OfEdition(4).Hash()
	// Only a clock that is ahead of the ledger expires a payment by its last block.
	for ahead := false; !ahead; time.Sleep(devnettest.BlockTime) {
		cursors := must(up.Cursors(w.ctx))(t)
		lastBlock := cursors.Height + 2
		tx, err := must(payer.SendBy(w.ctx, lastBlock, client.Transfer(carrier, usd, 1)))(t).Outcome(w.ctx)
		if err == nil && tx.Operations[0].Outcome == "expired" && tx.Height <= lastBlock {
			require.Equal(t, image[:], cursors.Image)
			ahead = true
		}
	}
	last := must(payer.Do(w.ctx, client.Transfer(carrier, usd, 1)))(t)
	for must(up.Cursors(w.ctx))(t).FinalBatch < last.Batch {
		time.Sleep(devnettest.BlockTime)
	}
}

// Blocks are long, since a leader whose last one is two block times old gives no outcomes.
func TestAReceiptHasItsOutcomesAndFillsThroughAGateway(t *testing.T) {
	t.Parallel()
	w := chainWith(t, exchange.Edition, 10, func(o *devnet.Options) { o.Gateways, o.Genesis.BlockMillis = 1, 1000 })
	for told := false; !told; {
		told = strings.Contains(w.run(t, 0, "transfer --key 3.key --to 5 1 USD"), "The sequencers say: ok, with 0 fills.")
	}
	seller, buyer := w.signer(t, carrier), w.signer(t, maker)
	for id := uint32(1); ; id++ {
		check(t, must(seller.Send(w.ctx, client.Place(client.Order{ID: id, Side: client.Sell, Price: 2000, Lots: 1})))(t).Accepted(w.ctx))
		sent := must(buyer.Send(w.ctx, client.Cancel(0, 99), client.Place(client.Order{ID: id, Side: client.Buy, Price: 2100, Lots: 1})))(t)
		foreseen, err := sent.Foreseen(w.ctx)
		if errors.Is(err, client.ErrUnforeseen) {
			continue
		}
		check(t, err)
		require.Equal(t, []string{"no_such_order", "ok"}, foreseen.Outcomes)
		require.Len(t, foreseen.Fills, 1)
		fill := foreseen.Fills[0]
		require.Equal(t, []uint64{1, 2000, 1, carrier}, []uint64{uint64(fill.Operation), fill.Price, fill.Lots, fill.MakerAccount})

		tx := must(sent.Outcome(w.ctx))(t)
		for update, err := range w.WatchProvisional(w.ctx, nil, nil) {
			check(t, err)
			require.True(t, foreseen.WithdrawnBy(update.Reset_) || tx.Operations[1].Outcome == "ok", tx)
			require.True(t, foreseen.WithdrawnBy(&api.ProvisionalReset{LogId: update.Reset_.LogId, Height: tx.Height}))
			require.False(t, foreseen.WithdrawnBy(&api.ProvisionalReset{LogId: update.Reset_.LogId, Height: 1}))
			return
		}
	}
}

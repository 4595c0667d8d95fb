package jobs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

func TestTidewellEarnsItsTradingFees(t *testing.T) {
	t.Parallel()
	const tidewell = 5
	w := chainWith(t, len(machine.Editions())-1, 100, func(o *devnet.Options) { o.Genesis.Admin = client.AddressOf(keyOf(0)) })
	w.run(t, 0, "send --key .quayside/faucet.key 100 USD --to "+client.AddressOf(keyOf(0)).Checksummed())
	w.run(t, 0, "market fees LAX-USD --key 0.key --maker 0.02% --taker 0.05% --account "+client.FormatAccount(tidewell))
	w.run(t, 0, "markets", "0.02%", "0.05%")

	must(w.signer(t, carrier).Do(w.ctx, client.Place(client.Order{Side: client.Sell, Price: 26_00, Lots: 10})))(t)
	w.run(t, 0, "order place --key 1.key buy 10 LAX-USD --slippage 0.5%", "traded 10 LAX at 26.00 USD, for a fee of 0.13 USD")
	for update, err := range w.WatchTransactions(w.ctx, 0, client.Filter{Account: new(uint64(tidewell))}) {
		check(t, err)
		if len(update.Transactions) > 0 {
			require.Equal(t, api.Route_ROUTE_OPERATOR, update.Transactions[0].Route)
			break
		}
	}
	w.sync(t)
	trade := must(w.Trades(w.ctx, 0, 1))(t).Trades[0]
	require.Equal(t, []uint64{6, 13}, []uint64{trade.MakerFee, trade.TakerFee})
	for account, want := range map[int]uint64{carrier: 260_00 - 6, 1: riches - 260_00 - 13, tidewell: riches + 19} {
		w.wantBalance(t, account, want)
		w.run(t, 0, "statement --out fees.csv --account "+client.FormatAccount(uint64(account)))
		require.Contains(t, w.read(t, "fees.csv"), "trading_fee")
	}
}

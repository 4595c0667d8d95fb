package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

func TestADecreeLetsNewcomersIntoAFullKeyTable(t *testing.T) {
	t.Parallel()
	w := chainWith(t, exchange.Edition, 1000, func(o *devnet.Options) { o.Verifiers, o.Genesis.Room.NewKeys = 1, 1 })
	open := func(newcomer int) (cost uint64, err error) {
		funds := func() uint64 {
			return must(w.LedgerAccount(w.ctx, client.AddressOf(w.cluster.Faucet)))(t).Balances[usd]
		}
		before := funds()
		_, err = w.DepositTo(w.ctx, w.cluster.Faucet, client.AddressOf(keyOf(-newcomer)), lax, 1)
		return before - funds(), err
	}
	must(open(1))(t)
	_, err := open(2)
	require.ErrorAs(t, err, new(*client.RefundError))

	w.run(t, 1, "decree room huge.json --set room.new_keys=100000000", "GB, and memory_gb is")
	w.run(t, 2, "decree room ring.json --set reference_room=64", "paid again")
	w.run(t, 0, "decree room room.json --set room.new_keys=2,fees.open_account=700,fees.withdrawal=30", "room for 2 new keys", "700 units to open an account")
	w.run(t, 0, "decree vote room.json --home "+w.cluster.Of(deploy.Ledger)[0].Home)
	w.run(t, 0, "decree send room.json")
	for must(w.Fees(w.ctx))(t).Withdrawal != 30 {
		time.Sleep(devnettest.BlockTime)
	}
	w.run(t, 0, "markets", "0.30 USD to withdraw", "7.00 USD more if a deposit opens an account")
	cost, err := open(2)
	require.NoError(t, err)
	require.EqualValues(t, 10+10+700, cost)
	w.run(t, 0, "withdraw --key 3.key 1 USD")
	w.wantBalance(t, 3, riches-100-30)
	require.Zero(t, must(w.References(w.ctx, 3, nil))(t).UpgradedHeight, "a pause is not the end of edition 0, after which pay is strict")
}

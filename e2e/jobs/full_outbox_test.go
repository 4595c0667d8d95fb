package jobs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

// The window outlasts the test, so nothing is paid and the outbox stays full.
func TestMoneyLeavesPastAFullOutbox(t *testing.T) {
	t.Parallel()
	w := chainWith(t, exchange.Edition, 1000, func(o *devnet.Options) {
		o.Genesis.UseWindow(302_400, 1)
		o.Verifiers, o.Genesis.Room.Outbox = 1, 1
	})
	for _, account := range []int{house, carrier} {
		w.run(t, 0, "send --key .quayside/faucet.key 1 USD --to "+client.AddressOf(keyOf(account)).Checksummed())
	}
	w.run(t, 0, "withdraw --key 3.key 1 USD")
	w.run(t, 5, "withdraw --key 3.key 2 USD", "state_full", "--force")
	w.run(t, 0, "withdraw --key 3.key 2 USD --force", "Withdrawal 1, of 2.00 USD")

	signer := w.signer(t, house)
	must(signer.Do(w.ctx, client.Transfer(carrier, usd, 5)))(t) // too little for the fee
	w.interrupt(t, 4, "leave --key 4.key", "Withdrawal 3, of 0.05 USD")
	must(signer.Do(w.ctx, client.Transfer(firstPayee, usd, 1)))(t) // so that the reads are no older than leave's
	for number, amount := range map[uint64]uint64{2: 500, 3: 5} {
		require.Equal(t, amount, must(w.Withdrawal(w.ctx, number))(t).Withdrawal.Amount)
	}
}

package jobs

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

func TestASpareKeyCostsNoMoreThanItsUserAgreedTo(t *testing.T) {
	t.Parallel()
	const table, lot = 1 << 16, 256 // the smallest table that has spare keys
	// With one verifier, each command sees all that has been seen before it.
	w := chainWith(t, exchange.Edition, table-1, func(o *devnet.Options) {
		o.Verifiers, o.Genesis.Room.NewKeys = 1, 1
		o.Genesis.Assets[usd].Supply = 2 * table * riches
	})
	usual, add := w.Genesis().Fees.AddKey, "key add --no-limit --key 2.key "+client.AddressOf(keyOf(-1)).Checksummed()
	w.run(t, 0, add)

	filler := must(w.Signer(w.ctx, keyOf(maker)))(t)
	defer filler.Close()
	for range 4 {
		sent := must(filler.Send(w.ctx, slices.Repeat([]client.Op{client.AddKey(client.AddressOf(keyOf(-2)), true)}, lot/4)...))(t)
		check(t, client.Failure(must(sent.Outcome(w.ctx))(t)))
	}
	require.Equal(t, 2*usual, must(w.KeyFee(w.ctx))(t))
	w.wantBalance(t, maker, riches-lot*usual)

	unpriced := must(filler.Send(w.ctx, client.AddKey(client.AddressOf(keyOf(-2)), true)))(t)
	require.Equal(t, "state_full", must(unpriced.Outcome(w.ctx))(t).Operations[0].Outcome)

	w.run(t, 2, add, "now costs 2.00 USD, not 1.00 USD", "--max-fee")
	w.run(t, 2, add+" --max-fee 1.99", "now costs 2.00 USD")
	w.run(t, 0, add+" --max-fee 2", "now costs 2.00 USD")
	w.wantBalance(t, taker, riches-3*usual)
	w.wantBalance(t, 0, riches)
}

package jobs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

func TestAForcedOrderThatIsRepeatedWaitsForTheFirst(t *testing.T) {
	t.Parallel()
	w := chainWith(t, len(machine.Editions())-1, 10, func(o *devnet.Options) { o.Genesis.Limits.InboxBlocks = 80 })
	w.run(t, 0, "send --key .quayside/faucet.key 1 USD --to "+client.AddressOf(keyOf(carrier)).Checksummed())
	w.cluster.Of(deploy.Sequencer)[0].Kill()
	const order = "order place --key 4.key sell 40 LAX-USD --price 25.50 --force"
	w.interrupt(t, 4, order, "The ledger has")
	w.run(t, 4, order, "this command sent nothing")
	entry := must(w.OwnKey(w.ctx, client.AddressOf(keyOf(carrier))))(t)
	require.Empty(t, must(w.Forcing(w.ctx, entry))(t))
	require.Len(t, must(w.Orders(w.ctx, carrier))(t).Orders, 1)
}

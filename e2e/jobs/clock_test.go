package jobs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

// Trade goes on through the upgrade's hold, in which chunks have no stamps, and past its end.
func TestADevnetIsUpgradedToTheDraftAndGetsItsClock(t *testing.T) {
	t.Parallel()
	w := smallChain(t, exchange.Edition)
	w.run(t, 0, "decree upgrade upgrade.json --draft")
	w.run(t, 0, "decree vote upgrade.json --home "+w.cluster.Of(deploy.Ledger)[0].Home)
	w.run(t, 0, "decree send upgrade.json")

	up := must(ledgerclient.New(w.Genesis(), w.cluster.Ledger))(t)
	payer, draft := w.signer(t, maker), machine.Draft().Hash()
	// Only a clock that is ahead of the ledger expires a payment by its last block.
	for ahead := false; !ahead; time.Sleep(devnettest.BlockTime) {
		cursors := must(up.Cursors(w.ctx))(t)
		lastBlock := cursors.Height + 2
		tx, err := must(payer.SendBy(w.ctx, lastBlock, client.Transfer(carrier, usd, 1)))(t).Outcome(w.ctx)
		if err == nil && tx.Operations[0].Outcome == "expired" && tx.Height <= lastBlock {
			require.Equal(t, draft[:], cursors.Image)
			ahead = true
		}
	}
	last := must(payer.Do(w.ctx, client.Transfer(carrier, usd, 1)))(t)
	for must(up.Cursors(w.ctx))(t).FinalBatch < last.Batch {
		time.Sleep(devnettest.BlockTime)
	}
}

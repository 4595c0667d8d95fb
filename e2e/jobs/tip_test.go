package jobs

import (
	"context"
	"sync"
	"testing"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
)

// A program that pays in every block can take each of a key's numbers first.
func TestAReserveWithATipGetsAheadOfAProgramWithItsKey(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	ctx, stop := context.WithCancel(w.ctx)
	var rival sync.WaitGroup
	defer rival.Wait()
	defer stop()
	rival.Go(func() {
		for ctx.Err() == nil {
			_ = w.LedgerSend(ctx, w.cluster.Faucet, client.AddressOf(keyOf(carrier)), usd, 1) // it only has to keep the key busy
		}
	})
	w.run(t, 0, "decree reserve --key .quayside/faucet.key --tip 0.01 1,000 USD", "Reserved 1,000.00 USD")
}

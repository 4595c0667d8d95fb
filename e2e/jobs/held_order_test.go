package jobs

import (
	"bufio"
	"bytes"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
)

// A sequencer that wakes places the inbox at once, and then takes the order, which is still alive.
func TestAnOrderHeldUntilAfterAForcedCancelDoesNotRest(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	for account, tc := range map[uint64]struct{ key, cancel string }{
		maker: {" --key 1.key", "order cancel-all --force"},
		taker: {" --key 2.key", "order cancel LAX-USD 7 --force"},
	} {
		w.run(t, 0, "send --key .quayside/faucet.key 10 USD --to "+client.AddressOf(keyOf(int(account))).Checksummed())
		deliver := w.killOnTheWire(t, "order place buy 1 LAX-USD --price 1 --id 7"+tc.key)
		var output bytes.Buffer
		cmd := w.command(tc.cancel + tc.key)
		cmd.Stdout, cmd.Stderr = &output, &output
		check(t, cmd.Start())
		posted := func(forced bool) *api.Transaction {
			for ; ; time.Sleep(10 * time.Millisecond) {
				if found, err := w.TransactionAt(w.ctx, &api.KeySequence{Key: account, Forced: forced}); !client.IsNotFound(err) {
					return must(found, err)(t).Transaction
				}
			}
		}
		posted(true)
		for deliver().GetRefusal().GetCode() == api.Refusal_TOO_SOON { // until its last block has passed
			time.Sleep(10 * time.Millisecond)
		}
		order := posted(false)
		err := cmd.Wait()

		w.sync(t)
		require.Empty(t, must(w.Orders(w.ctx, account))(t).Orders, "%s", &output)
		require.Greater(t, must(w.Position(w.ctx))(t).Height, order.LastBlock, "it ended while the order could land: %s", &output)
		if order.Operations[0].Outcome == "expired" && account == taker { // on a slow machine
			require.Contains(t, output.String(), "no_such_order")
		} else {
			require.NoError(t, err, "%s", &output)
		}
	}
}

func TestAForcedCancelFreesItsKeyWhileItWaits(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	w.run(t, 0, "send --key .quayside/faucet.key 10 USD --to "+client.AddressOf(keyOf(maker)).Checksummed())
	cmd := w.command("order cancel-all --force --key 1.key")
	progress := bufio.NewReader(must(cmd.StderrPipe())(t))
	check(t, cmd.Start())
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	require.Contains(t, must(progress.ReadString('\n'))(t), "The ledger has")
	check(t, cmd.Process.Signal(syscall.SIGSTOP)) // so its wait never ends
	w.run(t, 0, "order cancel-all --key 1.key", "All are cancelled")
}

// A forced order that is held up on its way to the ledger can land until its last block.
func TestAForcedCancelOutlastsAnEarlierForcedOrder(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	w.run(t, 0, "send --key .quayside/faucet.key 10 USD --to "+client.AddressOf(keyOf(maker)).Checksummed())
	key := keyOf(maker)
	entry := must(w.OwnKey(w.ctx, client.AddressOf(key)))(t)
	order := must(w.Force(w.ctx, key, key, entry, client.Place(client.Order{ID: 7, Side: client.Buy, Price: 100, Lots: 1})))(t)
	done := must(w.ForceCancel(w.ctx, key, key, entry, client.CancelAll(client.AllMarkets), nil))(t)
	lastBlock := must(order.Outcome(w.ctx))(t).LastBlock
	require.NotZero(t, lastBlock)
	require.Greater(t, done.AsOf, lastBlock, "it ended while the order could land")
}

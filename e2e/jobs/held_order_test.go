package jobs

import (
	"bufio"
	"bytes"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// A sequencer that wakes places the inbox at once, and then takes the order, which is still alive.
func TestAnOrderHeldUntilAfterAForcedCancelDoesNotRest(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	account := uint64(firstPayee)
	for cancel, ifExpired := range map[string]string{"order cancel-all --force": "", "order cancel LAX-USD 7 --force": "no_such_order"} {
		// On a slow machine the order's life can end first. That must go right too, but is not the case to show.
		for alive := false; !alive; account++ {
			alive = w.holdOrderPastCancel(t, account, cancel, ifExpired)
		}
	}
}

// holdOrderPastCancel reports whether the order was posted alive. If it was not, the cancel may fail with ifExpired.
func (w *world) holdOrderPastCancel(t *testing.T, account uint64, cancel, ifExpired string) (alive bool) {
	file := fmt.Sprint(account, ".key")
	check(t, keyfile.Write(filepath.Join(w.dir, file), keyOf(int(account))))
	w.run(t, 0, "send --key .quayside/faucet.key 10 USD --to "+client.AddressOf(keyOf(int(account))).Checksummed())
	deliver := w.killOnTheWire(t, "order place buy 1 LAX-USD --price 1 --id 7 --key "+file)
	var output bytes.Buffer
	cmd := w.command(cancel + " --key " + file)
	cmd.Stdout, cmd.Stderr = &output, &output
	check(t, cmd.Start())
	posted := func(forced bool) *api.Transaction {
		for ; ; time.Sleep(10 * time.Millisecond) {
			if found, err := w.TransactionAt(w.ctx, &api.KeySequence{Key: account, Forced: forced}); !client.IsNotFound(err) {
				return must(found, err)(t).Transaction
			}
		}
	}
	forced := posted(true)
	for deliver().GetRefusal().GetCode() == api.Refusal_TOO_SOON { // until its last block has passed
		time.Sleep(10 * time.Millisecond)
	}
	order := posted(false)
	err := cmd.Wait()
	outcome := order.Operations[0].Outcome
	t.Logf("%s was posted in block %d, and the order in %d, with %d as its last: %s", cancel, forced.Height, order.Height, order.LastBlock, outcome)

	w.sync(t)
	require.Contains(t, []string{"ok", "expired"}, outcome)
	require.Empty(t, must(w.Orders(w.ctx, account))(t).Orders, "%s", &output)
	require.Greater(t, must(w.Position(w.ctx))(t).Height, order.LastBlock, "it ended while the order could land: %s", &output)
	if outcome == "expired" && ifExpired != "" {
		require.Contains(t, output.String(), ifExpired)
	} else {
		require.NoError(t, err, "%s", &output)
	}
	return outcome == "ok"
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

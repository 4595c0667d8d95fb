package jobs

import (
	"bufio"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

// makerLife is the blocks of the example's dead man's switch.
const makerLife = 50

// startMaker returns once the example has a bid in market 0, which is of 24.99 if the book was empty.
func (w *world) startMaker(t *testing.T) (*exec.Cmd, *bufio.Reader) {
	cmd := exec.CommandContext(w.ctx, filepath.Join(programs, "marketmaker"), strings.Fields("-key 1.key -account 1 -levels 1 -timeout "+(makerLife*w.Genesis().BlockTime()).String())...)
	cmd.Dir = w.dir
	output := bufio.NewReader(must(cmd.StdoutPipe())(t))
	check(t, cmd.Start())
	for len(must(w.Book(w.ctx, 0, 1))(t).Bids) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	return cmd, output
}

func TestTheMarketMakerCancelsWhenItIsTerminated(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	cmd, output := w.startMaker(t)
	check(t, cmd.Process.Signal(syscall.SIGTERM))
	require.Contains(t, string(must(io.ReadAll(output))(t)), "all orders are cancelled")
	check(t, cmd.Wait())
	w.sync(t)
	require.Empty(t, must(w.Orders(w.ctx, maker))(t).Orders)
}

func TestTheMarketMakerFollowsTheProvisionalBook(t *testing.T) {
	t.Parallel()
	w := chainWith(t, len(machine.Editions())-1, 10, func(o *devnet.Options) { o.Relays = 1 })
	must(w.signer(t, carrier).Do(w.ctx, client.Place(client.Order{ID: 1, Side: client.Sell, Price: 2000, Lots: 1})))(t)
	cmd, _ := w.startMaker(t) // whose first bid would cross that
	require.EqualValues(t, 1999, must(w.Book(w.ctx, 0, 1))(t).Bids[0].Price)
	check(t, cmd.Process.Signal(syscall.SIGTERM))
	check(t, cmd.Wait())
}

func TestTheMarketMakersQuotesLastAsLongAsItDoes(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	cmd, _ := w.startMaker(t)
	first := must(w.Account(w.ctx, maker))(t).CancelAfter
	for open, err := range w.FollowOrders(w.ctx, maker) {
		check(t, err)
		if len(open.Orders) == 0 {
			require.NotNil(t, cmd.ProcessState, "its quotes ended while it ran")
			break
		}
		if open.Height > first && cmd.ProcessState == nil {
			check(t, cmd.Process.Kill())
			require.Error(t, cmd.Wait())
		}
	}
}

func TestTheMarketMakerPrintsOnlyItsOwnFills(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	cmd, output := w.startMaker(t)
	lines := make(chan string, 1000)
	go func() {
		defer close(lines)
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			lines <- scanner.Text()
		}
	}()
	// Each sale meets another's better bid of 7 first. It is repeated, since the provisional feed may start late.
	other, seller := w.signer(t, taker), w.signer(t, carrier)
	for seen := false; !seen; {
		must(other.Do(w.ctx, client.Place(client.Order{ID: 1, Side: client.Buy, Price: 2600, Lots: 7})))(t)
		must(seller.Do(w.ctx, client.Place(client.Order{Side: client.Sell, Price: 1, Lots: 8, TimeInForce: client.ImmediateOrCancel})))(t)
		for len(lines) > 0 {
			line := <-lines
			require.Contains(t, line, "fill of 1 LAX")
			seen = seen || strings.HasPrefix(line, "provisional")
		}
	}
	check(t, cmd.Process.Signal(syscall.SIGINT))
	for line := range lines {
		require.NotContains(t, line, "fill of 7 LAX")
	}
	check(t, cmd.Wait())
}

func TestTheMarketMakerStopsWithoutWaitingForItsNextQuotes(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	cmd := exec.CommandContext(w.ctx, filepath.Join(programs, "marketmaker"), strings.Fields("-key 1.key -account 1 -every 1h")...)
	var output strings.Builder
	cmd.Dir, cmd.Stdout, cmd.Stderr = w.dir, &output, &output
	check(t, cmd.Start())
	for must(w.Key(w.ctx, maker))(t).Key.NextSequence < 2 { // its first transaction only tries the key
		time.Sleep(10 * time.Millisecond)
	}
	check(t, cmd.Process.Signal(syscall.SIGTERM))
	require.NoError(t, cmd.Wait(), "%s", &output)
	w.sync(t)
	require.Empty(t, must(w.Orders(w.ctx, maker))(t).Orders)
}

package jobs

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

var pageCommand = regexp.MustCompile(`(?m)^quayside (.*?)\s*(#.*)?$`)

// TestLeaving gives the commands of docs/users/leaving.md in order, with nothing left of the cluster but its ledger.
func TestLeaving(t *testing.T) {
	t.Parallel()
	for edition := 1; edition < len(machine.Editions()); edition++ { // package released leaves under edition 0
		t.Run(fmt.Sprint("edition ", edition), func(t *testing.T) {
			t.Parallel()
			w := smallChain(t, edition)
			w.run(t, 0, "order place --key 4.key sell 40 LAX-USD --price 25")
			for _, node := range w.cluster.Nodes {
				if node.Role == deploy.Verifier {
					node.Pause() // its port still takes connections
					defer node.Resume()
				} else if node.Role != deploy.Ledger {
					node.Kill()
				}
			}
			check(t, keyfile.Write(filepath.Join(w.dir, "carrier.key"), keyOf(carrier)))
			friend := w.run(t, 0, "key new friend.key")
			w.run(t, 0, "send --key .quayside/faucet.key 1 USD --to "+friend)
			var page []string
			for _, script := range blocks(t, "users/leaving.md") {
				for _, match := range pageCommand.FindAllStringSubmatch(script, -1) {
					page = append(page, match[1])
				}
			}
			require.Len(t, page, 3)
			alone, helped, balance := page[0], page[1], page[2]
			const spent = 20

			w.run(t, 10, alone, "without "+w.FormatAmount(usd, spent)+" on the ledger", "--from FILE", client.AddressOf(keyOf(carrier)).Checksummed())
			bond := w.Genesis().Game.MinBond
			w.run(t, 10, helped, "of 500 LAX, is posted", "Nobody backs", "without "+w.FormatAmount(usd, bond))
			w.run(t, 0, "send --key .quayside/faucet.key --to "+friend+" "+w.FormatAmount(usd, bond))
			w.interrupt(t, 4, helped, "Its root is backed")
			w.run(t, 0, "balance --key friend.key --ledger", w.FormatAmount(usd, bond)+" locked as stake")
			t.Log(w.run(t, 0, helped, "is back", "nothing is left"))
			w.run(t, 0, balance, "\n  500 LAX")
			require.NotContains(t, w.run(t, 0, "balance --key friend.key --ledger", "\n  "+w.FormatAmount(usd, bond+100-spent)), "locked")
			w.run(t, 0, alone, "nothing is left")
		})
	}
}

// TestAStakeComesBack stops the only challenger. Its stake can be released, and a withdrawal does not count down for ever.
func TestAStakeComesBack(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	w.run(t, 0, "withdraw --key 4.key 500 LAX --wait", "The ledger has paid 500 LAX")
	w.run(t, 0, "withdraw --key 3.key 1 USD --wait")
	node := w.cluster.Of(deploy.Verifier)[0]
	node.Stop()
	check(t, os.Rename(filepath.Join(node.Home, home.KeyFile), filepath.Join(w.dir, "challenger.key")))
	check(t, node.Start())
	address := client.AddressOf(must(client.ReadKey(filepath.Join(w.dir, "challenger.key")))(t))
	before := must(w.LedgerAccount(w.ctx, address))(t)
	require.Len(t, before.Stakes, 1)
	locked := w.FormatAmount(usd, before.Stakes[0].Amount)
	w.run(t, 0, "balance --key challenger.key --ledger", locked+" locked")
	w.run(t, 0, "stake show --address "+address.Checksummed(), locked+" locked")

	w.run(t, 4, "withdraw --key 3.key 1 USD --wait", "waits for somebody to back its root", "no challenger is backing", "quayside leave")

	w.run(t, 0, "stake release --key challenger.key --wait", "Released "+locked)
	w.run(t, 0, "balance --key challenger.key --ledger", "\n  "+w.FormatAmount(usd, before.Balances[usd]+before.Stakes[0].Amount))
	w.run(t, 0, "stake release --key challenger.key", "no stake")
}

func TestLeavingSeesAWithdrawalBehindAPageOfTheStatement(t *testing.T) {
	t.Parallel()
	const pageOfTransactions = 50_000/client.MaxOps + 1
	w := smallChain(t, len(machine.Editions())-1)
	signer := w.signer(t, house)
	must(signer.Do(w.ctx, client.Transfer(firstPayee, usd, riches-100-w.Genesis().Fees.Withdrawal-pageOfTransactions*client.MaxOps)))(t)
	w.cluster.Of(deploy.Verifier)[0].Kill() // so that nobody backs the withdrawal's root
	last := must(signer.Send(w.ctx, client.Withdraw(client.AddressOf(keyOf(house)), usd, 100)))(t)
	for range pageOfTransactions {
		last = must(signer.Send(w.ctx, slices.Repeat([]client.Op{client.Transfer(firstPayee, usd, 1)}, client.MaxOps)...))(t)
	}
	check(t, last.Posted(w.ctx))
	w.run(t, 10, "leave --key 3.key", "Nobody backs")
}

// The command is held still in its wait, so it cannot end before the money has come.
func TestLeavingNamesMoneyThatCameWhileItWaited(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	var result strings.Builder
	cmd := w.command("leave --key 4.key --from .quayside/faucet.key")
	cmd.Stdout = &result
	stderr := must(cmd.StderrPipe())(t)
	check(t, cmd.Start())
	for lines := bufio.NewScanner(stderr); lines.Scan() && !strings.Contains(lines.Text(), "Its root is backed"); {
		t.Log(lines.Text())
	}
	check(t, cmd.Process.Signal(syscall.SIGSTOP))
	_, err := w.signer(t, house).Do(w.ctx, client.Transfer(carrier, usd, 125_050))
	check(t, errors.Join(err, cmd.Process.Signal(syscall.SIGCONT)))
	rest, _ := io.ReadAll(stderr)
	require.NoError(t, cmd.Wait(), "%s", rest)
	require.Contains(t, result.String(), "1,250.50 USD is left")
}

func TestLeavingFromAnotherFolderTakesItsBondBack(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	for _, node := range w.cluster.Nodes {
		if node.Role != deploy.Ledger {
			node.Kill()
		}
	}
	const leave = "leave --key 4.key --from .quayside/faucet.key"
	w.interrupt(t, 4, leave, "Its root is backed")
	w.run(t, 0, leave+" --dir elsewhere", "The bond of "+w.FormatAmount(usd, w.Genesis().Game.MinBond)+" is back")
	require.NotContains(t, w.run(t, 0, "stake show --key .quayside/faucet.key"), "locked")
}

func TestLeavingNamesAChallengersStakeAndLeavesItLocked(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	challenger := filepath.Join(w.cluster.Of(deploy.Verifier)[0].Home, "node.key")
	w.run(t, 0, "send --key .quayside/faucet.key 1 USD --to "+w.run(t, 0, "key show "+challenger))
	require.NotContains(t, w.run(t, 0, "leave --key 4.key --from "+challenger, "still has", "quayside stake release"), "The bond of")
}

func TestLeavingBeatsALieAboutALaterBatch(t *testing.T) { // GM100
	t.Parallel()
	w := chainWith(t, len(machine.Editions())-1, 1000, func(o *devnet.Options) {
		o.Genesis.Game = devnet.Sample(devnettest.BlockTime).Game // whose window leaves time to start the command
	})
	node := w.cluster.Of(deploy.Verifier)[0]
	node.Stop()
	check(t, os.Rename(filepath.Join(node.Home, home.KeyFile), filepath.Join(w.dir, "friend.key")))
	check(t, node.Start())
	signer := w.signer(t, house)
	seal := func(op client.Op) uint64 {
		batch := must(signer.Do(w.ctx, op))(t).Batch
		for len(must(w.Periods(w.ctx, batch, 1))(t).Batches) == 0 {
			time.Sleep(devnettest.BlockTime)
		}
		return batch
	}
	seal(client.Withdraw(client.AddressOf(keyOf(house)), usd, riches-w.Genesis().Fees.Withdrawal))
	liar := w.command(fmt.Sprint("liar invented-withdrawal --batch ", seal(client.CancelAll(client.AllMarkets))))
	check(t, liar.Start())
	defer func() { _ = liar.Process.Kill() }()
	faucetKey := must(client.ReadKey(filepath.Join(w.dir, ".quayside", devnet.FaucetFile)))(t)
	for len(must(w.LedgerAccount(w.ctx, client.AddressOf(faucetKey)))(t).Stakes) == 0 {
		time.Sleep(devnettest.BlockTime)
	}
	w.run(t, 0, "key new stranger.key")
	w.cluster.Of(deploy.Sequencer)[0].Kill() // so that the inbox takes its time
	must(w.Force(w.ctx, faucetKey, keyOf(maker), must(w.OwnKey(w.ctx, client.AddressOf(keyOf(maker))))(t), client.CancelAll(client.AllMarkets)))(t)
	require.NotContains(t, w.run(t, 8, "leave --key stranger.key --from friend.key"), "Defending", "one who cannot leave locks no bond")
	w.run(t, 0, "leave --key 3.key --from friend.key", "Defending every root", "is back", "nothing is left")
	require.NoError(t, liar.Wait(), "it fails if its root is final")
}

// Runs that start together both look at the inbox before either has a transaction in a block.
func TestLeavingTwiceWithinABlockPaysOneFee(t *testing.T) { // GM115
	t.Parallel()
	w := chainWith(t, len(machine.Editions())-1, 10, func(o *devnet.Options) { o.Genesis.BlockMillis = 2000 })
	payer := client.AddressOf(keyOf(house))
	w.run(t, 0, "send --key .quayside/faucet.key 1 USD --to "+payer.Checksummed())
	var runs sync.WaitGroup
	for _, dir := range []string{"first", "second"} {
		runs.Go(func() { w.interrupt(t, 4, "leave --key 3.key --dir "+dir, " root") })
	}
	runs.Wait()
	require.EqualValues(t, 1, must(w.LedgerAccount(w.ctx, payer))(t).NextSequence)
}

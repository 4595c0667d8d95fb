package jobs

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

func TestARunThatGoesOnDoesNotTakeAnotherFilesPaymentForItsOwn(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	w.write(t, "tolls.csv", bare+"20,5,USD\n21,1,USD\n")
	w.killOnTheWire(t, "pay --key 3.key tolls.csv")
	w.payFile(t, 0, "fuel.csv", bare+"22,1,USD\n20,5,USD\n", "2 of 2 rows are paid.")
	w.run(t, 2, "pay --key 3.key tolls.csv", "sent from another file", "All 1 are in")
	w.answer(t, "tolls.csv")
	w.run(t, 0, "pay --key 3.key tolls.csv", "2 of 2 rows are paid.")
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 1000, 21: 100, 22: 100})
}

// Commands that start together all look at the inbox before any has a transaction in a block.
func TestEqualCommandsThatAreForcedWithinABlockRunOnce(t *testing.T) {
	t.Parallel()
	w := chainWith(t, len(machine.Editions())-1, 10, func(o *devnet.Options) { o.Genesis.Limits.InboxBlocks = 80 })
	lines := map[int]string{2: "transfer --to 0 5 USD", 3: "withdraw 5 USD", 4: "order place sell 40 LAX-USD --price 25.50"}
	for account := range lines {
		w.run(t, 0, "send --key .quayside/faucet.key 1 USD --to "+client.AddressOf(keyOf(account)).Checksummed())
	}
	w.cluster.Of(deploy.Sequencer)[0].Kill()
	started := map[int][]*exec.Cmd{}
	for account, line := range lines {
		for range 2 {
			key := filepath.Join(t.TempDir(), "copy.key")
			check(t, keyfile.Write(key, keyOf(account)))
			started[account] = append(started[account], w.command(fmt.Sprintf("%s --force --key %s", line, key)))
		}
		for _, cmd := range started[account] {
			check(t, cmd.Start())
		}
	}
	for account, pair := range started {
		var codes []int
		for _, cmd := range pair {
			_ = cmd.Wait() // its code is checked
			codes = append(codes, cmd.ProcessState.ExitCode())
		}
		require.ElementsMatch(t, []int{0, 4}, codes, lines[account])
	}
}

func TestTwoMonthsWhoseReferencesAreSpoiltAlikeRaiseDoubts(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	const rows = heading + "20,5,USD,#N/A\n21,7,USD,4000123412341230\n22,9,USD,N/A\n"
	w.payFile(t, 0, "march.csv", rows, "3 of 3 rows are paid.")
	w.run(t, 0, "pay --key 3.key march.csv", "3 of them before")
	w.payFile(t, 2, "april.csv", rows, "may have spoilt its reference", "All 3 are in")
	w.answer(t, "april.csv")
	w.run(t, 2, "pay --key 3.key april.csv", "it needs its own reference")
}

package jobs

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/lab/cases"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestAReferenceThatCannotBeReadIsNotPaidAgainWhenItIsRetyped(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	short, dir := *w.cluster.Network, t.TempDir()
	short.Verifiers = []string{must(cases.StandIn(t.Context(), "short", w.Genesis().ID().String(), short.Verifiers[0]))(t)}
	check(t, short.Save(dir))
	w.payFile(t, 0, "march.csv", heading+"20,1,USD,MüllerGmbH-1\n21,1,USD,INV-1\n", "2 of 2 rows are paid.")

	w.payFile(t, 2, "hashed.csv", heading+"20,1,USD,MüllerGmbh/1\n", "only shows as sha256:", "--since")
	w.run(t, 2, "transfer --key 3.key --to 20 1 USD --reference MüllerGmbh/1", "only shows as sha256:", "--since")
	w.payFile(t, 2, "old.csv --network "+dir, heading+"21,1,USD,INV/01\n", "too far back", "--since")
	w.run(t, 2, "transfer --key 3.key --to 21 1 USD --reference INV/01 --network "+dir, "too far back", "--since")

	w.payFile(t, 0, "unequal.csv --network "+dir, heading+"21,2,USD,INV-2\n22,1,USD,INV-3\n", "2 of 2 rows are paid.")
	since := fmt.Sprint(" --since ", w.now(t))
	w.payFile(t, 0, "april.csv"+since, heading+"20,1,USD,MüllerGmbH-2\n", "1 of 1 rows are paid.")
	w.run(t, 2, "transfer --key 3.key --to 20 1 USD --reference MüllerGmbh/2"+since, "only shows as sha256:")
	w.run(t, 0, fmt.Sprint("transfer --key 3.key --to 21 1 USD --reference INV-4 --network ", dir, " --since ", w.now(t)))
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 200, 21: 400, 22: 100})
}

func TestARunThatGoesOnAsksOnlyAboutPaymentsThatWereMadeMeanwhile(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	w.payFile(t, 0, "march.csv", heading+"20,1,USD,März\n", "1 of 1 rows are paid.")
	w.write(t, "april.csv", heading+"20,1,USD,April\n21,1,USD,INV-1\n")
	w.killOnTheWire(t, fmt.Sprint("pay --key 3.key april.csv --since ", w.now(t)))
	w.run(t, 0, "pay --key 3.key april.csv --check", "2 rows are to be paid")
	w.run(t, 0, "transfer --key 3.key --to 21 1 USD --reference INV/01")
	w.run(t, 2, "pay --key 3.key april.csv", `was paid under "INV/01"`)
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 100, 21: 100})
}

func TestNoAnswerCoversMoreThanWasAsked(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	w.payFile(t, 0, "march.csv", heading+"20,1,USD,März-1\n21,1,USD,INV-1\n22,1,USD,2027.1\n", "3 of 3 rows are paid.")
	w.payFile(t, 2, "april.csv", heading+"20,1,USD,März/1\n21,1,USD,INV/1\n23,1,USD,INV-1\n",
		"row 2: 1.00 USD to account 20 was paid", `row 3: it has the reference "INV/1"`, `row 4: "INV-1" has paid`)
	w.run(t, 2, "pay --key 3.key april.csv --rest", "only shows as sha256:")
	w.run(t, 2, "pay --key 3.key april.csv --rest --since 20270101", "transactions are posted")
	w.run(t, 2, "transfer --key 3.key --to 20 1 USD --reference März/1 --since 20270101", "transactions are posted")
	w.run(t, 2, "transfer --key 3.key --to 22 1 USD --reference 2027.10", "--since")
	w.run(t, 0, fmt.Sprint("transfer --key 3.key --to 22 1 USD --reference 2027.10 --since ", w.now(t)))

	w.write(t, "bare.csv", bare+"24,1,USD\n")
	w.killOnTheWire(t, "pay --key 3.key bare.csv")
	w.run(t, 0, "transfer --key 3.key --to 24 1 USD")
	w.run(t, 2, "pay --key 3.key bare.csv", "it has no reference, and 1.00 USD to account 24 was paid")
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 100, 21: 100, 22: 200, 24: 100})
}

func TestTheAnswersThatBeganARunDoNotCoverPaymentsMadeMeanwhile(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	w.write(t, "named.csv", bare+"20,1,USD\n")
	w.killOnTheWire(t, "pay --key 3.key named.csv --new 2027-02")
	w.run(t, 0, "transfer --key 3.key --to 20 1 USD")
	w.run(t, 2, "pay --key 3.key named.csv --new 2027-02", "it has no reference, and 1.00 USD to account 20 was paid", "after this run began")

	w.write(t, "rest.csv", heading+"21,1,USD,INV-7\n")
	w.killOnTheWire(t, "pay --key 3.key rest.csv --rest")
	w.run(t, 0, "transfer --key 3.key --to 21 1 USD --reference INV/07")
	w.run(t, 2, "pay --key 3.key rest.csv --rest", `was paid under "INV/07"`, "after this run began")
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 100, 21: 100})

	w.run(t, 0, fmt.Sprint("pay --key 3.key named.csv --new 2027-02 --since ", w.now(t)), "1 of 1 rows are paid")
	w.run(t, 0, fmt.Sprint("pay --key 3.key rest.csv --rest --since ", w.now(t)), "1 of 1 rows are paid")
}

// withSecondKey gives the house another key, and returns the flags that use it.
func (w *world) withSecondKey(t *testing.T) string {
	w.run(t, 0, "key add --key 3.key --full-rights "+client.AddressOf(keyOf(taker)).Checksummed())
	return " --key 2.key --account 3"
}

func TestAnotherKeysAcceptedTransactionIsWaitedFor(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	second := w.withSecondKey(t)
	w.run(t, 0, "send --key .quayside/faucet.key 1 USD --to "+client.AddressOf(keyOf(taker)).Checksummed())
	w.write(t, "march.csv", heading+"20,1,USD,INV-1\n")
	_, holding := w.detour(t, house)
	transfer := "transfer --to 20 1 USD --reference INV-1" + second + holding

	w.run(t, 1, transfer+" --timeout 2s")
	w.run(t, 1, "pay march.csv --timeout 2s"+second+holding)
	w.run(t, 2, transfer+" --force", "the sequencers hold", "--since")
	w.run(t, 0, transfer+" --force --since 0")
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 100})
}

func TestASpellingThatWaitsInTheInboxIsNotPaidAgain(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	second := w.withSecondKey(t)
	w.run(t, 0, "send --key .quayside/faucet.key 1 USD --to "+client.AddressOf(keyOf(taker)).Checksummed())
	w.cluster.Of(deploy.Sequencer)[0].Kill()
	faucet := must(client.ReadKey(filepath.Join(w.dir, ".quayside/faucet.key")))(t)
	entry := must(w.OwnKey(w.ctx, client.AddressOf(keyOf(house))))(t)
	must(w.Force(w.ctx, faucet, keyOf(house), entry, client.Pay(20, usd, 100, "INV-1")))(t)
	w.run(t, 2, "transfer --to 20 1 USD --reference inv/1 --force"+second, `already paid to account 20 under "INV-1"`)
}

func TestAPlainTransferThatWaitsInTheInboxIsNotPaidAgain(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	second := w.withSecondKey(t)
	w.write(t, "bare.csv", bare+"20,1,USD\n")
	link, idle := w.detour(t)
	link.claims[house] = 0 // so it answers with no sequencer behind it, and holds nothing
	w.cluster.Of(deploy.Sequencer)[0].Kill()
	faucet := must(client.ReadKey(filepath.Join(w.dir, ".quayside/faucet.key")))(t)
	entry := must(w.OwnKey(w.ctx, client.AddressOf(keyOf(house))))(t)
	must(w.Force(w.ctx, faucet, keyOf(house), entry, client.Transfer(20, usd, 100)))(t)
	w.run(t, 2, "pay bare.csv --check"+second+idle, "it has no reference, and 1.00 USD to account 20 was paid")
}

func TestHeldTransactionsDoNotHideAPostedSpelling(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	second := w.withSecondKey(t)
	w.run(t, 0, "transfer --key 3.key --to 20 1 USD --reference INV-2027-1")
	_, holding := w.detour(t, house)
	w.run(t, 2, "transfer --to 20 1 USD --reference INV20271 --force"+second+holding, "the sequencers hold", `under "INV-2027-1"`)
}

func TestTwoKeysThatSendTwoSpellingsAtOncePayOnce(t *testing.T) {
	t.Parallel()
	const symptom = "it was paid twice"
	knownbug.Expect(t, knownbug.Bug{ID: "CL20", Symptom: symptom}, func(t *testing.T) {
		w := smallChain(t, len(machine.Editions())-1)
		second := w.withSecondKey(t)
		deliver := w.killOnTheWire(t, "transfer --key 3.key --to 20 1 USD --reference INV-1")
		_ = w.command("transfer --to 20 1 USD --reference inv-1" + second).Run()
		deliver()
		w.sync(t)
		require.EqualValues(t, riches+100, w.balance(t, 20), symptom)
	})
}

func TestAllOfAnAccountsReferencesAreListedThoughTheyFillPages(t *testing.T) {
	t.Parallel()
	const count = 17_000
	w := smallChain(t, len(machine.Editions())-1)
	rows := []string{heading}
	for n := range count {
		rows = append(rows, fmt.Sprintf("%d,%d,USD,INV-%d\n", 20+n%2, 1+n, n))
	}
	w.payFile(t, 0, "march.csv", strings.Join(rows, ""))
	w.sync(t)
	for want, payees := range map[int]map[uint64]bool{count: nil, count / 2: {21: true}} {
		var numbers []uint64
		for used, err := range w.Remembered(w.ctx, house, payees) {
			check(t, err)
			numbers = append(numbers, used.Number)
		}
		require.Equal(t, want, len(numbers))
		slices.Sort(numbers)
		require.Equal(t, want, len(slices.Compact(numbers)))
	}
}

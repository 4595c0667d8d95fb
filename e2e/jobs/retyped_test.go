package jobs

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// Edition 1 has no aliases, and nor have the payments of release 0.2.0.
func TestAReferenceThatCannotBeReadIsNotPaidAgainWhenItIsRetyped(t *testing.T) {
	t.Parallel()
	w := smallChain(t, 1)
	short := w.shortHistory(t)
	w.payFile(t, 0, "march.csv", heading+"20,1,USD,MüllerGmbH-1\n21,1,USD,INV-1\n", "2 of 2 rows are paid.")

	w.payFile(t, 2, "hashed.csv", heading+"20,1,USD,MüllerGmbh/1\n", `cannot be compared, under "sha256:`)
	after := w.after(t, "transfer --key 3.key --to 20 1 USD --reference MüllerGmbh/1", `under "sha256:`)
	w.payFile(t, 2, "old.csv"+short, heading+"21,1,USD,INV/01\n", "further back")
	w.payFile(t, 0, "unequal.csv"+short, heading+"21,2,USD,INV-2\n22,1,USD,INV-3\n", "2 of 2 rows are paid.")

	w.payFile(t, 2, "april.csv", heading+"20,1,USD,MüllerGmbH-2\n", mayBePaid)
	w.answer(t, "april.csv")
	w.run(t, 0, "pay --key 3.key april.csv", "1 of 1 rows are paid.")
	w.run(t, 2, "transfer --key 3.key --to 20 1 USD --reference MüllerGmbh/2"+after, `under "sha256:`)
	further := "transfer --key 3.key --to 21 1 USD --reference INV-4" + short
	w.run(t, 0, further+w.after(t, further, "further back"))
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 200, 21: 400, 22: 100})
}

func TestARunThatGoesOnAsksAboutPaymentsThatWereMadeMeanwhile(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	w.write(t, "april.csv", heading+"20,1,USD,April\n21,1,USD,INV-1\n24,1,USD,\n")
	w.killOnTheWire(t, "pay --key 3.key april.csv")
	w.run(t, 0, "pay --key 3.key april.csv --check", "3 rows are to be paid")
	w.run(t, 0, "transfer --key 3.key --to 21 1 USD --reference INV/01")
	w.run(t, 0, "transfer --key 3.key --to 24 1 USD")
	w.run(t, 2, "pay --key 3.key april.csv", `under "INV/01"`, "row 4: 1.00 USD to account 24H", "All 2 are in")
	w.wantPaidOnce(t, 0, map[uint64]uint64{21: 100, 24: 100})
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
	w.run(t, 0, transfer+" --force"+w.after(t, transfer+" --force", "the sequencers hold", "--after 0"))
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
	w.run(t, 2, "transfer --to 20 1 USD --reference inv/1 --force"+second, `under "INV-1"`)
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
	w.run(t, 2, "pay bare.csv --check"+second+idle, "it has no reference, and the same was paid")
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
	w := smallChain(t, len(machine.Editions())-1)
	second := w.withSecondKey(t)
	deliver := w.killOnTheWire(t, "transfer --key 3.key --to 20 1 USD --reference INV-1")
	w.run(t, 0, "transfer --to 20 1 USD --reference inv-1"+second)
	deliver()
	w.sync(t)
	w.wantBalance(t, 20, riches+100)

	// A run that is overtaken so says which row is now in doubt, and has paid the others.
	link, network := w.detour(t)
	w.write(t, "march.csv", heading+"21,1,USD,INV-2\n22,1,USD,INV-3\n")
	var output bytes.Buffer
	run := w.command("pay --key 3.key march.csv" + network)
	run.Stderr = &output
	check(t, run.Start())
	select {
	case <-link.held:
	case <-w.ctx.Done():
	}
	w.run(t, 0, "transfer --to 21 1 USD --reference inv/02"+second)
	close(link.open)
	require.EqualError(t, run.Wait(), "exit status 4")
	require.Contains(t, output.String(), `under "inv/02"`)
	require.Contains(t, w.read(t, "march.results.csv"), "INV-2,failed,similar_reference")
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 100, 21: 100, 22: 100})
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

func TestASpellingWithNoAliasesThatAnotherKeySendsAtOnceIsPaidOnce(t *testing.T) { // CL20
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	second := w.withSecondKey(t)
	for i, spellings := range [][2]string{{"inv-1", "INV-1"}, {"märz-1", "MÄRZ-1"}, {"märz-2", "MARZ-2"}, {"INV-2027-0142", "INV20270142"}} {
		w.payTwoSpellingsAtOnce(t, second, uint64(20+i), spellings[0], spellings[1])
	}
}

func TestAProgramIsStoppedOnlyByACommandsPaymentOfItsOwnHashedInvoice(t *testing.T) { // RU251
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	w.run(t, 0, "transfer --to 20 1 USD --reference Büromiete"+w.withSecondKey(t))
	program := w.signer(t, house)
	must(program.Do(w.ctx, client.Pay(20, usd, 100, "order-6f1c2a4e-1111-4222-8333-123456789ab1")))(t)
	for _, reference := range []string{"BÜROMIETE", client.ReferenceOf("Büromiete @20")} {
		_, err := program.Do(w.ctx, client.Pay(20, usd, 100, reference))
		require.ErrorIs(t, err, client.ErrSimilar, reference)
	}
}

func TestAnInvoiceThatWasPaidInPartsIsNotPaidAgain(t *testing.T) { // RU202
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	must(w.signer(t, house).Do(w.ctx, client.PayUnlessSimilar(20, usd, 40, "INV-15", 0), client.PayUnlessSimilar(20, usd, 60, "INV-15 @20/2", 0)))(t)
	w.payFile(t, 0, "same.csv", heading+"20,1,USD,INV-15\n")
	w.payFile(t, 2, "retyped.csv", heading+"20,1,USD,INV 15\n")
	w.run(t, 2, "transfer --key 3.key --to 20 1 USD --reference inv-15", "in parts")
	w.wantBalance(t, 20, riches+100)

	must(w.signer(t, house).Do(w.ctx, client.Pay(21, usd, 40, "INV-16"), client.Pay(21, usd, 60, "INV-16 @21/2")))(t) // RU400
	w.run(t, 2, "transfer --key 3.key --to 21 1 USD --reference inv-16", "in parts")
}

const bothPaid = "both spellings are paid"

func TestUnderEdition2ASpellingThatAnotherKeySendsAtOnceIsPaidOnce(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, knownbug.Bug{ID: "CL20", Symptom: bothPaid}, func(t *testing.T) {
		w := smallChain(t, 2)
		w.payTwoSpellingsAtOnce(t, w.withSecondKey(t), 20, "märz-1", "MÄRZ-1")
	})
}

func (w *world) payTwoSpellingsAtOnce(t *testing.T, second string, payee uint64, typed, plain string) {
	link, network := w.detour(t)
	command := w.command(fmt.Sprint("transfer --to ", payee, " 1 USD --reference ", typed, second, network))
	check(t, command.Start())
	select {
	case <-link.held:
	case <-w.ctx.Done():
	}
	must(w.signer(t, house).Do(w.ctx, client.Pay(payee, usd, 100, plain)))(t)
	close(link.open)
	_ = command.Wait() // the balance tells
	w.sync(t)
	require.EqualValues(t, riches+100, w.balance(t, int(payee)), "%s: %s and %s", bothPaid, typed, plain)
}

package jobs

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/tidewell/quayside/internal/core/machine"
)

func TestAnAnswerDoesNotCoverARowThatWasPaidByHandAfterIt(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	const stale = "do not cover"
	byHand := func(payee int, more string) {
		w.run(t, 0, fmt.Sprint("transfer --key 3.key --to ", payee, " 1 USD", more))
	}
	down := []string{serveMock(t, http.HandlerFunc(func(answer http.ResponseWriter, _ *http.Request) {
		answer.WriteHeader(http.StatusServiceUnavailable)
	}))}
	network, noSequencer, noNode := *w.cluster.Network, t.TempDir(), t.TempDir()
	network.Sequencers = down
	check(t, network.Save(noSequencer))
	network.Verifiers = down
	check(t, network.Save(noNode))
	fails := func(line, network string) {
		if w.command(line+" --timeout 1s --network "+network).Run() == nil {
			t.Errorf("quayside %s succeeded with no sequencer", line)
		}
	}

	w.write(t, "unsent.csv", heading+"20,1,USD,INV-7\n")
	fails("pay --key 3.key unsent.csv --rest", noSequencer)
	byHand(20, " --reference INV/07")
	w.run(t, 2, "pay --key 3.key unsent.csv --rest", `was paid under "INV/07"`, stale)

	w.write(t, "offline.csv", bare+"21,1,USD\n")
	fails("pay --key 3.key offline.csv --new 2027-02", noNode)
	byHand(21, "")
	w.run(t, 2, "pay --key 3.key offline.csv --new 2027-02", "to account 21 was paid", stale)
	w.run(t, 2, "pay --key 3.key offline.csv --new 2027-02", stale)

	w.write(t, "saved.csv", bare+"22,1,USD\n")
	w.killOnTheWire(t, "pay --key 3.key saved.csv --new 2027-02")
	byHand(22, "")
	w.payFile(t, 2, "saved.csv --new 2027-02", bare+"22,1,USD\n23,1,USD\n", "to account 22 was paid", stale)

	w.payFile(t, 2, "mended.csv --new 2027-02", bare+"24,1,USD\n25,one,USD\n")
	byHand(24, "")
	w.payFile(t, 2, "mended.csv --new 2027-02", bare+"24,1,USD\n25,1,USD\n", "to account 24 was paid", stale)

	w.payFile(t, 2, "asked.csv", bare+"24,1,USD\n26,1,USD\n", "to account 24 was paid", "--new NAME")
	byHand(26, "")
	w.run(t, 2, "pay --key 3.key asked.csv --new 2027-03", "to account 26 was paid", stale)
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 100, 21: 100, 22: 100, 24: 100, 26: 100})

	// The answer still covers what was shown, --since covers the rest, and a paid file's next answer is a fresh one.
	w.payFile(t, 0, "asked.csv --new 2027-03", bare+"24,1,USD\n", "1 of 1 rows are paid")
	w.run(t, 0, fmt.Sprint("pay --key 3.key offline.csv --new 2027-02 --since ", w.now(t)), "1 of 1 rows are paid")
	w.run(t, 0, "pay --key 3.key offline.csv --new 2027-03", "1 of 1 rows are paid")
	w.wantPaidOnce(t, 0, map[uint64]uint64{20: 100, 21: 300, 22: 100, 24: 200, 26: 100})
}

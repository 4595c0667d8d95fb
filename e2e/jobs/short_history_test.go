package jobs

import (
	"fmt"
	"testing"

	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/lab/cases"
)

func TestAShortHistoryDoesNotShowThatARowWithNoReferenceIsUnpaid(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	short, dir := *w.cluster.Network, t.TempDir()
	short.Verifiers = []string{must(cases.StandIn(t.Context(), "short", w.Genesis().ID().String(), short.Verifiers[0]))(t)}
	check(t, short.Save(dir))
	pay := "pay --key 1.key --network " + dir
	w.write(t, "march.csv", heading+"20,5.00,USD,INV-1\n")
	w.write(t, "copy.csv", heading+"20,5.00,USD,\n")
	w.write(t, "other.csv", heading+"21,5.00,USD,\n")

	w.run(t, 0, pay+" march.csv", "1 of 1 rows are paid.")
	w.run(t, 2, pay+" copy.csv", "no verifier can show", "--since")
	w.run(t, 2, pay+" copy.csv --rest", "no verifier can show")
	w.sync(t)
	w.run(t, 0, fmt.Sprint(pay, " other.csv --since ", w.now(t)), "1 of 1 rows are paid.")
	w.sync(t)
	w.wantBalance(t, 20, riches+500)
	w.wantBalance(t, 21, riches+500)
}

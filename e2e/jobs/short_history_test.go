package jobs

import (
	"testing"

	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/lab/cases"
)

// shortHistory returns the flag that makes a command read from a verifier that keeps no history.
func (w *world) shortHistory(t *testing.T) string {
	short, dir := *w.cluster.Network, t.TempDir()
	short.Verifiers = []string{must(cases.StandIn(t.Context(), "short", w.Genesis().ID().String(), short.Verifiers[0]))(t)}
	check(t, short.Save(dir))
	return " --network " + dir
}

func TestAShortHistoryDoesNotShowThatARowWithNoReferenceIsUnpaid(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	pay := "pay --key 1.key" + w.shortHistory(t)
	w.write(t, "march.csv", heading+"20,5.00,USD,INV-1\n")
	w.write(t, "copy.csv", heading+"20,5.00,USD,\n")
	w.write(t, "other.csv", heading+"21,5.00,USD,\n")

	w.run(t, 0, pay+" march.csv", "1 of 1 rows are paid.")
	w.run(t, 2, pay+" copy.csv", "no verifier can show")
	w.run(t, 2, pay+" other.csv", "no verifier can show")
	w.answer(t, "other.csv")
	w.run(t, 0, pay+" other.csv", "1 of 1 rows are paid.")
	w.sync(t)
	w.wantBalance(t, 20, riches+500)
	w.wantBalance(t, 21, riches+500)
}

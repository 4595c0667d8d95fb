package jobs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/machine"
)

func TestTwoSpellingsThatAreSentAtOnceWithOneKeyFilePayOnce(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	first, second := w.command("transfer --key 1.key --to 20 1 USD --reference INV-1"), w.command("transfer --key 1.key --to 20 1 USD --reference inv-1")
	check(t, first.Start())
	check(t, second.Start())
	_, _ = first.Wait(), second.Wait()
	require.ElementsMatch(t, []int{0, 2}, []int{first.ProcessState.ExitCode(), second.ProcessState.ExitCode()})
	w.sync(t)
	w.wantBalance(t, 20, riches+100)
}

package validator_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// reboot stops a node, and empties its machine's memory.
func (w *world) reboot(i int) {
	w.Stop(i)
	name := signed.ValidatorsOf(w.Genesis, era.First(w.Genesis)).ChainName
	check(os.RemoveAll(comet.MarkPath(validatortest.Keys(len(w.Nodes))[i], name)))
}

// sevenLessTwo returns a ledger that goes on with nodes 0 to 4, none of which is in doubt.
func sevenLessTwo(t *testing.T) *world {
	w := newWorld(t, 7)
	w.StartAll()
	w.Stop(5)
	w.Stop(6)
	w.goesOn()
	return w
}

func (w *world) goesOn() {
	before := w.status(2).GetHeight()
	w.eventually("five make blocks", func() bool { return w.status(2).GetHeight() > before+4 })
}

func TestARestartWhileTwoOfSevenAreDownHaltsNothing(t *testing.T) { // LE260
	t.Parallel()
	w := sevenLessTwo(t)
	for _, i := range []int{0, 1, 0} {
		w.Restart(i)
		w.goesOn()
	}
}

func TestARebootWhileTwoOfSevenAreDownHaltsNothing(t *testing.T) {
	t.Parallel()
	const symptom = "it waits for the two that are down"
	knownbug.Expect(t, knownbug.Bug{ID: "LE260", Symptom: symptom}, func(t *testing.T) {
		w := sevenLessTwo(t)
		w.reboot(0)
		w.Restart(0)
		w.eventually("the node votes or waits", func() bool {
			s := w.status(0)
			return s.GetVoting() || s.GetValidatorsHeard() == 5 && strings.Contains(s.GetProblem(), "start all 7")
		})
		require.True(t, w.status(0).GetVoting(), symptom)
	})
}

func TestAVerifierThatNamesFalseHeightsDoesNotHaltARestartedLedgerForGood(t *testing.T) { // LE262
	t.Parallel()
	c, verifier := guardedLedger(t)
	up := c.Client(0)
	must(up.Block(t.Context(), 4))
	c.StopAll()
	later := stopClocks(c)
	verifier.status.Store(&api.GetVerifierStatusResponse{ChainId: c.Genesis.ID().String(), Position: &api.Position{Height: 1 << 20}})
	verifier.climbs.Store(true)
	require.True(t, holdsAtStart(t, c))
	require.Eventually(t, func() bool {
		later(time.Minute)
		return up.Statuses(t.Context())[0].Status.GetVoting()
	}, validatortest.Patience, 250*time.Millisecond)
}

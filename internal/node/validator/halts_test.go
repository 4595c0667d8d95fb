package validator_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestARestartWhileTwoOfSevenAreDownHaltsNothing(t *testing.T) {
	t.Parallel()
	const symptom = "it waits for the two that are down"
	knownbug.Expect(t, knownbug.Bug{ID: "LE260", Symptom: symptom}, func(t *testing.T) {
		w := newWorld(t, 7)
		w.StartAll()
		for _, i := range []int{6, 5, 0} {
			w.Stop(i)
		}
		w.Restart(0)
		w.eventually("the node votes or waits", func() bool {
			s := w.status(0)
			return s.GetVoting() || s.GetValidatorsHeard() == 5 && strings.Contains(s.GetProblem(), "start all 7")
		})
		require.True(t, w.status(0).GetVoting(), symptom)
	})
}

func TestAVerifierThatNamesAFalseHeightDoesNotHaltARestartedLedgerForGood(t *testing.T) {
	t.Parallel()
	const symptom = "the ledger has stood for hours"
	knownbug.Expect(t, knownbug.Bug{ID: "LE262", Symptom: symptom, Race: true}, func(t *testing.T) { // a late answer passes for none
		c, verifier := guardedLedger(t)
		up := c.Client(0)
		must(up.Block(t.Context(), 4))
		c.StopAll()
		later := stopClocks(c)
		verifier.status.Store(&api.GetVerifierStatusResponse{ChainId: c.Genesis.ID().String(), Position: &api.Position{Height: 1 << 20}})
		require.True(t, holdsAtStart(t, c))
		votes, before := func() bool { return up.Statuses(t.Context())[0].Status.GetVoting() }, verifier.asked.Load()
		require.Eventually(t, func() bool {
			later(time.Hour)
			return votes() || verifier.asked.Load() > before+40
		}, validatortest.Patience, 100*time.Millisecond)
		require.True(t, votes(), symptom)
	})
}

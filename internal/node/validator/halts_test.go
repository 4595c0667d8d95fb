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

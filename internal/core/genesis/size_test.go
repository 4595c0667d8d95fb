package genesis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestALongWindowAllowsNoMoreStakesThanOneVerifierCanDuel(t *testing.T) {
	g, params := new(Genesis), Default().Terms().WithWindow(302_400, 7).Game
	var p problems
	g.checkWindow(&p, params)
	require.Empty(t, p)
	params.Tables.Stakes++
	g.checkWindow(&p, params)
	require.Len(t, p, 1)
}

func TestTheLeastMemoryHoldsTheWorstState(t *testing.T) {
	const symptom = "the worst state does not fit"
	knownbug.Expect(t, knownbug.Bug{ID: "PR6", Symptom: symptom}, func(t *testing.T) {
		g := Default()
		require.LessOrEqual(t, g.WorstMemoryGB(g.RoomUnder(g.Terms())), uint64(LeastMemoryGB), symptom)
	})
}

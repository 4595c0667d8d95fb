package reads

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/verifier/history"
)

func TestOnlyWhatTheLedgerCanMakeAgainIsGivenUp(t *testing.T) {
	const backlog = backlogBytes + 1
	for name, tc := range map[string]struct {
		use   diskUse
		floor int64
		yield bool
	}{
		"the ledger can make it again":  {diskUse{refillable: true, waiting: backlog}, 15, true},
		"no key, or no answer":          {diskUse{waiting: backlog}, 15, false},
		"pruned, and the archive works": {diskUse{pruned: true}, 15, false},
		"pruned, and the archive fails": {diskUse{pruned: true, waiting: backlog}, 115, false},
		"and most of that room is held": {diskUse{pruned: true, waiting: backlog, ballast: 70}, 45, false},
	} {
		tc.use.reserve, tc.use.dispute = 10, 100
		require.Equal(t, history.Room{Reserve: 10, Floor: tc.floor, Yield: tc.yield}, tc.use.room(), name)
	}
}

func TestBallastMatchesTheLastCopiesAndGivesWayToTheReserve(t *testing.T) {
	for name, tc := range map[string]struct {
		use  diskUse
		want int64
	}{
		"there is no last copy":       {diskUse{waiting: 50, free: 900, ballast: 50}, 0},
		"byte for byte":               {diskUse{pruned: true, waiting: 50, free: 900}, 50},
		"up to what a dispute needs":  {diskUse{pruned: true, waiting: 500, free: 900}, 110},
		"the archive has taken some":  {diskUse{pruned: true, waiting: 20, free: 900, ballast: 50}, 20},
		"it grows only to the floor":  {diskUse{pruned: true, waiting: 50, free: 20, ballast: 30}, 35},
		"it stays above the reserve":  {diskUse{pruned: true, waiting: 50, free: 10, ballast: 30}, 30},
		"others take the reserve":     {diskUse{pruned: true, waiting: 50, free: 2, ballast: 30}, 22},
		"and more than it could give": {diskUse{pruned: true, waiting: 50, free: 2, ballast: 3}, 0},
	} {
		tc.use.reserve, tc.use.dispute = 10, 100
		require.Equal(t, tc.want, tc.use.wantedBallast(), name)
	}
}

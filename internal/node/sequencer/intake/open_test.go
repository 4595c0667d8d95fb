package intake

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestAUserWithNoPassBehindAForgersProxyIsServedAsOthersAre(t *testing.T) {
	const symptom = "the user is kept with the forger"
	knownbug.Expect(t, knownbug.Bug{ID: "K11", Symptom: symptom}, func(t *testing.T) {
		g := start(t, &node{pressure: -1})
		forge(t, g, "proxy", suspectKeys+1)
		require.True(t, g.Admit("proxy", "", signed(1, 1)).lane != g.suspect, symptom)
	})
}

func TestReplaysFromItsOwnAddressLeaveRoomForANewUserWithNoPass(t *testing.T) {
	const symptom = "the user is refused"
	knownbug.Expect(t, knownbug.Bug{ID: "SQ5", Symptom: symptom}, func(t *testing.T) {
		g := New(&node{pressure: -1, capacity: 1 << 20}, frame.ChainID{})
		flood(g, 1)
		require.NotEqual(t, job.Overloaded, g.Admit("[2001:db8::1]:2", "", signed(1, 1)).Answers[0].Verdict, symptom)
	})
}

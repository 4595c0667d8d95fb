package intake

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestAUserBehindAForgersProxyIsServedAsOthersAre(t *testing.T) {
	const symptom = "the user is kept with the forger"
	knownbug.Expect(t, knownbug.Bug{ID: "K11", Symptom: symptom}, func(t *testing.T) {
		g := start(t, &node{pressure: -1})
		require.Equal(t, 1, count(g.Admit("proxy", forged(2, 1)), job.BadSignature))
		require.True(t, g.Admit("proxy", signed(1, 1)).lane != g.suspect, symptom)
	})
}

// No signature is checked here, as if the replays came faster than that.
func TestReplaysOnNewConnectionsLeaveRoomForANewUser(t *testing.T) {
	const symptom = "the user is refused"
	knownbug.Expect(t, knownbug.Bug{ID: "SQ5", Symptom: symptom}, func(t *testing.T) {
		g := New(&node{pressure: -1, capacity: 1 << 20}, frame.ChainID{})
		replay := signed(2, 1)
		for i := range newBytes / requestWeight {
			g.Admit(fmt.Sprint("stranger:", i), replay)
		}
		require.NotEqual(t, job.Overloaded, g.Admit("user:1", signed(1, 1)).Answers[0].Verdict, symptom)
	})
}

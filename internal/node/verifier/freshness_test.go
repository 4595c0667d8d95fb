package verifier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestAnAnswerFromFifteenShortBlocksAgoIsStaleOnceTheyAreOld(t *testing.T) {
	t.Parallel()
	const symptom, behind = "an old answer is called fresh", 15
	knownbug.Expect(t, knownbug.Bug{ID: "READ-4", Symptom: symptom, Race: true}, func(t *testing.T) {
		w := newWorld(t, setup{})
		c := newContact(w.g, w.up)
		w.until("there are enough blocks", func() bool { return w.tip() > behind })
		w.ledger.StopAll()
		halted := time.Now()
		w.until("the blocks are old", func() bool { return time.Since(halted) > c.silence })
		c.assured.Store(new(time.Now())) // as after a roll call
		require.True(t, c.freshness(w.up.Tip().Height-behind).Stale, symptom)
	})
}

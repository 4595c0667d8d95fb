package comet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidatorsThatLostABlockAndTheirLogsLearnThatALaterRoundDecidedIt(t *testing.T) {
	w := newCluster(t, 1)
	for _, m := range w.honest {
		m.engine.signer.mu.Lock()
		m.engine.signer.observer = func(_ int64, round int32, step int) {
			if round > 0 && step == 2 && m.engine.signer.lock().Round == round {
				m.engine.signer.hold() // so that this precommit stays its last vote
			}
		}
		m.engine.signer.mu.Unlock()
	}
	w.liar.leave()
	w.liarAway.Store(true)
	require.Positive(t, w.decided(1).Commit.Round)

	for _, m := range w.honest {
		m.stop()
	}
	for _, m := range w.honest {
		require.NoError(t, os.Remove(filepath.Join(m.dir, walName)))
		m.records, m.applied = nil, Progress{}
		m.start(nil)
	}
	w.awaitEach(w.honest, "all links", func(m *member) bool { return m.engine.Standing(1).Heard == len(w.honest) })
	for _, m := range w.honest { // past the guard, which would wait for the liar
		require.NoError(t, m.engine.allow(1, noRound, 0))
	}
	w.awaitEach(w.honest, "word that the block was decided", func(m *member) bool { return m.engine.Tip() == 1 })
}

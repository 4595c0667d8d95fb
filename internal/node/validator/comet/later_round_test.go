package comet

import (
	"os"
	"path/filepath"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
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

// A vote is on record before it is in the consensus log. The key will not sign that step again, and the others need it.
func TestAVoteThatAStopKeptFromTheLogIsCastAfterTheRestart(t *testing.T) {
	for name, step := range map[string]cmtproto.SignedMsgType{"a prevote": cmtproto.PrevoteType, "a precommit": cmtproto.PrecommitType} {
		t.Run(name, func(t *testing.T) {
			w := newCluster(t, 1)
			m := w.honest[0]
			m.engine.signer.mu.Lock()
			m.engine.signer.observer = func(_ int64, _ int32, signed int) {
				if signed == int(step)-1 {
					m.engine.signer.hold()
				}
			}
			m.engine.signer.mu.Unlock()
			if step == cmtproto.PrevoteType {
				m.engine.signer.hold()
			}
			w.liarAway.Store(true)
			var asked cmtproto.Vote
			w.await("consensus to ask for the vote", func() bool {
				m.engine.signer.mu.Lock()
				defer m.engine.signer.mu.Unlock()
				for _, asked = range m.engine.signer.withheld {
					if asked.Type == step {
						return true
					}
				}
				return false
			})
			m.stop()
			stopped := must(openSigner(m.engine.signer.path, m.key, w.validators.ChainName))
			require.NoError(t, stopped.signVote(&asked))

			m.start(nil)
			w.decided(1)
		})
	}
}

package challenger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

func TestEachSlowLinkIsNamedAndCatchingUpIsNot(t *testing.T) {
	g := validatortest.Genesis(validatortest.Keys(4))
	state, err := ledger.New(g)
	require.NoError(t, err)
	s := NewScheduler(validatortest.Key("rich"), 0)
	// follow applies some blocks while the ledger is at tip.
	follow := func(blocks int, tip uint64) string {
		for range blocks {
			effects, err := state.Apply(nil)
			require.NoError(t, err)
			s.Observe(Block{State: state, Effects: effects, Tip: tip, Roots: func(uint64) (merkle.Hash, bool) { return merkle.Hash{}, false }})
		}
		return s.delay(state)
	}
	require.Empty(t, follow(30, 100))
	require.Empty(t, follow(1, 101))
	require.Contains(t, follow(1, 102), "sees its turns 70 blocks late")
	follow(70, 102)
	require.Empty(t, follow(1, 103))

	s.Sent(game.Reaction)
	require.Contains(t, s.delay(state), "took 3 blocks to reach a ledger node")
	s.Sent(0)
	s.due = []*move{{signed: []byte{1}, readyAt: 100}}
	require.Empty(t, s.delay(state))
	s.due[0].readyAt = 50
	require.Contains(t, s.delay(state), "on its way for 53 blocks")
}

func TestAnUpgradeThatWillStopTheNodeIsATroubleFromItsDecreeOn(t *testing.T) {
	keys := validatortest.Keys(1)
	g := validatortest.Genesis(keys)
	state, err := ledger.New(g)
	require.NoError(t, err)
	troubleAfter := func(image merkle.Hash) string {
		decree := &ledger.Decree{Serial: state.Decrees(), Action: ledger.ScheduleUpgrade, Upgrade: ledger.Upgrade{Image: image, Height: 5000}}
		decree.Votes = []ledger.Vote{decree.Vote(keys[0], g.ID())}
		_, err := state.Apply([][]byte{ledger.Sign(keys[0], g.ID(), decree)})
		require.NoError(t, err)
		return NewScheduler(validatortest.Key("rich"), 0).Status(state).Trouble
	}
	require.Contains(t, troubleAfter(merkle.Hash{9}), "defend nothing after block 5000")
	require.Empty(t, troubleAfter(g.Image))
}

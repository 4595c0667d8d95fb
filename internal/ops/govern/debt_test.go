package govern_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/ops/govern"
)

func TestALapsedForgivenessIsNotCalledInForce(t *testing.T) {
	t.Parallel()
	c := start(t, 1, func(g *genesis.Genesis) {
		state, err := ledger.New(g)
		require.NoError(t, err)
		terms, err := govern.OpenTerms(state, 0, func(g *genesis.Terms) error { g.Limits.UseSmallestCaps(); return nil })
		require.NoError(t, err)
		g.Limits, g.Game = terms.Limits, terms.Game
	})
	const stake = 1
	c.until(func(s *ledger.State) bool {
		if owing, _ := s.Game().Stake(stake); owing.Debt > 0 {
			return true
		}
		brake := &ledger.Play{Tx: &game.Brake{Through: s.Height() + 30}}
		_ = c.Client.Submit(c.ctx, ledger.Sign(validatortest.Key("rich"), c.Genesis.ID(), brake)) // only a block is an answer
		return false
	})
	forgive := govern.Order{Action: govern.Forgive, Stake: stake}
	lapsed := c.voted(forgive)
	c.enact(c.voted(operator("next")))
	c.refuses(lapsed, "stake 1 owes")

	sent, err := c.Enact(c.ctx, c.voted(forgive))
	require.NoError(t, err)
	require.True(t, sent)
}

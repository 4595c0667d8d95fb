package govern_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/ops/govern"
)

// Nobody backs the deposit's batch, so the hold never ends.
func TestDecreesThatAHoldDelaysAreStillCalledEnacted(t *testing.T) { // CM14
	t.Parallel()
	c := start(t, 1, func(g *genesis.Genesis) {
		g.UseWindow(game.LongestShortWindow+1, len(validators))
		g.Game.Window, g.Game.Long.Early, g.Game.Long.Allowance = 40, 20, 10
		g.TieBond()
	})
	deposit := ledger.Sign(validatortest.Key("rich"), c.Genesis.ID(), &ledger.Inbox{Deposits: []ledger.Deposit{{Amount: 1}}})
	c.until(func(s *ledger.State) bool {
		_ = c.Client.Submit(c.ctx, deposit) // it is refused once it has landed
		return s.InboxAdded() > 0
	})
	terms := c.Genesis.Terms()
	terms.Game.MinBond++
	amendment := c.voted(govern.Order{Action: govern.Amend, Terms: terms})
	c.enact(amendment)
	upgrade := c.voted(govern.Order{Action: govern.Upgrade, Image: machine.Editions()[2].Hash()})
	c.enact(upgrade)
	c.until(func(s *ledger.State) bool {
		_, held := s.Hold()
		return held && s.Height() > upgrade.Height
	})
	for _, m := range []*govern.Motion{amendment, upgrade} {
		sent, err := c.Enact(c.ctx, m)
		require.NoError(t, err)
		require.False(t, sent)
	}
}

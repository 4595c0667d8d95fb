package govern_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// startWithReserve returns a chain, and an order that returns its reserve and leaves the terms as they are.
func startWithReserve(t *testing.T) (chain, govern.Order) {
	o := govern.Order{Action: govern.Amend, Return: genesis.Reserve{Address: address("rich"), Amount: 1000}}
	c := start(t, 1, func(g *genesis.Genesis) {
		state, err := ledger.New(g)
		require.NoError(t, err)
		o.Terms, err = govern.OpenTerms(state, o.Return.Amount, func(*genesis.Terms) error { return nil })
		require.NoError(t, err)
		g.Limits, g.Game = o.Terms.Limits, o.Terms.Game
		g.Reserves = []genesis.Reserve{o.Return}
	})
	return c, o
}

func (c chain) until(done func(*ledger.State) bool) {
	for {
		state, err := c.State(c.ctx)
		require.NoError(c.t, err)
		if done(state) {
			return
		}
		require.True(c.t, clock.Sleep(c.ctx, c.Genesis.BlockTime()))
	}
}

func TestALapsedReturnOfAReserveIsNotCalledInForce(t *testing.T) {
	t.Parallel()
	c, order := startWithReserve(t)
	lapsed := c.voted(order)
	c.enact(c.voted(operator("next")))
	c.until(func(s *ledger.State) bool { return s.Height() > lapsed.Height })
	c.refuses(lapsed, "has 10.00 USD in reserve")
}

func TestAReturnThatIsCancelledInItsPauseIsCalledCancelled(t *testing.T) {
	t.Parallel()
	c, order := startWithReserve(t)
	data := frame.Header{Length: 100, Signatures: 1, Work: 1}.Append(nil)
	chunk := ledger.Sign(validatortest.Key("operator"), c.Genesis.ID(), &ledger.Chunk{Number: 1, Frames: [][]byte{append(data, make([]byte, 100)...)}})
	c.until(func(s *ledger.State) bool { // nobody backs its batch, so the pause does not end
		_ = c.Client.Submit(c.ctx, chunk) // only a block is an answer
		return s.Sealed() > 0
	})
	m := c.voted(order)
	c.enact(m)
	c.until(func(s *ledger.State) bool { return s.Height() > m.Height })

	cancel := c.voted(govern.Order{Action: govern.CancelAmendment})
	sent, err := c.Enact(c.ctx, cancel)
	require.NoError(t, err)
	require.True(t, sent)
	c.refuses(cancel, "has 10.00 USD in reserve")
	c.refuses(m, "has 10.00 USD in reserve")
}

func TestALapsedCancelIsNotCalledInForceOnceTheGameHasChangedAgain(t *testing.T) {
	t.Parallel()
	c, order := startWithReserve(t)
	order.Return = genesis.Reserve{}
	raiseBond := func() *govern.Motion {
		order.Terms.Game.MinBond++
		m := c.voted(order)
		c.enact(m)
		return m
	}
	awaitSwitch := func() { c.until(func(s *ledger.State) bool { return s.Terms() == order.Terms }) }
	raiseBond()
	lapsed := c.voted(govern.Order{Action: govern.CancelAmendment})
	awaitSwitch()
	raiseBond()
	awaitSwitch()
	c.refuses(lapsed, "does not record")
}

func TestACancelThatIsSentAgainDoesNotAdviseCancellingAnotherChange(t *testing.T) {
	t.Parallel()
	c, order := startWithReserve(t)
	order.Height = 1 << 30
	c.enact(c.voted(order))
	cancel := c.voted(govern.Order{Action: govern.CancelAmendment})
	c.enact(cancel)
	order.Terms.Game.MinBond++
	c.enact(c.voted(order))
	c.refuses(cancel, "does not record")
}

func TestADecreeThatIsSentAgainAfterItsSwitchDoesNotAdviseUndoingAnotherChange(t *testing.T) {
	t.Parallel()
	c, order := startWithReserve(t)
	returned := c.voted(order)
	c.enact(returned)
	c.until(func(s *ledger.State) bool { return s.ReserveOf(order.Return.Address) == 0 })

	order.Return = genesis.Reserve{}
	order.Terms.Game.MinBond++
	other := order
	other.Height = 1 << 30
	c.enact(c.voted(other))
	c.refuses(returned, "has 0.00 USD in reserve")

	raised := c.voted(order)
	c.enact(raised)
	late := c.voted(govern.Order{Action: govern.CancelAmendment})
	c.until(func(s *ledger.State) bool { return s.Terms() == order.Terms })
	other.Terms.Game.MinBond++
	c.enact(c.voted(other))
	c.refuses(late, "another change of the game is pending")
	sent, err := c.Enact(c.ctx, raised)
	require.NoError(t, err)
	require.False(t, sent)
}

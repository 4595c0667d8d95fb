package exchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

func replacing(order frame.Op) frame.Op {
	order.Kind = frame.Replace
	return order
}

func (x *venue) openLots(account uint64, id uint32) uint64 {
	order, _ := x.Order(account, 0, id)
	return order.Lots
}

func TestAReplacementOfAFilledOrderPlacesNothing(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, sell(1, 100, 10))
	x.expect(exchange.NoSuchOrder, 1, replacing(buy(1, 90, 10)), replacing(sell(2, 101, 10)))
	x.expect(exchange.OK, 2, buy(1, 100, 10))
	x.expect(exchange.NoSuchOrder, 1, replacing(sell(1, 101, 10)))
	require.Empty(t, x.Orders(1, frame.AllMarkets))
	x.audit()
}

func TestAReplacementNeverTradesMoreThanItsSizeInAll(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, sell(1, 100, 10))
	x.expect(exchange.OK, 2, buy(1, 100, 7))
	x.expect(exchange.OK, 1, replacing(sell(1, 101, 10)))
	require.EqualValues(t, 3, x.openLots(1, 1))
	x.expect(exchange.OK, 2, buy(1, 101, 1))
	x.expect(exchange.OK, 1, replacing(sell(1, 102, 12)))
	require.EqualValues(t, 4, x.openLots(1, 1))
	x.expect(exchange.OK, 1, replacing(sell(1, 102, 8)))
	require.Equal(t, exchange.ByReplacement, x.events(exchange.Cancelled)[0].Reason)
	require.Empty(t, x.Orders(1, frame.AllMarkets))
	x.audit()
}

func TestAReplacementKeepsItsPlaceOnlyIfItJustShrinks(t *testing.T) {
	for _, c := range []struct {
		steps []frame.Op
		first uint64
	}{
		{[]frame.Op{sell(1, 100, 4)}, 1},
		{[]frame.Op{sell(1, 100, 10)}, 1},
		{[]frame.Op{sell(1, 100, 11)}, 2},
		{[]frame.Op{sell(1, 100, 4), sell(1, 100, 5)}, 2},
		{[]frame.Op{sell(1, 101, 4), sell(1, 100, 4)}, 2},
	} {
		x := open(t)
		x.expect(exchange.OK, 1, sell(1, 100, 10))
		x.expect(exchange.OK, 2, sell(1, 100, 10))
		for _, step := range c.steps {
			x.expect(exchange.OK, 1, replacing(step))
			require.Equal(t, step.Lots, x.openLots(1, 1))
		}
		x.expect(exchange.OK, 3, buy(1, 100, 1))
		require.Equal(t, c.first, x.events(exchange.Filled)[0].Account, "%+v", c.steps)
		x.audit()
	}
}

func TestARefusedReplacementLeavesTheOrderAsItWas(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 2, sell(1, 200, 1))
	x.expect(exchange.OK, 1, buy(1, 100, funds/100))
	before := x.Orders(1, 0)
	x.expect(exchange.InsufficientFunds, 1, replacing(buy(1, 101, funds/100)))
	x.expect(exchange.WouldCross, 1, replacing(with(frame.PostOnly, buy(1, 200, 1))))
	x.expect(exchange.ZeroAmount, 1, replacing(buy(1, 100, 0)))
	x.expect(exchange.BadPrice, 1, replacing(buy(1, 0, 1)))
	x.apply(upgradeTo(exchange.Edition, 1, frame.Changes{}))
	x.expect(exchange.Reopening, 1, replacing(buy(1, 200, 1)))
	require.Equal(t, before, x.Orders(1, 0))

	x.height = 1
	x.expect(exchange.OK, 1, replacing(buy(1, 200, funds/200))) // all its money is held, and is used again
	require.EqualValues(t, funds/200-1, x.openLots(1, 1))
	x.audit()
}

func TestAReplacementNeedsNoRoomAndNoSpareWork(t *testing.T) {
	setup, rich := testSetup, []exchange.Holding{{Asset: usd, Amount: funds}}
	setup.Room = exchange.Room{NewKeys: 1, Orders: 4, CrowdFee: 5, Outbox: 1}
	x := openWith(t, setup, rich)
	x.expect(exchange.OK, 0, buy(1, 10, 1), buy(2, 10, 1))
	x.expect(exchange.StateFull, 0, buy(3, 10, 1))
	require.Equal(t, []exchange.Outcome{exchange.OK}, x.apply(sequenced(exchange.ReplaceWork, x.next(0, replacing(buy(1, 5000, 2))))))
	require.Empty(t, x.events(exchange.Debited))
	x.audit()
}

func TestOlderRulesCannotReadTheNewOperations(t *testing.T) {
	x := openOld(t)
	for range 2 {
		for _, op := range []frame.Op{replacing(buy(1, 1, 1)), grant(4, 1, 1, 1), sweep(1), addUnlimitedKey()} {
			x.apply(sequenced(100, x.next(1, op)))
			require.Equal(t, exchange.Malformed, x.log.Frames[0].Verdict)
		}
		x.upgrade(0)
	}
}

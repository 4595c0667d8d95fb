package exchange_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

func TestTheUpgradeEndsTheOrdersOfAKeyThatWasRevokedBeforeIt(t *testing.T) { // RU83
	for _, c := range []struct {
		name          string
		before, after int // keys added, besides the one that places the order
		revoked, ends bool
	}{
		{name: "revoked", revoked: true, ends: true},
		{name: "behind many old keys", before: 20, revoked: true, ends: true},
		{name: "behind many new keys", after: 20, revoked: true, ends: true},
		{name: "none of eight is revoked", before: 6, after: 20},
	} {
		t.Run(c.name, func(t *testing.T) {
			x := openOld(t)
			x.upgrade(0)
			x.expect(exchange.OK, 1, slices.Repeat([]frame.Op{addKey(true)}, 1+c.before)...)
			x.expect(exchange.OK, bot, buy(1, 500, 1))
			if c.revoked {
				x.expect(exchange.OK, 1, revoke(bot))
			}
			x.apply(upgradeTo(2, 0, frame.Changes{}))
			require.EqualValues(t, 2, x.Edition())
			x.expect(exchange.OK, 1, slices.Repeat([]frame.Op{addKey(true)}, c.after)...)
			x.expect(exchange.OK, 1, buy(2, 400, 1))
			require.Equal(t, c.ends, len(x.ended().Of(1)) == 1)

			before := x.Balance(1, usd).Total()
			x.expect(exchange.OK, thief, sell(1, 500, 1))
			require.Equal(t, c.ends, before == x.Balance(1, usd).Total())
			require.Equal(t, c.ends, len(x.events(exchange.Cancelled)) == 1)
			x.expect(exchange.OK, thief, with(frame.ImmediateOrCancel, sell(2, 400, 1)))
			x.audit()
		})
	}
}

func TestAKeyThatWasRevokedUnusedEndsNoOrdersAtTheUpgradeOrLater(t *testing.T) {
	x := openOld(t)
	x.upgrade(0)
	x.expect(exchange.OK, 1, addKey(true), buy(1, 500, 1))
	x.expect(exchange.OK, 1, revoke(bot))
	x.apply(upgradeTo(2, 0, frame.Changes{}))
	x.expect(exchange.KeyRevoked, bot, cancel(1))
	require.Empty(t, x.ended().Of(1))
	x.expect(exchange.OK, thief, with(frame.ImmediateOrCancel, sell(1, 500, 1)))
	x.audit()
}

// withEndedBids returns an exchange where that many bids at 500 have ended and are not swept, above a live one at 100.
func withEndedBids(t *testing.T, ended int) *venue {
	x := open(t)
	x.expect(exchange.OK, 3, buy(1, 100, 1))
	x.expect(exchange.OK, 1, addUnlimitedKey())
	x.expect(exchange.OK, bot, many(ended, func(i uint32) frame.Op { return buy(i, 500, 1) })...)
	require.Equal(t, []exchange.Outcome{exchange.More}, x.apply(sequenced(exchange.BaseWork, x.next(1, revoke(bot)))))
	return x
}

func TestEndedOrdersAreNotListed(t *testing.T) { // RU85
	x := withEndedBids(t, 3)
	require.Empty(t, x.ended().LiveOrders(x.View, 1, 0, 10))
	require.Equal(t, []exchange.Level{{Price: 100, Lots: 1, Orders: 1}}, x.ended().LiveDepth(x.View, 0, frame.Buy, 1))

	x.expect(exchange.OK, 1, buy(9, 500, 7))
	require.EqualValues(t, 9, x.ended().LiveOrders(x.View, 1, 0, 1)[0].ID)
	require.Equal(t, []exchange.Level{{Price: 500, Lots: 7, Orders: 1}}, x.ended().LiveDepth(x.View, 0, frame.Buy, 1))
}

// sequencer.TestATakerGetsPastAnyWallOfEndedOrders shows that a sequencer sweeps unasked.
func TestATakerGetsPastEndedOrders(t *testing.T) { // RU85
	x := withEndedBids(t, 512)
	require.Equal(t, 512, x.sweep())
	require.Equal(t, []exchange.Outcome{exchange.OK}, x.do(2, sell(1, 100, 1)))
	require.Empty(t, x.Orders(3, 0), "the live bid is filled")
	x.audit()
}

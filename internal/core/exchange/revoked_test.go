package exchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestTheUpgradeEndsTheOrdersOfAKeyThatWasRevokedBeforeIt(t *testing.T) {
	const symptom = "the revoked key's order traded"
	knownbug.Expect(t, knownbug.Bug{ID: "RU83", Symptom: symptom}, func(t *testing.T) {
		x := openOld(t)
		x.upgrade(0)
		x.expect(exchange.OK, 1, addKey(true))
		x.expect(exchange.OK, bot, buy(1, 500, 1))
		x.expect(exchange.OK, 1, revoke(bot))
		x.apply(upgradeTo(2, 0, frame.Changes{}))
		require.EqualValues(t, 2, x.Edition())

		before := x.Balance(1, usd).Total()
		x.expect(exchange.OK, thief, sell(1, 500, 1))
		require.Equal(t, before, x.Balance(1, usd).Total(), symptom)
	})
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

func TestEndedOrdersAreNotListed(t *testing.T) {
	const symptom = "ended orders are listed"
	knownbug.Expect(t, knownbug.Bug{ID: "RU85", Symptom: symptom}, func(t *testing.T) {
		x := withEndedBids(t, 3)
		require.Empty(t, x.Orders(1, 0), symptom)
		require.Len(t, x.Depth(0, frame.Buy, 10), 1, symptom)
	})
}

func TestATakerGetsPastEndedOrders(t *testing.T) {
	const symptom = "ended orders stopped the taker"
	knownbug.Expect(t, knownbug.Bug{ID: "RU85", Symptom: symptom}, func(t *testing.T) {
		x := withEndedBids(t, 512)
		outcomes := x.do(2, sell(1, 100, 1))
		require.NotContains(t, outcomes, exchange.CutShort, symptom)
		require.Empty(t, x.Orders(3, 0), "the live bid is filled")
	})
}

package exchange_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

const tidewell = 0

// setFees sets market 0's rates.
func (x *venue) setFees(maker, taker uint16) {
	require.Equal(x.t, exchange.OK, x.list(frame.ListingItem{Action: frame.SetFees, MakerFee: maker, TakerFee: taker}))
}

func TestEachSidePaysItsRateRoundedUp(t *testing.T) {
	x := open(t)
	x.setFees(200, 500)
	x.expect(exchange.OK, 1, buy(1, 2600, 11))
	require.EqualValues(t, 11*2601, x.Balance(1, usd).Held)

	x.expect(exchange.OK, 2, sell(1, 2500, 10))
	require.Equal(t, exchange.Balance{Available: funds - 26_000 - 6 - 2601, Held: 2601}, x.Balance(1, usd))
	require.EqualValues(t, funds+26_000-13, x.Balance(2, usd).Available)
	x.audit()

	x.expect(exchange.OK, 3, frame.Op{Kind: frame.CollectFees}, frame.Op{Kind: frame.CollectFees})
	require.EqualValues(t, funds+19, x.Balance(tidewell, usd).Available)
	x.audit()
}

func TestARestingOrderKeepsTheRateThatItWasPlacedAt(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, buy(1, 10_000, 3))
	x.setFees(frame.MaxFeeRate, 0)
	x.expect(exchange.OK, 1, replacing(buy(1, 10_000, 2)), buy(2, 10_000, 2))
	x.setFees(0, 0)
	x.expect(exchange.OK, 2, sell(1, 10_000, 3))
	require.EqualValues(t, 100, x.MarketFees(0).Gathered)
	x.expect(exchange.OK, 1, cancel(2))
	require.Equal(t, exchange.Balance{Available: funds - 30_100}, x.Balance(1, usd))
}

func TestABuyerNeedsItsFeeAndASellerDoesNot(t *testing.T) {
	x := openWith(t, testSetup, nil, []exchange.Holding{{Asset: usd, Amount: 1009}}, []exchange.Holding{{Asset: credit, Amount: 1}})
	x.setFees(1000, frame.MaxFeeRate)
	x.expect(exchange.Overflow, 1, buy(1, 1, math.MaxUint64/2+1))
	x.expect(exchange.InsufficientFunds, 1, buy(1, 1000, 1), ioc(buy(1, 1000, 1)))
	x.expect(exchange.OK, 1, with(frame.PostOnly, buy(1, 1000, 1)))
	x.expect(exchange.OK, 2, sell(1, 1000, 1))
	require.EqualValues(t, 990, x.Balance(2, usd).Available)
	x.audit()
}

func TestAStolenKeyCannotBurnItsAccountInFees(t *testing.T) {
	const price, budget = 1000, 95
	x := open(t)
	x.setFees(0, frame.MaxFeeRate)
	x.expect(exchange.OK, 1, addKey(true))
	x.expect(exchange.OK, 1, grant(bot, price, 5, budget))
	for n := range uint32(20) {
		theirs, ours := buy(n, price, 1), ioc(sell(n, price, 1))
		theirs.Side, ours.Side = frame.Side(n%2), frame.Side(1-n%2)
		x.expect(exchange.OK, thief, theirs)
		x.do(bot, ours)
	}
	require.Equal(t, []exchange.Outcome{exchange.OverBudget}, x.log.Outcomes)
	require.EqualValues(t, 90, x.MarketFees(0).Gathered)
}

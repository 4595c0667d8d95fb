package exchange_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// In these tests account 1 adds keys 4 and 5, and account 2 is the thief's.
const bot, otherBot, thief = 4, 5, 2

func addUnlimitedKey() frame.Op {
	op := addKey(true)
	op.NoLimit = true
	return op
}

func grant(key, price, lots, loss uint64) frame.Op {
	return frame.Op{Kind: frame.Grant, Key: key, Price: price, Lots: lots, Amount: loss}
}

func sweep(key uint64) frame.Op { return frame.Op{Kind: frame.Sweep, Key: key} }

func ioc(op frame.Op) frame.Op { return with(frame.ImmediateOrCancel, op) }

// worth values an account at a price of market 0.
func (x *venue) worth(account, price uint64) uint64 {
	return x.Balance(account, usd).Total() + price*x.Balance(account, credit).Total()
}

func TestANewTradingKeyPlacesNoOrderWithoutAGrant(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, addKey(true), buy(1, 10, 5), buy(2, 10, 5))
	x.expect(exchange.NoGrant, bot, buy(3, 10, 1), replacing(buy(1, 11, 5)))
	x.expect(exchange.OK, bot, replacing(buy(1, 10, 4)), cancel(2))
	x.expect(exchange.NotAllowed, bot, grant(bot, 10, 1, 1))
	x.expect(exchange.NoSuchKey, thief, grant(bot, 10, 1, 1), sweep(bot))
	x.expect(exchange.NoSuchKey, 1, grant(1, 10, 1, 1), grant(otherBot, 10, 1, 1))
	x.expect(exchange.BadPrice, 1, grant(bot, 0, 1, 1), grant(bot, exchange.MaxPrice+1, 1, 1))
	x.expect(exchange.Overflow, 1, grant(bot, 1, 1<<63, 1), in(1, grant(bot, 1, 1<<60, 1)))
	x.expect(exchange.NoSuchMarket, 1, in(2, grant(bot, 1, 1, 1)), in(frame.AllMarkets, grant(bot, 1, 1, 1)))
	x.expect(exchange.OK, 1, grant(bot, 10, 1, 0))
	x.expect(exchange.OK, bot, buy(3, 10, 1))
	x.expect(exchange.NoGrant, bot, in(1, buy(3, 10, 1)))
	x.audit()
}

// Single lots within 1% of the price get past any band.
func TestAStolenKeyLosesNoMoreThanItsGrant(t *testing.T) { // M17
	const price, budget = 1000, 500
	x := open(t)
	x.expect(exchange.OK, 1, addKey(true))
	x.expect(exchange.OK, 1, grant(bot, price, 100, budget))
	before := x.worth(1, price)
	for range 200 {
		x.do(bot, buy(1, price+10, 1))
		x.do(thief, ioc(sell(1, 1, 1)), buy(1, price-10, 1))
		x.do(bot, ioc(sell(2, price-10, 1)))
		x.do(thief, cancelAll(0))
	}
	require.EqualValues(t, budget, before-x.worth(1, price))
	x.expect(exchange.OverBudget, bot, buy(1, price+1, 1))
	x.expect(exchange.OK, bot, buy(1, price, 1))
	x.expect(exchange.OverBudget, bot, replacing(buy(1, price+1, 1)))
	x.audit()
}

func TestAtAnyPriceAKeyLosesNoMoreThanItsGrantAndItsPositionAllow(t *testing.T) { // M17
	const price, lots, budget = 100, 40, 300
	var most int64
	for seed := range uint64(20) {
		x, random := open(t), rand.New(rand.NewPCG(seed, 0))
		x.expect(exchange.OK, 1, addKey(true))
		x.expect(exchange.OK, 1, grant(bot, price, lots, budget))
		cash := int64(x.Balance(1, usd).Total()) // after the key's fee
		for range 1000 {
			op := with(frame.TimeInForce(random.IntN(3)), buy(random.Uint32N(6), price-15+random.Uint64N(31), 1+random.Uint64N(20)))
			op.Side = frame.Side(random.IntN(2))
			ops := []frame.Op{op, op, replacing(with(frame.GoodTillCancelled, op)), cancel(op.OrderID)}
			x.do([]uint64{bot, thief}[random.IntN(2)], ops[random.IntN(len(ops))])
			for _, fair := range []int64{0, price - 1, price, price + 1, 3 * price} {
				lost := cash + funds*fair - int64(x.worth(1, uint64(fair)))
				require.LessOrEqual(t, lost, budget+max(fair-price, price-fair)*lots, "seed %d, at %d", seed, fair)
			}
			most = max(most, cash+funds*price-int64(x.worth(1, price)))
		}
		x.audit()
	}
	require.Greater(t, most, int64(budget*9/10), "no run came near the limit")
}

// Each key trades only at its own grant's price, so no grant sees a loss.
func TestGrantsAtTwoPricesCannotBePumped(t *testing.T) {
	const lots = 10
	x := open(t)
	x.expect(exchange.OK, 1, addKey(true), addKey(true))
	x.expect(exchange.OK, 1, grant(bot, 105, lots, 0), grant(otherBot, 100, lots, 0))
	before := x.worth(1, 100)
	for range 100 {
		x.do(bot, buy(1, 105, 1))
		x.do(thief, ioc(sell(1, 105, 1)))
		x.do(otherBot, sell(1, 100, 1))
		x.do(thief, ioc(buy(1, 100, 1)))
	}
	require.EqualValues(t, 5*lots, before-x.worth(1, 100))
	x.expect(exchange.OverPosition, bot, buy(1, 1, 1))
}

func TestAGrantGetsBackWhatDidNotTradeAndWhatWasWon(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, addKey(true))
	x.expect(exchange.OK, 1, grant(bot, 100, 20, 30))
	left := func(lost, reserved, mayBuy, maySell uint64) {
		t.Helper()
		require.Equal(t, []exchange.Grant{{Price: 100, MaxLoss: 30, Lost: lost, Reserved: reserved, MayBuy: mayBuy, MaySell: maySell}}, x.Grants(bot))
	}
	x.expect(exchange.OK, bot, buy(1, 103, 10))
	x.expect(exchange.OverBudget, bot, buy(2, 101, 1))
	x.expect(exchange.OK, bot, replacing(buy(1, 102, 15)), replacing(buy(1, 103, 10)))
	left(0, 30, 10, 20)
	x.expect(exchange.OK, 2, sell(1, 103, 4))
	x.expect(exchange.OK, 1, cancel(1))
	left(12, 0, 16, 24)
	x.expect(exchange.OK, 2, buy(1, 101, 4))
	x.expect(exchange.OK, bot, sell(1, 99, 4))
	left(8, 0, 20, 20)
	x.expect(exchange.OK, bot, sell(1, 200, 1))
	x.expect(exchange.OK, 2, buy(1, 200, 1))
	left(0, 0, 21, 19)
	x.expect(exchange.OverBudget, bot, buy(1, 131, 1))
}

func TestCrowdFeesCountAgainstAGrant(t *testing.T) {
	setup, rich := testSetup, []exchange.Holding{{Asset: usd, Amount: funds}, {Asset: credit, Amount: funds}}
	setup.Markets = []exchange.Market{testSetup.Markets[0], {Base: 2, Quote: credit, Lot: 1, Tick: 1}}
	setup.Room = exchange.Room{NewKeys: 1, Orders: 8, CrowdFee: 5, Outbox: 1}
	x := openWith(t, setup, rich, rich, rich, rich)
	x.expect(exchange.OK, 1, addKey(true))
	feesApart := in(1, grant(bot, 10, 10, 1000))
	feesApart.MaxFee = 12
	for market, limit := range []frame.Op{grant(bot, 10, 10, 12), feesApart} {
		x.expect(exchange.OK, 1, limit)
		x.expect(exchange.OK, thief, in(limit.Market, buy(1, 1, 1)), in(limit.Market, buy(2, 1, 1)))
		before := x.Balance(1, usd).Total()
		for range 50 {
			x.do(bot, in(limit.Market, buy(1, 10, 1)), cancelAll(limit.Market))
		}
		require.EqualValues(t, 10, before-x.Balance(1, usd).Total(), "market %d", market)
		x.expect(exchange.OverBudget, bot, in(limit.Market, buy(1, 10, 1)))
	}
	x.audit()
}

func TestANewGrantEndsTheKeysOrdersInItsMarket(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, addKey(true), buy(1, 90, 1))
	x.expect(exchange.OK, 1, grant(bot, 100, 10, 400), in(1, grant(bot, 100, 10, 0)))
	x.expect(exchange.OK, bot, buy(2, 500, 1), in(1, buy(2, 100, 1)))
	x.expect(exchange.OK, 1, grant(bot, 100, 10, 5))
	require.Equal(t, []exchange.Event{
		{Kind: exchange.Cancelled, Reason: exchange.ByNewGrant, Account: 1, OrderID: 2, Price: 500, Amount: 1},
	}, x.log.Events)
	require.Len(t, x.Orders(1, frame.AllMarkets), 2)
	x.audit()
}

func TestARevokedKeysOrdersNeverTrade(t *testing.T) {
	const resting = 2000
	for name, work := range map[string]uint32{"with work to spare": frame.TxWork, "with none": exchange.BaseWork} {
		t.Run(name, func(t *testing.T) {
			x := open(t)
			x.expect(exchange.OK, 1, addKey(true))
			x.expect(exchange.OK, 1, grant(bot, 500, resting, 0), buy(math.MaxUint32, 100, 1), in(1, buy(0, 100, 1)))
			x.expect(exchange.OK, bot, many(resting, func(i uint32) frame.Op { return buy(i*i, 500, 1) })...)
			require.Equal(t, []exchange.Outcome{exchange.More}, x.apply(sequenced(work, x.next(1, revoke(bot)))))
			x.expect(exchange.NoSuchOrder, 1, replacing(buy(1999*1999, 500, 1)))

			before := x.Balance(1, usd).Total()
			x.expect(exchange.CutShort, thief, sell(1, 500, 1))
			require.Equal(t, exchange.ByRevocation, x.events(exchange.Cancelled)[0].Reason)
			require.Equal(t, before, x.Balance(1, usd).Total())

			sweeps := 1
			for ; x.do(1, sweep(bot))[0] == exchange.More; sweeps++ {
				require.Less(t, sweeps, 3)
			}
			require.Len(t, x.Orders(1, frame.AllMarkets), 2, "the owner's own orders stay")
			x.audit()
			x.expect(exchange.OK, 1, cancelAll(frame.AllMarkets))
			_, live := x.BookCells()
			require.Zero(t, live, "the grant is freed")
		})
	}
}

func TestASweepGetsPastOtherKeysOrders(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, addUnlimitedKey())
	x.expect(exchange.OK, 1, many(1200, func(i uint32) frame.Op { return buy(i, 5, 1) })...)
	x.expect(exchange.OK, bot, buy(5000, 500, 1))
	x.expect(exchange.More, 1, revoke(bot))
	x.expect(exchange.More, 1, sweep(bot))
	x.expect(exchange.OK, 1, sweep(bot))
	require.Len(t, x.Orders(1, 0), 1200)
}

func TestKeysAndOrdersFromBeforeTheUpgrade(t *testing.T) {
	for name, end := range map[string]frame.Op{"revoked": revoke(bot), "limited": in(1, grant(bot, 1, 1, 1))} {
		t.Run(name, func(t *testing.T) {
			x := openOld(t)
			x.upgrade(0)
			x.expect(exchange.OK, 1, addKey(true))
			x.expect(exchange.OK, bot, buy(1, 500, 1))
			x.apply(upgradeTo(2, 0, frame.Changes{}))
			x.expect(exchange.OK, bot, buy(2, 500, 1)) // it has no limit, as before
			x.expect(exchange.OK, 1, addKey(true), buy(3, 5, 1))
			x.expect(exchange.OK, 1, revoke(otherBot))
			require.Len(t, x.Orders(1, 0), 3, "a new key cannot have placed an old order")
			x.expect(exchange.OK, 1, end)
			require.Equal(t, []exchange.Order{{Account: 1, ID: 3, Price: 5, Lots: 1, PlacedLots: 1}}, x.Orders(1, 0))
			require.NotEqual(t, exchange.OK, x.do(bot, buy(2, 500, 1))[0])
		})
	}
}

func TestUnderEdition1ARevokedKeysOrdersEnd(t *testing.T) {
	const symptom = "the revoked key's order rests"
	knownbug.Expect(t, knownbug.Bug{ID: "MK60", Symptom: symptom}, func(t *testing.T) {
		x := openOld(t)
		x.upgrade(0)
		x.expect(exchange.OK, 1, addKey(true))
		x.expect(exchange.OK, bot, buy(1, 500, 1))
		x.expect(exchange.OK, 1, revoke(bot))
		require.Empty(t, x.Orders(1, 0), symptom)
	})
}

func TestADatedNumberIsGoodOnceAndNeverEarly(t *testing.T) {
	x := open(t)
	x.height = 10
	var got []exchange.Status
	for _, number := range []uint64{frame.Dated, frame.Dated + 11, math.MaxUint64, frame.Dated + 8, frame.Dated + 8, frame.Dated + 7, frame.Dated + 10, 0} {
		x.apply(frame.Placed{Kind: frame.Forced, Bytes: unsigned(1, number, cancelAll(0))})
		got = append(got, x.log.Txs[0].Status)
	}
	used, gap, ran := exchange.SequenceUsed, exchange.SequenceGap, exchange.Executed
	require.Equal(t, []exchange.Status{used, gap, gap, ran, used, used, ran, ran}, got)
	require.Empty(t, x.apply(sequenced(100, unsigned(2, frame.Dated+10, cancelAll(0)))), "only a forced transaction can be dated")
}

package rules_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/rules"
)

func TestBestPriceThenOldestTradesAtTheRestingPrice(t *testing.T) {
	x := open(t)
	x.expect(rules.OK, 1, in(1, sell(10, 101, 5)), in(1, sell(11, 100, 2)))
	x.expect(rules.OK, 2, in(1, sell(20, 100, 3)), in(1, sell(21, 103, 1)))
	x.expect(rules.OK, 3, in(1, buy(30, 102, 12)))

	fill := func(maker uint64, id uint32, price, lots, left uint64) rules.Event {
		return rules.Event{
			Kind: rules.Filled, Market: 1, Side: frame.Sell, Account: maker, OrderID: id,
			Other: 3, OtherOrderID: 30, Price: price, Amount: lots, After: left,
		}
	}
	require.Equal(t, []rules.Event{fill(1, 11, 100, 2, 3), fill(2, 20, 100, 3, 0), fill(1, 10, 101, 5, 0)}, x.events(rules.Filled))
	require.Equal(t, rules.Balance{Asset: usd, Available: funds - 10_050 - 2040, Held: 2040}, x.Balance(3, usd))
	require.Equal(t, rules.Balance{Asset: 2, Available: funds + 10_000}, x.Balance(3, 2))
	require.Equal(t, []rules.Order{{Account: 3, Market: 1, ID: 30, Price: 102, Lots: 2, PlacedLots: 12}}, x.Orders(3, 1))
	require.Equal(t, []rules.Level{{Price: 103, Lots: 1, Orders: 1}}, x.Depth(1, frame.Sell, 10))
	require.EqualValues(t, rules.OrderWork+3*rules.FillWork, x.log.Txs[0].Work)
	x.audit()
}

func TestOrdersThatAreTurnedDownChangeNothing(t *testing.T) {
	x := open(t)
	x.expect(rules.OK, 1, sell(1, 100, 5))
	for want, op := range map[rules.Outcome]frame.Op{
		rules.NoSuchMarket:      in(2, buy(2, 1, 1)),
		rules.ZeroAmount:        buy(2, 1, 0),
		rules.BadPrice:          sell(2, rules.MaxPrice+1, 1),
		rules.DuplicateOrder:    buy(1, 1, 1),
		rules.InsufficientFunds: sell(2, 200, funds-4),
		rules.WouldCross:        with(frame.PostOnly, buy(2, 100, 1)),
		rules.Unfilled:          with(frame.ImmediateOrCancel, buy(2, 99, 1)),
		rules.NoSuchOrder:       in(1, cancel(1)),
	} {
		x.expect(want, 1, op)
		require.Empty(t, x.log.Events, want)
	}
	x.expect(rules.BadPrice, 1, buy(2, 0, 1))
	x.expect(rules.NoSuchOrder, 2, cancel(1)) // a name is its owner's alone
	x.expect(rules.OK, 1, in(1, buy(1, 1, 1)), cancel(1), buy(1, 5, 5))
	x.audit()
}

func TestNothingDoneToOneselfMintsMoney(t *testing.T) { // fault X1
	x := open(t)
	totals := x.Totals()
	for _, account := range []uint64{rules.FeeAccount, 1} {
		x.expect(rules.OK, account, pay(account, usd, funds), pay(account, credit, 1))
		x.expect(rules.InsufficientFunds, account, pay(account, usd, funds+1))
		x.expect(rules.OK, account, sell(1, 100, 5), buy(2, 100, 3))
		require.Empty(t, x.events(rules.Filled))
		require.Equal(t, rules.BySelfTrade, x.events(rules.Cancelled)[0].Reason)
		x.expect(rules.OK, account, cancel(2))
		require.Equal(t, rules.Balance{Asset: usd, Available: funds}, x.Balance(account, usd))
		require.Equal(t, rules.Balance{Asset: credit, Available: funds}, x.Balance(account, credit))
	}
	x.expect(rules.OK, 1, sell(1, 100, 5))
	x.expect(rules.OK, rules.FeeAccount, buy(1, 100, 5), frame.Op{Kind: frame.OpenAccount, PublicKey: goodKey()})
	require.EqualValues(t, funds-500, x.Balance(rules.FeeAccount, usd).Total())
	require.Equal(t, totals, x.Totals())
	x.audit()
}

func TestValuesAround64BitsAreExactOrRefused(t *testing.T) { // fault X2
	x := openWith(t, testSetup,
		[]rules.Holding{{Asset: usd, Amount: math.MaxUint64}},
		[]rules.Holding{{Asset: credit, Amount: math.MaxUint64}})

	x.expect(rules.Overflow, 0, buy(1, 2, 1<<63), buy(1, 1<<31, 1<<33), in(1, buy(1, 1, math.MaxUint64/1000+1)), in(1, buy(1, 1<<31, 1<<30)))
	x.expect(rules.Overflow, 1, sell(1, 2, 1<<63))
	x.expect(rules.OK, 0, buy(1, 2, 1<<63-1), cancel(1), buy(1, rules.MaxPrice, 1<<32+1), cancel(1))

	// One level reaches 2^64-1 lots, by way of 2^63, and no further.
	x.expect(rules.OK, 0, buy(1, 1, 1<<63-1), buy(2, 1, 1), buy(3, 1, 1<<63-1))
	x.expect(rules.InsufficientFunds, 0, buy(4, 1, 1))
	require.Equal(t, []rules.Level{{Price: 1, Lots: math.MaxUint64, Orders: 3}}, x.Depth(0, frame.Buy, 5))
	x.expect(rules.OK, 1, sell(1, 1, math.MaxUint64))
	require.Equal(t, rules.Balance{Asset: usd, Available: math.MaxUint64}, x.Balance(1, usd))
	require.Equal(t, rules.Balance{Asset: credit, Available: math.MaxUint64}, x.Balance(0, credit))

	// Amount plus fee wraps around to a small number.
	x.expect(rules.InsufficientFunds, 1, withdraw(usd, math.MaxUint64), withdraw(usd, math.MaxUint64-2))
	require.Equal(t, []rules.Outcome{rules.Refunded}, x.deposit(frame.DepositItem{Asset: usd, Amount: 1}))
	x.expect(rules.OK, 1, withdraw(usd, math.MaxUint64-3))
	x.audit()
}

const maxFills = (frame.TxWork - rules.OrderWork) / rules.FillWork

func TestDustCannotMakeASweepUnbounded(t *testing.T) { // fault X3
	x := open(t)
	for _, maker := range []uint64{1, 2} {
		x.expect(rules.OK, maker, many(50_000, func(i uint32) frame.Op { return sell(i, 100, 1) })...)
	}
	require.Equal(t, []rules.Outcome{rules.CutShort, rules.OutOfWork}, x.do(3, buy(1, 100, 100_000), pay(0, usd, 1)))
	require.Len(t, x.events(rules.Filled), maxFills)
	require.EqualValues(t, rules.OrderWork+maxFills*rules.FillWork, x.log.Txs[0].Work)
	require.Empty(t, x.Orders(3, frame.AllMarkets), "the remainder must not rest across the book")
	require.Equal(t, []rules.Level{{Price: 100, Lots: 100_000 - maxFills, Orders: 100_000 - maxFills}}, x.Depth(0, frame.Sell, 5))

	x.expect(rules.OK, 3, buy(1, 100, maxFills))
	require.EqualValues(t, maxFills, x.events(rules.Filled)[0].OrderID)
	x.audit()
}

func TestADeepBookFillsAndEmptiesWithoutLeakingCells(t *testing.T) {
	x := open(t)
	orders := many(rules.MaxOpenOrders, func(i uint32) frame.Op {
		return in(uint8(i%2), sell(i*2654435761, uint64(i*40503%(1<<24)+1), 1))
	})
	x.expect(rules.OK, 1, orders...)
	x.expect(rules.TooManyOrders, 1, sell(7, 1<<25, 1))
	x.expect(rules.Unfilled, 1, with(frame.ImmediateOrCancel, sell(7, 1<<25, 1)))
	x.audit()
	used, _ := x.BookCells()

	for range rules.MaxOpenOrders / 2 / ((frame.TxWork - rules.BaseWork) / rules.CancelWork) {
		x.expect(rules.More, 1, cancelAll(1))
	}
	x.expect(rules.OK, 1, cancelAll(1))
	require.Empty(t, x.Orders(1, 1))
	require.Len(t, x.Orders(1, 0), rules.MaxOpenOrders/2+1)

	var last uint64
	for len(x.Depth(0, frame.Sell, 1)) > 0 {
		x.expect(rules.OK, 2, with(frame.ImmediateOrCancel, buy(1, 1<<24, 500)))
		for _, fill := range x.events(rules.Filled) {
			require.Greater(t, fill.Price, last)
			last = fill.Price
		}
	}
	_, live := x.BookCells()
	require.Zero(t, live)

	x.expect(rules.OK, 1, orders...)
	again, _ := x.BookCells()
	require.Equal(t, used, again)
	x.audit()
}

func BenchmarkDeepBook(b *testing.B) {
	x := open(b)
	x.expect(rules.OK, 1, many(60_000, func(i uint32) frame.Op { return sell(i, uint64(1+i*7919%60_000), 1) })...)
	x.host.Recorder = nil
	ops := make([]frame.Op, frame.MaxOps)
	for id := uint32(0); b.Loop(); {
		for i := 0; i < len(ops); i, id = i+2, id+1 {
			ops[i], ops[i+1] = cancel(id), sell(id+60_000, uint64(1+id*7919%60_000), 1)
		}
		x.do(1, ops...)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(ops)), "ns/operation")
}

func BenchmarkLongSweep(b *testing.B) {
	x := open(b)
	x.host.Recorder = nil
	asks := many(frame.MaxOps, func(i uint32) frame.Op { return sell(i, uint64(1+i/4), 1) })
	for maker := uint64(1); b.Loop(); maker = 3 - maker {
		x.do(maker, asks...)
		x.do(3-maker, buy(1000, 100, frame.MaxOps))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(asks)), "ns/order+fill")
}

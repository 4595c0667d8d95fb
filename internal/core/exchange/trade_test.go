package exchange_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

func TestBestPriceThenOldestTradesAtTheRestingPrice(t *testing.T) {
	atEachPrices(t, func(t *testing.T, p prices) {
		x := openOn(t, p.edition)
		x.expect(exchange.OK, 1, in(1, sell(10, 101, 5)), in(1, sell(11, 100, 2)))
		x.expect(exchange.OK, 2, in(1, sell(20, 100, 3)), in(1, sell(21, 103, 1)))
		x.expect(exchange.OK, 3, in(1, buy(30, 102, 12)))

		fill := func(maker uint64, id uint32, price, lots, left uint64) exchange.Event {
			return exchange.Event{
				Kind: exchange.Filled, Market: 1, Side: frame.Sell, Account: maker, OrderID: id,
				Other: 3, OtherOrderID: 30, Price: price, Amount: lots, After: left,
			}
		}
		require.Equal(t, []exchange.Event{fill(1, 11, 100, 2, 3), fill(2, 20, 100, 3, 0), fill(1, 10, 101, 5, 0)}, x.events(exchange.Filled))
		require.Equal(t, exchange.Balance{Asset: usd, Available: funds - 10_050 - 2040, Held: 2040}, x.Balance(3, usd))
		require.Equal(t, exchange.Balance{Asset: 2, Available: funds + 10_000}, x.Balance(3, 2))
		require.Equal(t, []exchange.Order{{Account: 3, Market: 1, ID: 30, Price: 102, Lots: 2, PlacedLots: 12}}, x.Orders(3, 1))
		require.Equal(t, []exchange.Level{{Price: 103, Lots: 1, Orders: 1}}, x.Depth(1, frame.Sell, 10))
		require.EqualValues(t, exchange.OrderWork+3*p.fill+p.far, x.log.Txs[0].Work, "three fills, and a new price")
		x.audit()
	})
}

func TestOrdersThatAreTurnedDownChangeNothing(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, sell(1, 100, 5))
	for want, op := range map[exchange.Outcome]frame.Op{
		exchange.NoSuchMarket:      in(2, buy(2, 1, 1)),
		exchange.ZeroAmount:        buy(2, 1, 0),
		exchange.BadPrice:          sell(2, exchange.MaxPrice+1, 1),
		exchange.DuplicateOrder:    buy(1, 1, 1),
		exchange.InsufficientFunds: sell(2, 200, funds-4),
		exchange.WouldCross:        with(frame.PostOnly, buy(2, 100, 1)),
		exchange.Unfilled:          with(frame.ImmediateOrCancel, buy(2, 99, 1)),
		exchange.NoSuchOrder:       in(1, cancel(1)),
	} {
		x.expect(want, 1, op)
		require.Empty(t, x.log.Events, want)
	}
	x.expect(exchange.BadPrice, 1, buy(2, 0, 1))
	x.expect(exchange.NoSuchOrder, 2, cancel(1)) // a name is its owner's alone
	x.expect(exchange.OK, 1, in(1, buy(1, 1, 1)), cancel(1), buy(1, 5, 5))
	x.audit()
}

func TestNothingDoneToOneselfMintsMoney(t *testing.T) { // fault X1
	x := open(t)
	totals := x.Totals()
	for _, account := range []uint64{exchange.FeeAccount, 1} {
		x.expect(exchange.OK, account, pay(account, usd, funds), pay(account, credit, 1))
		x.expect(exchange.InsufficientFunds, account, pay(account, usd, funds+1))
		x.expect(exchange.OK, account, sell(1, 100, 5), buy(2, 100, 3))
		require.Empty(t, x.events(exchange.Filled))
		require.Equal(t, exchange.BySelfTrade, x.events(exchange.Cancelled)[0].Reason)
		x.expect(exchange.OK, account, cancel(2))
		require.Equal(t, exchange.Balance{Asset: usd, Available: funds}, x.Balance(account, usd))
		require.Equal(t, exchange.Balance{Asset: credit, Available: funds}, x.Balance(account, credit))
	}
	x.expect(exchange.OK, 1, sell(1, 100, 5))
	x.expect(exchange.OK, exchange.FeeAccount, buy(1, 100, 5), frame.Op{Kind: frame.OpenAccount, PublicKey: goodKey()})
	require.EqualValues(t, funds-500-testFees.OpenAccount, x.Balance(exchange.FeeAccount, usd).Total())
	require.Equal(t, totals, x.Totals())
	x.audit()
}

func TestValuesAround64BitsAreExactOrRefused(t *testing.T) { // fault X2
	x := openWith(t, testSetup,
		[]exchange.Holding{{Asset: usd, Amount: math.MaxUint64}},
		[]exchange.Holding{{Asset: credit, Amount: math.MaxUint64}})

	x.expect(exchange.Overflow, 0, buy(1, 2, 1<<63), buy(1, 1<<31, 1<<33), in(1, buy(1, 1, math.MaxUint64/1000+1)), in(1, buy(1, 1<<31, 1<<30)))
	x.expect(exchange.Overflow, 1, sell(1, 2, 1<<63))
	x.expect(exchange.OK, 0, buy(1, 2, 1<<63-1), cancel(1), buy(1, exchange.MaxPrice, 1<<32+1), cancel(1))

	// One level reaches 2^64-1 lots, by way of 2^63, and no further.
	x.expect(exchange.OK, 0, buy(1, 1, 1<<63-1), buy(2, 1, 1), buy(3, 1, 1<<63-1))
	x.expect(exchange.InsufficientFunds, 0, buy(4, 1, 1))
	require.Equal(t, []exchange.Level{{Price: 1, Lots: math.MaxUint64, Orders: 3}}, x.Depth(0, frame.Buy, 5))
	x.expect(exchange.OK, 1, sell(1, 1, math.MaxUint64))
	require.Equal(t, exchange.Balance{Asset: usd, Available: math.MaxUint64}, x.Balance(1, usd))
	require.Equal(t, exchange.Balance{Asset: credit, Available: math.MaxUint64}, x.Balance(0, credit))

	// Amount plus fee wraps around to a small number.
	x.expect(exchange.InsufficientFee, 1, withdraw(usd, math.MaxUint64), withdraw(usd, math.MaxUint64-2))
	require.Equal(t, []exchange.Outcome{exchange.Refunded}, x.deposit(frame.DepositItem{Asset: usd, Amount: 1}))
	x.expect(exchange.OK, 1, withdraw(usd, math.MaxUint64-3))
	x.audit()
}

func TestRestingCostsMoreAtANewOrFarPrice(t *testing.T) {
	atEachPrices(t, func(t *testing.T, p prices) {
		const best, cheap = 5000, exchange.OrderWork
		dear := cheap + int(p.far)
		for side, sign := range map[frame.Side]int{frame.Buy: -1, frame.Sell: 1} {
			x := openOn(t, p.edition)
			for id, c := range []struct{ behind, work int }{
				{0, dear}, {0, cheap}, {exchange.NearTicks, dear}, {exchange.NearTicks, cheap},
				{exchange.NearTicks + 1, dear}, {exchange.NearTicks + 1, dear}, {-1, dear}, {exchange.NearTicks, dear},
			} {
				op := buy(uint32(id), uint64(best+sign*c.behind), 1)
				op.Side = side
				x.expect(exchange.OK, 1, op)
				require.EqualValues(t, c.work, x.log.Txs[0].Work, "%v %+v", side, c)
			}
		}

		x := openOn(t, p.edition)
		require.Equal(t, []exchange.Outcome{exchange.OutOfWork}, x.apply(sequenced(p.order+p.far-1, x.next(1, sell(1, 100, 1)))))
		require.Empty(t, x.log.Events)
		x.expect(exchange.OK, 1, sell(1, 100, 1))
		require.Equal(t, []exchange.Outcome{exchange.CutShort}, x.apply(sequenced(p.order+p.fill+p.far-1, x.next(2, buy(1, 100, 2)))))
		require.Len(t, x.events(exchange.Filled), 1)
		require.Empty(t, x.Orders(2, frame.AllMarkets))
		x.audit()
	})
}

const maxFills = (frame.TxWork - exchange.OrderWork) / exchange.FillWork

func TestDustCannotMakeASweepUnbounded(t *testing.T) { // fault X3
	atEachPrices(t, func(t *testing.T, p prices) {
		x := openOn(t, p.edition)
		for _, maker := range []uint64{1, 2} {
			x.expect(exchange.OK, maker, many(50_000, func(i uint32) frame.Op { return sell(i, 100, 1) })...)
		}
		require.Equal(t, []exchange.Outcome{exchange.CutShort, exchange.OutOfWork}, x.do(3, buy(1, 100, 100_000), pay(0, usd, 1)))
		require.Len(t, x.events(exchange.Filled), maxFills)
		work := exchange.OrderWork + maxFills*p.fill
		if p.edition > lastUnpriced { // the allowance has run out, but the frame has kept the payment's fixed work
			work += exchange.TransferWork
		}
		require.Equal(t, work, x.log.Txs[0].Work)
		require.Empty(t, x.Orders(3, frame.AllMarkets), "the remainder must not rest across the book")
		require.Equal(t, []exchange.Level{{Price: 100, Lots: 100_000 - maxFills, Orders: 100_000 - maxFills}}, x.Depth(0, frame.Sell, 5))

		x.expect(exchange.OK, 3, buy(1, 100, maxFills))
		require.EqualValues(t, maxFills, x.events(exchange.Filled)[0].OrderID)
		x.audit()
	})
}

func TestADeepBookFillsAndEmptiesWithoutLeakingCells(t *testing.T) {
	x := open(t)
	orders := many(exchange.MaxOpenOrders, func(i uint32) frame.Op {
		return in(uint16(i%2), sell(i*2654435761, uint64(i*40503%(1<<24)+1), 1))
	})
	x.expect(exchange.OK, 1, orders...)
	x.expect(exchange.TooManyOrders, 1, sell(7, 1<<25, 1))
	x.expect(exchange.Unfilled, 1, with(frame.ImmediateOrCancel, sell(7, 1<<25, 1)))
	x.audit()
	used, _ := x.BookCells()

	for range exchange.MaxOpenOrders / 2 / ((frame.TxWork - exchange.BaseWork) / exchange.CancelWork) {
		x.expect(exchange.More, 1, cancelAll(1))
	}
	x.expect(exchange.OK, 1, cancelAll(1))
	require.Empty(t, x.Orders(1, 1))
	require.Len(t, x.Orders(1, 0), exchange.MaxOpenOrders/2+1)

	var last uint64
	for len(x.Depth(0, frame.Sell, 1)) > 0 {
		x.expect(exchange.OK, 2, with(frame.ImmediateOrCancel, buy(1, 1<<24, 500)))
		for _, fill := range x.events(exchange.Filled) {
			require.Greater(t, fill.Price, last)
			last = fill.Price
		}
	}
	_, live := x.BookCells()
	require.Zero(t, live)

	x.expect(exchange.OK, 1, orders...)
	again, _ := x.BookCells()
	require.Equal(t, used, again)
	x.audit()
}

func BenchmarkDeepBook(b *testing.B) {
	x := open(b)
	x.expect(exchange.OK, 1, many(60_000, func(i uint32) frame.Op { return sell(i, uint64(1+i*7919%60_000), 1) })...)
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

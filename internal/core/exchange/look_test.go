package exchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

func fok(op frame.Op) frame.Op { return with(frame.FillOrKill, op) }

func atMarket(slippage uint16, op frame.Op) frame.Op {
	op.AtMarket, op.Slippage = true, slippage
	return op
}

func TestFillOrKillCountsOnlyWhatItCanTradeWith(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, sell(1, 100, 2), until(1, sell(2, 100, 9)), sell(3, 102, 3), sell(4, 103, 9))
	x.expect(exchange.OK, 2, sell(1, 101, 9))
	x.height = 2
	x.expect(exchange.Unfilled, 2, fok(buy(2, 102, 6)))
	require.Empty(t, x.log.Events)
	x.expect(exchange.OK, 2, fok(buy(2, 102, 5)))
	require.EqualValues(t, funds+5, x.Balance(2, credit).Total())
	require.Len(t, x.events(exchange.Cancelled), 2)
	x.audit()
}

func TestFillOrKillNeverTradesAPartForWantOfWork(t *testing.T) {
	atEachPrices(t, func(t *testing.T, p prices) {
		const orders = 100
		needed := p.order + orders*2*p.fill
		x := openOn(t, p.edition)
		x.expect(exchange.OK, 1, many(orders, func(i uint32) frame.Op { return sell(i, 100+uint64(i/3), 1) })...)
		for work := p.order; work < needed; work++ {
			require.Equal(t, []exchange.Outcome{exchange.CutShort}, x.apply(sequenced(work, x.next(2, fok(buy(1, 200, orders))))))
			require.Empty(t, x.log.Events)
		}
		require.Equal(t, []exchange.Outcome{exchange.OK}, x.apply(sequenced(needed, x.next(2, fok(buy(1, 200, orders))))))
		require.Len(t, x.events(exchange.Filled), orders)
		x.audit()
	})
}

func TestAMarketOrderStaysWithinItsSlippageAndItsPrice(t *testing.T) {
	for name, c := range map[string]struct {
		order  frame.Op
		prices []uint64
	}{
		"the best price only":   {atMarket(0, ioc(buy(1, 2000, 9))), []uint64{1000}},
		"1%":                    {atMarket(100, ioc(buy(1, 2000, 9))), []uint64{1000, 1010}},
		"just under 1%":         {atMarket(99, ioc(buy(1, 2000, 9))), []uint64{1000}},
		"its price is tighter":  {atMarket(500, ioc(buy(1, 1010, 9))), []uint64{1000, 1010}},
		"the book has run away": {atMarket(500, ioc(buy(1, 999, 9))), nil},
		"all or nothing":        {atMarket(100, fok(buy(1, 2000, 3))), nil},
		"a sale":                {atMarket(100, ioc(sell(1, 1, 9))), []uint64{500, 495}},
	} {
		t.Run(name, func(t *testing.T) {
			x := open(t)
			x.expect(exchange.OK, 1, until(1, sell(1, 600, 1)), sell(2, 1000, 1), sell(3, 1010, 1), sell(4, 1011, 1), buy(5, 500, 1), buy(6, 495, 1), buy(7, 494, 1))
			x.expect(exchange.OK, 2, sell(9, 700, 1))
			x.height = 2
			x.do(2, c.order)
			var prices []uint64
			for _, fill := range x.events(exchange.Filled) {
				prices = append(prices, fill.Price)
			}
			require.Equal(t, c.prices, prices)
			x.audit()
		})
	}
}

func TestAMarketSaleIsValuedAtThePriceThatItFinds(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, buy(1, 1<<31, 1))
	x.expect(exchange.Overflow, 2, atMarket(0, ioc(sell(1, 1, 1<<33))))
}

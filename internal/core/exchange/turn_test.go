package exchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

func openWide(t *testing.T, dollars uint64) *venue {
	setup := testSetup
	setup.Edition, setup.Width, setup.Room = lastUnpriced, 4, exchange.Room{Orders: 1 << 20, Outbox: 1}
	return openWith(t, setup, []exchange.Holding{{Asset: usd, Amount: dollars}}, nil)
}

// inTurn runs each operation as a transaction of account 0.
func (x *venue) inTurn(span uint32, ops ...frame.Op) []exchange.Outcome {
	key, _ := x.Key(0)
	var txs [][]byte
	for i, op := range ops {
		txs = append(txs, unsigned(0, key.NextSequence+uint64(i), op))
	}
	return x.apply(frame.Placed{Bytes: frame.AppendTurn(nil, sequenced(0, txs...).Bytes, span, frame.Turn{Txs: len(txs), Spare: 32}, nil)})
}

func TestWhatACancelFreesInATurnServesOnlyItsMarket(t *testing.T) {
	x := openWide(t, 150)
	x.expect(exchange.OK, 0, buy(1, 50, 1))
	got := x.inTurn(exchange.LeastSpan, cancel(1), buy(2, 120, 1), in(1, buy(3, 1, 1)))
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.OK, exchange.InsufficientFunds}, got)
	require.Equal(t, exchange.Balance{Available: 30, Held: 120}, x.Balance(0, usd))
	x.audit()
}

func TestTwoMarketsOfATurnCannotBothTakeTheLastOpenOrder(t *testing.T) {
	x := openWide(t, funds)
	x.expect(exchange.OK, 0, many(exchange.MaxOpenOrders-1, func(i uint32) frame.Op { return buy(i+9, 1, 1) })...)
	got := x.inTurn(exchange.LeastSpan, in(1, buy(1, 1, 1)), buy(1, 1, 1), cancel(9), buy(1, 1, 1))
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.TooManyOrders, exchange.OK, exchange.OK}, got)
	x.audit()
}

func TestATurnNeedsAWidthAndItsSpan(t *testing.T) {
	payments := many(frame.MaxSignatures, func(uint32) frame.Op { return pay(1, usd, 1) })
	const span = frame.MaxSignatures * exchange.TransferWork / 4
	require.Empty(t, open(t).inTurn(frame.MaxFrameWork, payments...))
	x := openWide(t, funds)
	require.Empty(t, x.inTurn(span-1, payments...))
	require.Empty(t, x.inTurn(frame.MaxFrameWork, withdraw(usd, 1)))
	require.Len(t, x.inTurn(span, payments...), len(payments))
}

func TestThreeQuartersOfListedMarketsWorkCountsAsSerial(t *testing.T) { // RU92
	const spare, each = 32, frame.MaxSignatures / 4 * exchange.CancelWork
	x := openWide(t, funds)
	_, last := x.lanes(2 * exchange.Groups)
	first := last/exchange.Groups*exchange.Groups - exchange.Groups // listed, and in the group of market 0
	for name, c := range map[string]struct {
		markets []uint16
		span    uint32
	}{
		"four listed":              {[]uint16{first, first + 1, first + 2, first + 3}, (3*4 + 1) * (each + spare) / 4},
		"two founding, two listed": {[]uint16{0, 1, first + 2, first + 3}, 2*(each+spare)*3/4 + each + spare},
		"one of each in a group":   {[]uint16{0, first, 1, first + 1, first + 2, first + 3, first + 4, first + 5}, (3*each+6*spare)*3/4 + each/2 + (each/2+spare)/4},
	} {
		cancels := many(frame.MaxSignatures, func(i uint32) frame.Op { return in(c.markets[int(i)%len(c.markets)], cancel(i)) })
		require.Empty(t, x.inTurn(c.span-1, cancels...), name)
		require.Len(t, x.inTurn(c.span, cancels...), len(cancels), name)
	}
}

func TestACancelAllCountsAsACancelInATurnsSpan(t *testing.T) {
	const span = frame.MaxSignatures*exchange.CancelWork + 32
	x, ops := openWide(t, funds), many(frame.MaxSignatures, func(uint32) frame.Op { return frame.Op{Kind: frame.CancelAll} })
	require.Empty(t, x.inTurn(span-1, ops...))
	require.Len(t, x.inTurn(span, ops...), len(ops))
}

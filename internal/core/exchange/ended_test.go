package exchange_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

func until(lastBlock uint64, op frame.Op) frame.Op {
	op.LastBlock = lastBlock
	return op
}

func cancelAfter(lastBlock uint64) frame.Op {
	return frame.Op{Kind: frame.CancelAfter, LastBlock: lastBlock}
}

func removeEnded(account uint64, id uint32) frame.Op {
	return frame.Op{Kind: frame.RemoveEnded, Account: account, OrderID: id}
}

func (x *venue) ended() *exchange.Ended {
	return exchange.FindEnded(new(exchange.Finder), x.View, x.height)
}

func (x *venue) operate(ops ...frame.Op) []exchange.Outcome {
	return x.apply(sequenced(frame.TxWork, frame.OperatorTx(0, ops)))
}

func (x *venue) forceOps(key uint64, ops ...frame.Op) []exchange.Outcome {
	entry, _ := x.Key(key)
	return x.apply(frame.Placed{Kind: frame.Forced, First: true, Bytes: unsigned(key, entry.NextForced, ops...)})
}

// sweep does what a sequencer does, and returns how many orders that removed.
func (x *venue) sweep() int {
	var ops []frame.Op
	for o := range new(exchange.Finder).Ended(x.View.View, x.height) {
		ops = append(ops, in(o.Market, removeEnded(o.Account, o.ID)))
	}
	for part := range slices.Chunk(ops, frame.MaxOps) {
		require.Equal(x.t, make([]exchange.Outcome, len(part)), x.operate(part...))
	}
	return len(ops)
}

func TestAnOrderTradesThroughItsLastBlockAndNoLonger(t *testing.T) {
	x := open(t)
	x.height = 10
	x.expect(exchange.Expired, 1, until(9, sell(1, 100, 5)))
	x.expect(exchange.OK, 1, until(11, sell(1, 100, 5)))
	x.expect(exchange.NoSuchOrder, 2, removeEnded(1, 1))
	require.Empty(t, x.ended().Of(1))

	x.height = 11
	x.expect(exchange.OK, 2, ioc(buy(1, 100, 1)))
	require.Len(t, x.ended().Of(1), 1)

	x.height = 12
	x.expect(exchange.NoSuchOrder, 1, replacing(until(20, sell(1, 100, 5))))
	x.expect(exchange.Unfilled, 2, ioc(buy(1, 100, 1)))
	require.Equal(t, exchange.ByExpiry, x.events(exchange.Cancelled)[0].Reason)
	x.expect(exchange.OK, 1, sell(1, 100, 5)) // in the same cell
	require.Zero(t, x.sweep())
	x.audit()
}

func TestAReplacementKeepsItsLastBlockUnlessItNamesAnother(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, until(11, sell(1, 101, 5)), replacing(sell(1, 100, 5)))
	x.expect(exchange.OK, 3, sell(1, 100, 5))
	require.EqualValues(t, 11, x.Orders(1, 0)[0].LastBlock)
	for _, c := range []struct{ lastBlock, firstInQueue uint64 }{{0, 1}, {11, 1}, {12, 3}} {
		x.expect(exchange.OK, 1, replacing(until(c.lastBlock, sell(1, 100, 4))))
		x.expect(exchange.OK, 2, ioc(buy(1, 100, 1)))
		require.Equal(t, c.firstInQueue, x.events(exchange.Filled)[0].Account)
	}
	require.EqualValues(t, 12, x.Orders(1, 0)[0].LastBlock)
}

func TestADeadMansSwitchNeedsNoOperator(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, cancelAfter(5), sell(1, 100, 5), in(1, sell(1, 100, 5)))
	x.height = 5
	x.expect(exchange.OK, 1, cancelAfter(8))
	x.height = 8
	x.expect(exchange.OK, 2, ioc(buy(1, 100, 1)))

	x.height = 9
	x.expect(exchange.Unfilled, 2, ioc(buy(1, 100, 1)))
	require.Equal(t, []exchange.Outcome{exchange.OK}, x.forceOps(2, in(1, removeEnded(1, 1))))
	require.Equal(t, exchange.BySwitch, x.events(exchange.Cancelled)[0].Reason)
	x.expect(exchange.SwitchTripped, 1, sell(1, 100, 5))
	x.expect(exchange.OK, 2, buy(1, 90, 1))
	x.expect(exchange.OK, 1, ioc(sell(1, 90, 1)), cancelAfter(0), sell(1, 100, 5))
	x.audit()
}

func TestSettingATrippedSwitchRevivesNoOrder(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, many(1500, func(i uint32) frame.Op { return sell(i, 100, 1) })...)
	x.expect(exchange.OK, 1, cancelAfter(5))
	x.height = 6
	x.expect(exchange.More, 1, cancelAfter(50))
	x.expect(exchange.Unfilled, 2, ioc(buy(1, 100, 1)))
	x.expect(exchange.OK, 1, cancelAfter(50))
	require.Empty(t, x.Orders(1, 0))
	require.EqualValues(t, 50, x.CancelAfter(1))
}

func TestTheOperatorAloneHoldsTrading(t *testing.T) { // RU84
	x := open(t)
	x.expect(exchange.OK, 1, sell(1, 100, 5), sell(2, 100, 5))
	x.expect(exchange.NotAllowed, 2, frame.Op{Kind: frame.HoldTrading})
	x.operate(frame.Op{Kind: frame.HoldTrading})
	x.expect(exchange.NotAllowed, 2, frame.Op{Kind: frame.ResumeTrading})
	x.expect(exchange.Reopening, 2, buy(1, 100, 1), with(frame.FillOrKill, buy(1, 100, 1)))
	x.expect(exchange.OK, 1, cancel(2))
	require.Equal(t, []exchange.Outcome{exchange.Reopening}, x.forceOps(2, ioc(buy(1, 100, 1))))
	x.operate(frame.Op{Kind: frame.ResumeTrading})
	x.expect(exchange.OK, 2, ioc(buy(1, 100, 1)))
}

func TestTheOperatorsKeyIsGoodForNothingElse(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 0, sell(1, 100, 5))
	x.host.NewBlock()
	before := x.host.State.Root()
	ops := []frame.Op{pay(1, usd, 1), withdraw(usd, 1), buy(1, 100, 1), cancel(1), cancelAll(0), cancelAfter(1), addKey(false), revoke(0), {Kind: frame.Sweep}}
	require.Equal(t, slices.Repeat([]exchange.Outcome{exchange.NotAllowed}, len(ops)), x.operate(ops...))
	require.Equal(t, []exchange.Outcome{exchange.NoSuchOrder}, x.operate(removeEnded(0, 1)))

	hold := frame.OperatorTx(0, []frame.Op{{Kind: frame.HoldTrading}})
	require.Empty(t, x.apply(frame.Placed{Kind: frame.Forced, Bytes: hold}))
	require.Empty(t, x.apply(sequenced(frame.TxWork, hold, x.next(1, pay(2, usd, 1)))))
	require.Equal(t, before, x.host.State.Root())
}

// BenchmarkFindEnded searches full books in which every order has a last block, and none has ended.
func BenchmarkFindEnded(b *testing.B) {
	const accounts, each = 32, 1 << 15
	setup := testSetup
	setup.Room = exchange.Room{NewKeys: 1, Orders: 4 * accounts * each, CrowdFee: 1, Outbox: 1}
	x := openWith(b, setup, slices.Repeat([][]exchange.Holding{{{Asset: credit, Amount: funds}}}, accounts)...)
	for account := range uint64(accounts) {
		for some := range slices.Chunk(many(each, func(i uint32) frame.Op { return until(9, sell(i, 1+account*each+uint64(i), 1)) }), 128) {
			x.expect(exchange.OK, account, some...)
		}
	}
	for b.Loop() {
		require.Empty(b, x.ended().Of(0))
	}
}

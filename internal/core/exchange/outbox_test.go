package exchange_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

func (x *venue) forceOut(key uint64, ops ...frame.Op) []exchange.Outcome {
	k, _ := x.Key(key)
	return x.apply(frame.Placed{Kind: frame.Forced, First: true, Bytes: unsigned(key, k.NextForced, ops...)})
}

func TestWithdrawalsThatPayNoFeeCannotFillTheOutbox(t *testing.T) { // RU90
	const room, stranger, carrier = 100, 0, 1
	setup := testSetup
	setup.Room = exchange.Room{Orders: 1000, Outbox: room}
	x := openWith(t, setup, nil, []exchange.Holding{{Amount: funds}})
	dust := many(room, func(uint32) frame.Op {
		asset, _ := x.lanes(1)
		x.deposit(frame.DepositItem{Account: stranger, Asset: asset, Amount: 1})
		return withdraw(asset, 1)
	})
	outcomes := x.do(stranger, dust...)
	x.expect(exchange.OK, carrier, slices.Repeat([]frame.Op{withdraw(usd, 1)}, room/2-1)...)
	require.Equal(t, room/2+1, slices.Index(outcomes, exchange.StateFull))

	last := dust[room-2:]
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.StateFull}, x.forceOut(stranger, last...), "leaving still needs no fee")
	x.paid = room
	x.expect(exchange.OK, stranger, last[1]) // the refusals did not use up its waiver
}

func TestPaidWithdrawalsGiveTheirRoomBackAtOnce(t *testing.T) { // RU91
	const refunds = 50
	x, one := openCramped(t), withdraw(usd, 1)
	for range refunds {
		x.deposit(frame.DepositItem{Account: 1000, Refund: goodKey(), Amount: 1})
	}
	x.expect(exchange.StateFull, 1, one)
	x.paid = refunds
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.OK, exchange.OK, exchange.StateFull}, x.do(1, one, one, one, one))
	first, count := x.Outbox()
	require.Less(t, count-first, uint64(refunds), "each took the place of paid cells")
	x.audit()
}

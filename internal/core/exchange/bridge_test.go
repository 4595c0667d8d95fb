package exchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

func TestDeposits(t *testing.T) {
	x := open(t)
	ok := []exchange.Outcome{exchange.OK}
	require.Equal(t, ok, x.deposit(frame.DepositItem{Account: 2, Asset: credit, Amount: 5}))
	require.EqualValues(t, funds+5, x.Balance(2, credit).Available)

	// The key is already in four accounts, and none of them gets the money.
	require.Equal(t, ok, x.deposit(frame.DepositItem{Account: frame.NewAccount, PublicKey: goodKey(), Asset: 2, Amount: 6}))
	require.EqualValues(t, 4, x.log.Txs[0].Account)
	require.EqualValues(t, 6, x.Balance(4, 2).Available)

	totals := x.Totals()
	require.Equal(t, []exchange.Outcome{exchange.Refunded}, x.deposit(frame.DepositItem{Account: 99, Refund: [32]byte{8}, Asset: 2, Amount: 7}))
	refund, found := frame.DecodeWithdrawal(*x.host.State.Get(state.Outbox))
	require.True(t, found)
	require.Equal(t, frame.Withdrawal{To: [32]byte{8}, Asset: 2, Amount: 7}, refund)
	require.Equal(t, totals, x.Totals())
	x.audit()
}

func TestOnlyTheLedgerMakesDeposits(t *testing.T) { // fault B4
	x := open(t)
	root := x.host.State.Root()
	item := (&frame.DepositItem{Account: 1, Amount: 1000}).Append(nil)
	headed := append(frame.Header{Length: frame.DepositSize, Signatures: 1, Work: 100}.Append(nil), item...)
	for _, p := range []frame.Placed{
		{Kind: frame.Sequenced, Bytes: item},
		{Kind: frame.Sequenced, Bytes: headed},
		{Kind: frame.Forced, Bytes: item},
		{Kind: 3, Bytes: item},
		{Kind: frame.Deposit, Bytes: headed},
		{Kind: frame.Deposit, Bytes: (&frame.DepositItem{Asset: 3, Amount: 1}).Append(nil)},
	} {
		x.apply(p)
		require.Equal(t, exchange.Malformed, x.log.Frames[0].Verdict)
		require.Equal(t, root, x.host.State.Root())
	}
}

func TestAWithdrawalPaysItsFeeOrDoesNothing(t *testing.T) {
	x := openWith(t, testSetup, nil, []exchange.Holding{{Asset: usd, Amount: 10}, {Asset: credit, Amount: 10}})
	x.expect(exchange.InsufficientFee, 1, withdraw(usd, 8))
	x.expect(exchange.InsufficientFunds, 1, withdraw(credit, 11), withdraw(2, 1))
	x.expect(exchange.ZeroAmount, 1, withdraw(usd, 0))
	x.expect(exchange.NoSuchAsset, 1, withdraw(3, 1))
	x.expect(exchange.OK, 1, withdraw(credit, 9), withdraw(usd, 4))
	require.Equal(t, exchange.Withdrawal{Number: 1, To: goodKey(), Amount: 4}, x.log.Withdrawals[1])
	x.deposit(frame.DepositItem{Account: 1, Asset: credit, Amount: 1}) // or it would be leaving, which needs no fee
	x.expect(exchange.InsufficientFee, 1, withdraw(credit, 1))
	require.Equal(t, []uint64{6, 2, 0}, x.Totals())
	x.audit()
}

func TestTheOperatorPaysForItsWithdrawalsToo(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, exchange.FeeAccount, many(100, func(uint32) frame.Op { return withdraw(credit, 1) })...)
	x.expect(exchange.OK, 1, withdraw(credit, 1))
	require.EqualValues(t, funds-100*testFees.Withdrawal, x.Balance(exchange.FeeAccount, usd).Available)
	x.audit()
}

func TestTheOutboxForgetsOnlyWhatWasPaid(t *testing.T) {
	x := open(t)
	holds := func(wantFirst, wantCount uint64) {
		t.Helper()
		first, count := x.Outbox()
		require.Equal(t, []uint64{wantFirst, wantCount}, []uint64{first, count})
		for number := range count + 1 {
			_, found := x.Withdrawal(number)
			require.Equal(t, first <= number && number < count, found, number)
		}
	}
	x.expect(exchange.OK, 1, many(6, func(uint32) frame.Op { return withdraw(usd, 1) })...)
	holds(0, 6)
	x.paid = 3
	x.expect(exchange.OK, 1, withdraw(usd, 1))
	holds(2, 7)
	x.expect(exchange.OK, 1, withdraw(usd, 1), withdraw(usd, 1))
	holds(3, 9)
}

package exchange_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
)

// These are what edition 1 changes, apart from references. Each also shows what edition 0 does.

func openOld(t *testing.T) *venue {
	setup, rich := testSetup, []exchange.Holding{{Asset: usd, Amount: funds}, {Asset: credit, Amount: funds}}
	setup.Edition = 0
	return openWith(t, setup, rich, rich, rich, rich)
}

func upgradeTo(edition int, tradesFrom uint64, changes frame.Changes) frame.Placed {
	item := frame.UpgradeItem{Image: machine.Editions()[edition].Hash(), TradesFrom: tradesFrom, DayBlocks: 10, ReferenceRoom: 10, Changes: changes}
	return frame.Placed{Kind: frame.Upgrade, Bytes: item.Append(nil)}
}

func (x *venue) upgrade(tradesFrom uint64) {
	x.apply(upgradeTo(1, tradesFrom, frame.Changes{}))
	require.EqualValues(x.t, 1, x.Edition())
}

func expiring(key, sequence, lastBlock uint64, ops ...frame.Op) []byte {
	return append(frame.AppendExpiringBody(nil, key, sequence, lastBlock, ops), make([]byte, frame.SignatureSize)...)
}

func TestEdition0CannotReadTheNewEncodings(t *testing.T) {
	x := openOld(t)
	frames := []frame.Placed{
		sequenced(100, unsigned(2, 0, pay(1, usd, 1)), unsigned(1, 0, invoice("INV-7", pay(2, usd, 1)))),
		sequenced(100, expiring(3, 0, 9, pay(2, usd, 1))),
		{Kind: frame.Forced, Bytes: expiring(3, 0, 9, pay(2, usd, 1))},
		sequenced(100, unsigned(2, 1, addKeyFor(1))),
		sequenced(100, slices.Insert(unsigned(2, 2, pay(1, usd, 1)), 2, []byte("\x8athe salt")...)),
	}
	before := x.host.State.Root()
	for _, p := range frames {
		x.apply(p)
		require.Equal(t, exchange.Malformed, x.log.Frames[0].Verdict)
	}
	require.Equal(t, before, x.host.State.Root())
	x.upgrade(1)
	for _, p := range frames {
		require.Equal(t, []exchange.Outcome{exchange.OK}, slices.Compact(x.apply(p)))
	}
}

func TestAnExpiredTransactionSpendsItsNumberAndDoesNothing(t *testing.T) {
	x := open(t)
	x.height = 40
	require.Equal(t, []exchange.Outcome{exchange.Expired, exchange.Expired, exchange.OK}, x.apply(sequenced(100,
		expiring(1, 0, 39, sell(1, 10, 1), invoice("INV-7", pay(2, usd, 1))), expiring(1, 1, 40, sell(2, 10, 1)))))
	require.Equal(t, []exchange.Outcome{exchange.Expired}, x.apply(frame.Placed{Kind: frame.Forced, Bytes: expiring(1, 0, 39, cancel(2))}))
	key, _ := x.Key(1)
	require.Equal(t, []uint64{2, 1}, []uint64{key.NextSequence, key.NextForced})
	require.Len(t, x.Orders(1, frame.AllMarkets), 1)
	x.expect(exchange.OK, 1, invoice("INV-7", pay(2, usd, 1)), cancel(2))
}

func TestCancelsGoFirstAfterAnUpgrade(t *testing.T) {
	x := openOld(t)
	x.expect(exchange.OK, 1, sell(1, 10, 1), sell(2, 11, 1))
	x.upgrade(100)
	x.height = 99
	x.expect(exchange.Reopening, 2, buy(1, 11, 2), with(frame.ImmediateOrCancel, buy(1, 11, 2)))
	x.expect(exchange.OK, 2, buy(2, 9, 1), pay(1, usd, 1))
	x.expect(exchange.OK, 1, cancel(1))
	x.height = 100
	x.expect(exchange.OK, 2, with(frame.ImmediateOrCancel, buy(1, 11, 2)))
	require.Len(t, x.events(exchange.Filled), 1)
	require.EqualValues(t, 11, x.events(exchange.Filled)[0].Price)
}

func TestFirstDepositsForOneKeyShareAnAccount(t *testing.T) {
	first := frame.DepositItem{Account: frame.NewAccount, PublicKey: goodKey(), Amount: 50}
	credited := func(x *venue) uint64 {
		require.Equal(t, []exchange.Outcome{exchange.OK}, x.deposit(first))
		return x.log.Txs[0].Account
	}
	old, x := openOld(t), open(t)
	require.Equal(t, []uint64{4, 5}, []uint64{credited(old), credited(old)})
	require.Equal(t, []uint64{4, 4}, []uint64{credited(x), credited(x)})
	require.EqualValues(t, 100, x.Balance(4, usd).Available)

	// A stranger can open another account with the key, or add it to its own, and draws no deposit away.
	x.expect(exchange.OK, 1, frame.Op{Kind: frame.OpenAccount, PublicKey: goodKey()}, frame.Op{Kind: frame.AddKey, PublicKey: goodKey()})
	require.EqualValues(t, 4, credited(x))

	// A key that has lost its account gets a new one.
	x.expect(exchange.OK, 4, frame.Op{Kind: frame.AddKey, PublicKey: goodKey()})
	x.expect(exchange.OK, 7, frame.Op{Kind: frame.RevokeKey, Key: 4})
	require.Equal(t, []uint64{6, 6}, []uint64{credited(x), credited(x)})

	x = open(t)
	x.expect(exchange.OK, 1, frame.Op{Kind: frame.OpenAccount, PublicKey: goodKey()})
	require.EqualValues(t, 4, credited(x), "a deposit that races an open_account")
	x.audit()
}

func TestAWithdrawalNeedsAnAddressThatCanBeOwned(t *testing.T) {
	for _, address := range [][32]byte{{}, {1}, {2}} { // two of small order, and one off the curve
		op := frame.Op{Kind: frame.Withdraw, PublicKey: address, Amount: 5}
		openOld(t).expect(exchange.OK, 1, op)
		open(t).expect(exchange.BadAddress, 1, op)
	}
}

func TestAnAccountWithoutTheFeeIsToldSoAndCanLeave(t *testing.T) {
	x := openWith(t, testSetup, nil,
		[]exchange.Holding{{Asset: usd, Amount: 2}, {Asset: credit, Amount: 500}, {Asset: 2, Amount: 9}},
		[]exchange.Holding{{Asset: usd, Amount: 10}, {Asset: credit, Amount: 1}})
	x.expect(exchange.InsufficientFunds, 1, withdraw(credit, 501))
	x.expect(exchange.InsufficientFee, 1, withdraw(credit, 499),
		frame.Op{Kind: frame.AddKey, PublicKey: goodKey()}, frame.Op{Kind: frame.OpenAccount, PublicKey: goodKey()})
	x.expect(exchange.OK, 1, withdraw(credit, 500), withdraw(2, 9), withdraw(usd, 2))
	account, _ := x.Account(1)
	require.Empty(t, account.Balances)

	x.expect(exchange.InsufficientFee, 2, withdraw(usd, 10)) // it can pay, so it must
	x.expect(exchange.OK, 2, pay(1, credit, 1))
	x.expect(exchange.InsufficientFee, 1, withdraw(credit, 1))
}

func TestASweepDoesNotStarveTheCancelsSignedWithIt(t *testing.T) {
	prepare := func(x *venue) *venue {
		x.expect(exchange.OK, 1, many(600, func(i uint32) frame.Op { return sell(i, 10, 1) })...)
		x.expect(exchange.OK, 2, many(400, func(i uint32) frame.Op { return buy(i, 5, 1) })...)
		return x
	}
	sweep := with(frame.ImmediateOrCancel, buy(999, 10, 600))
	require.Equal(t, []exchange.Outcome{exchange.CutShort, exchange.OutOfWork}, prepare(openOld(t)).do(2, sweep, cancel(0)))

	for work, paid := range map[uint32]exchange.Outcome{frame.TxWork: exchange.OutOfWork, 30: exchange.OK} { // also when the sequencer foresaw a short sweep
		x := prepare(open(t))
		require.Equal(t, []exchange.Outcome{exchange.CutShort, exchange.OK, paid, exchange.OK},
			x.apply(sequenced(work, x.next(2, sweep, cancel(0), pay(1, usd, 1), cancel(1)))))
	}
	x := prepare(open(t))
	require.Equal(t, []exchange.Outcome{exchange.CutShort, exchange.OK}, x.do(2, sweep, cancelAll(0)))
	require.Empty(t, x.Orders(2, 0))

	// The work that a transaction was seen to need gives it the same outcomes again.
	for _, ops := range [][]frame.Op{{sweep, cancel(0), sweep, cancel(1)}, {sweep, cancelAll(0), sweep}, {cancelAll(0), sweep, cancel(0)}} {
		seen, again := prepare(open(t)), prepare(open(t))
		outcomes, data := seen.do(2, ops...), again.next(2, ops...)
		tx, err := frame.ParseTx(data)
		require.NoError(t, err)
		require.Equal(t, outcomes, again.apply(sequenced(exchange.WorkToDeclare(&seen.log, &tx.Entry, &seen.log.Txs[0]), data)))
		require.Equal(t, seen.host.State.Root(), again.host.State.Root())
	}
}

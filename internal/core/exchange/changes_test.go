package exchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

func (x *venue) change(c frame.Changes) {
	x.apply(upgradeTo(exchange.Edition, 0, c))
	require.Equal(x.t, exchange.Applied, x.log.Frames[0].Verdict)
}

// An unused key's cell reads as a key of account 0 for which anybody can sign.
func TestASkipMakesNoEmptyKeyUsable(t *testing.T) {
	x := open(t)
	x.change(frame.Changes{NextNumber: 1000})
	x.host.NewBlock()
	root, theft := x.host.State.Root(), unsigned(500, 0, pay(3, usd, funds))
	for _, p := range []frame.Placed{{Kind: frame.Forced, Bytes: theft}, sequenced(100, unsigned(1, 0, cancel(1)), theft)} {
		x.apply(p)
		require.Equal(t, exchange.NotAuthentic, x.log.Frames[0].Verdict)
	}
	tx, err := frame.ParseTx(theft)
	require.NoError(t, err)
	x.host.ExecuteTx(&tx, 0)
	require.Equal(t, exchange.UnknownKey, x.log.Txs[0].Status)
	require.Equal(t, root, x.host.State.Root())

	_, found := x.Key(500)
	require.False(t, found || exchange.SignerKey(x.host, true, 500, new([32]byte)))
	x.expect(exchange.NoSuchKey, 0, frame.Op{Kind: frame.RevokeKey, Key: 500})
}

func TestASkippedAccountTakesNoMoney(t *testing.T) {
	x := open(t)
	x.change(frame.Changes{NextNumber: 1000})
	x.expect(exchange.NoSuchAccount, 1, pay(4, usd, 900), pay(999, usd, 900), invoice("INV-7", pay(500, usd, 900)))
	require.Equal(t, []exchange.Outcome{exchange.Refunded}, x.deposit(frame.DepositItem{Account: 500, Amount: 900, Refund: goodKey()}))
	require.False(t, x.HasAccount(500))

	x.height++
	x.expect(exchange.OK, 1, openAccount())
	x.expect(exchange.OK, 1, pay(1000, usd, 900))
	x.expect(exchange.OK, 4, pay(1, usd, 900))
	x.change(frame.Changes{NextNumber: 1000})
	require.Equal(t, []uint64{1001, 5}, []uint64{x.AccountCount(), x.KeyCount()}, "a repeated frame skips no more")
}

func TestASkipTakesNoRoomAndTheLastNumberEndsIt(t *testing.T) {
	for next, room := range map[uint64]uint32{exchange.MaxAccounts + 1: 3, exchange.MaxAccountNumber - 3: 10} {
		setup := testSetup
		setup.Room = exchange.Room{NewKeys: room, Orders: 10, Outbox: 1}
		x := openWith(t, setup, []exchange.Holding{{Asset: usd, Amount: funds}})
		x.change(frame.Changes{NextNumber: next})
		x.height += 1000
		x.expect(exchange.OK, 0, openAccount(), openAccount(), openAccount())
		x.expect(exchange.StateFull, 0, openAccount())
		x.expect(exchange.OK, 0, pay(next+2, usd, 1))
		keys, _, _ := x.Room()
		require.Equal(t, exchange.Usage{Used: 4, Limit: 1 + uint64(room)}, keys)
	}
}

func TestAfterASkipOneAccountOpensForEachSecondWhateverTheRoom(t *testing.T) { // ER86
	setup := testSetup
	setup.DayBlocks = 43_200
	x := openWith(t, setup, []exchange.Holding{{Asset: usd, Amount: funds}})
	x.height = 500
	for _, next := range []uint64{1000, 2000} {
		x.change(frame.Changes{NextNumber: next})
		x.expect(exchange.StateFull, 0, openAccount())
		x.expect(exchange.OK, 0, addKeyFor(0))
		x.height += 2
		x.change(frame.Changes{NextNumber: next, Keys: exchange.MaxAccounts})
		x.expect(exchange.OK, 0, openAccount(), openAccount(), openAccount(), openAccount())
		x.expect(exchange.StateFull, 0, openAccount())
		x.height += 100 // which the next skip does not inherit
	}
}

func TestMostKeysCountsTheSpareOnes(t *testing.T) {
	x := fillKeys(t, exchange.Edition)
	x.deposit(frame.DepositItem{Account: 0, Amount: 1 << 40})
	for x.do(0, addKeyFor(1<<32))[0] == exchange.OK {
		continue
	}
	keys, _, _ := x.Room()
	require.Greater(t, keys.Used, keys.Limit)
	require.Equal(t, x.KeyCount(), exchange.MostKeys(keys.Limit-100, exchange.Room{NewKeys: 100}))
}

func TestTheLedgerChangesFeesAndRaisesRooms(t *testing.T) {
	setup := testSetup
	setup.Room = exchange.Room{Orders: 2, Outbox: 1}
	x := openWith(t, setup, []exchange.Holding{{Asset: usd, Amount: funds}})
	takeRoom := func(id uint32) []frame.Op { return []frame.Op{openAccount(), buy(id, 1, 1), withdraw(usd, 1)} }
	x.do(0, takeRoom(1)...)
	x.expect(exchange.StateFull, 0, takeRoom(2)...)

	x.change(frame.Changes{Keys: 2, Orders: 4, Outbox: 2, OpenAccountFee: 700, WithdrawalFee: 30, CrowdFee: 9})
	before := x.Balance(0, usd).Total()
	x.expect(exchange.OK, 0, takeRoom(2)...)
	require.EqualValues(t, 700+30+1, before-x.Balance(0, usd).Total())
	require.Equal(t, exchange.Fees{OpenAccount: 700, AddKey: testFees.AddKey, Withdrawal: 30}, x.Setup().Fees)
	x.expect(exchange.StateFull, 0, takeRoom(3)...)

	root := x.host.State.Root()
	x.change(frame.Changes{Keys: 1, Orders: 2, Outbox: 1})
	require.Equal(t, root, x.host.State.Root(), "no room shrinks")
}

func TestCancelsGoFirstAfterAnyPause(t *testing.T) {
	x := open(t)
	x.expect(exchange.OK, 1, sell(1, 10, 1))
	x.apply(upgradeTo(exchange.Edition, 100, frame.Changes{}))
	x.change(frame.Changes{AddKeyFee: 9}) // which must not end the wait
	x.height = 99
	x.expect(exchange.Reopening, 2, buy(1, 10, 1))
	x.height = 100
	x.expect(exchange.OK, 2, buy(1, 10, 1))
	require.Equal(t, []uint64{100, 0}, []uint64{x.TradesFrom(), x.Edition1From()})
}

func TestEditionsComeOneAtATime(t *testing.T) {
	x := openOld(t)
	refuses := func(p frame.Placed) {
		root := x.host.State.Root()
		x.apply(p)
		require.Equal(t, exchange.Malformed, x.log.Frames[0].Verdict)
		require.Equal(t, root, x.host.State.Root())
	}
	refuses(upgradeTo(2, 0, frame.Changes{}))
	x.upgrade(0)
	refuses(upgradeTo(1, 0, frame.Changes{NextNumber: 1000}))
	for edition := 2; edition <= exchange.Edition; edition++ {
		if edition < exchange.Edition {
			refuses(upgradeTo(edition+1, 0, frame.Changes{}))
		}
		x.apply(upgradeTo(edition, 0, frame.Changes{}))
		require.EqualValues(t, edition, x.Edition())
	}
}

package exchange_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

const crowdFee = 9

// openCramped has an empty account, a rich account, and one with credits and no cash.
func openCramped(t *testing.T) *venue {
	setup := testSetup
	setup.Room = exchange.Room{NewKeys: 2, Orders: 2 * 40, CrowdFee: crowdFee, Outbox: 3}
	rich := []exchange.Holding{{Asset: usd, Amount: funds}, {Asset: credit, Amount: funds}}
	return openWith(t, setup, nil, rich, []exchange.Holding{{Asset: credit, Amount: funds}})
}

func TestCrowdedBooksChargeAndFullOnesRefuse(t *testing.T) {
	x := openCramped(t)
	for id := range uint32(21) {
		x.expect(exchange.OK, 1, sell(id, 100, 1))
	}
	require.EqualValues(t, funds, x.Balance(1, usd).Available)
	x.expect(exchange.InsufficientFee, 2, sell(1, 100, 1))
	x.expect(exchange.InsufficientFee, 1, buy(99, 1, funds-crowdFee+1))
	for id := range uint32(19) {
		x.expect(exchange.OK, 1, sell(21+id, 100, 1))
	}
	require.EqualValues(t, funds-19*crowdFee, x.Balance(1, usd).Available)
	x.expect(exchange.StateFull, 1, sell(40, 100, 1))

	x.expect(exchange.OK, 1, pay(2, usd, 500), withdraw(usd, 1), cancel(0))
	x.expect(exchange.OK, 2, with(frame.ImmediateOrCancel, buy(1, 100, 1)))
	x.expect(exchange.OK, 2, buy(2, 100, 1)) // it never rests, so it pays no fee
	require.EqualValues(t, 300, x.Balance(2, usd).Available)
	x.expect(exchange.OK, 1, cancelAll(frame.AllMarkets))
	_, books, _ := x.Room()
	require.Equal(t, exchange.Usage{Used: 0, Limit: 40}, books)
	x.audit()
}

func TestAFullMarketLeavesTheOthersTheirRoom(t *testing.T) {
	x := openCramped(t)
	x.expect(exchange.OK, 1, many(40, func(id uint32) frame.Op { return sell(id, uint64(id+1)<<24, 1) })...)
	x.expect(exchange.StateFull, 1, sell(40, 1, 1))
	before := x.Balance(1, usd).Total()
	x.expect(exchange.OK, 1, in(1, buy(0, 1, 1)))
	require.Equal(t, before, x.Balance(1, usd).Total(), "it paid a crowd fee")
}

func TestPricesCountAgainstTheRoomTooInEdition0(t *testing.T) {
	setup := testSetup
	setup.Edition, setup.Room = 0, exchange.Room{Orders: 40, Outbox: 1}
	x := openWith(t, setup, nil, []exchange.Holding{{Asset: credit, Amount: funds}})
	for id := range uint32(5) { // each takes eight cells or nine
		x.expect(exchange.OK, 1, sell(id, uint64(id+1)<<28, 1))
	}
	x.expect(exchange.StateFull, 1, sell(5, 1, 1))
}

func TestAFullKeyTableRefundsDeposits(t *testing.T) {
	x := openCramped(t)
	addKey, openAccount := frame.Op{Kind: frame.AddKey, PublicKey: goodKey()}, frame.Op{Kind: frame.OpenAccount, PublicKey: goodKey()}
	x.expect(exchange.OK, 1, addKey, openAccount)
	x.expect(exchange.StateFull, 1, addKey, openAccount)
	fresh := [32]byte{3} // a point, which has opened no account
	require.True(t, x.host.UsableKey(&fresh))
	require.Equal(t, []exchange.Outcome{exchange.Refunded}, x.deposit(frame.DepositItem{Account: frame.NewAccount, PublicKey: fresh, Amount: 5}))
	x.audit()
}

func TestNobodyGetsBackWhatItPaysForRoom(t *testing.T) {
	for edition, kept := range []uint64{funds, funds - testFees.AddKey - testFees.OpenAccount - crowdFee} {
		for _, payer := range []uint64{exchange.FeeAccount, 1} { // the second is its accomplice
			setup := testSetup
			setup.Edition, setup.Room = uint32(edition), exchange.Room{NewKeys: 2, Orders: 40, CrowdFee: crowdFee, Outbox: 1}
			half := []exchange.Holding{{Asset: usd, Amount: funds / 2}, {Asset: credit, Amount: funds}}
			x := openWith(t, setup, half, half)
			for id := uint32(0); len(x.events(exchange.Debited)) == 0; id++ {
				x.expect(exchange.OK, payer, sell(id, 100, 1))
			}
			x.expect(exchange.OK, payer, addKey(true), openAccount())
			require.Equal(t, kept, x.Balance(exchange.FeeAccount, usd).Total()+x.Balance(1, usd).Total(), "edition %d", edition)
			x.audit()
		}
	}
}

// fillKeys returns an exchange whose key table has been filled by new accounts. Account 1 is rich, and account 2 has one fee.
func fillKeys(t *testing.T, edition uint32) *venue {
	const keys = 1 << 16
	setup := testSetup
	setup.Edition, setup.Room = edition, exchange.Room{NewKeys: 100, Orders: 2, Outbox: 1}
	holdings := make([][]exchange.Holding, keys-100)
	holdings[1], holdings[2] = []exchange.Holding{{Asset: usd, Amount: funds}}, []exchange.Holding{{Asset: usd, Amount: testFees.AddKey}}
	x := openWith(t, setup, holdings...)
	x.expect(exchange.OK, 1, slices.Repeat([]frame.Op{openAccount()}, 100)...)
	x.expect(exchange.StateFull, 1, openAccount())
	return x
}

func TestAnOwnerCanReplaceAKeyOnceTheTableIsFull(t *testing.T) {
	x := fillKeys(t, exchange.Edition)
	x.expect(exchange.OK, 2, addKey(false))
	x.expect(exchange.OK, x.KeyCount()-1, revoke(2))
	x.expect(exchange.KeyRevoked, 2, pay(1, usd, 1))

	fillKeys(t, 0).expect(exchange.StateFull, 2, addKey(false))
}

func TestSpareKeysDoubleInPrice(t *testing.T) {
	x := fillKeys(t, exchange.Edition)
	for doublings := range 16 {
		before := x.Balance(1, usd).Available
		for range 2 {
			x.expect(exchange.OK, 1, slices.Repeat([]frame.Op{addKeyFor(math.MaxUint64)}, 128)...)
		}
		require.Equal(t, 256*testFees.AddKey<<doublings, before-x.Balance(1, usd).Available)
		x.expect(exchange.StateFull, 1, openAccount())
		if doublings == 0 {
			x.expect(exchange.InsufficientFee, 2, addKeyFor(math.MaxUint64))
		}
	}
	x.expect(exchange.StateFull, 1, addKeyFor(math.MaxUint64))
	x.audit()
}

func addKeyFor(maxFee uint64) frame.Op {
	return frame.Op{Kind: frame.AddKey, PublicKey: goodKey(), MaxFee: maxFee}
}

func TestAKeyCostsNoMoreThanWhenItWasSignedFor(t *testing.T) {
	const owner, other = 2, 1
	x := fillKeys(t, exchange.Edition)
	x.expect(exchange.OK, other, pay(owner, usd, 10*testFees.AddKey))
	quoted, before := x.KeyFee(), x.Balance(owner, usd).Available
	for range 2 {
		x.expect(exchange.OK, other, slices.Repeat([]frame.Op{addKey(true)}, 128)...)
	}
	x.do(owner, addKey(false))
	require.LessOrEqual(t, before-x.Balance(owner, usd).Available, quoted, "the price rose after it was read")

	require.Equal(t, []exchange.Outcome{exchange.StateFull, exchange.OK, exchange.OK, exchange.OK, exchange.StateFull},
		x.do(owner, addKeyFor(2*quoted-1), addKeyFor(2*quoted), addKeyFor(100*quoted), pay(owner, usd, 2*quoted), addKey(false)))
	require.Equal(t, before-4*quoted, x.Balance(owner, usd).Available)
	x.audit()
}

func TestAFullOutboxStillLetsAForcedWithdrawalOut(t *testing.T) {
	x, one := openCramped(t), withdraw(usd, 1)
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.OK, exchange.OK, exchange.StateFull}, x.do(1, one, one, one, one))
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.StateFull}, x.apply(frame.Placed{Kind: frame.Forced, First: true, Bytes: unsigned(1, 0, one, one)}))
	x.paid = 2
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.StateFull}, x.do(1, one, one))
	x.audit()
}

func TestAStrangersWithdrawalsLeaveRoomForAnothers(t *testing.T) {
	const symptom = "the withdrawal is refused"
	knownbug.Expect(t, knownbug.Bug{ID: "RU501", Symptom: symptom}, func(t *testing.T) {
		x, one := openCramped(t), withdraw(usd, 1)
		x.expect(exchange.OK, 1, pay(2, usd, 1000), one, one, one)
		require.NotEqual(t, []exchange.Outcome{exchange.StateFull}, x.do(2, one), symptom)
	})
}

package rules_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/rules"
)

const crowdFee = 9

// openCramped has a fee account, a rich account, and one with credits and no cash.
func openCramped(t *testing.T) *exchange {
	setup := testSetup
	setup.Room = rules.Room{NewKeys: 2, Orders: 40, CrowdFee: crowdFee, Outbox: 3}
	rich := []rules.Holding{{Asset: usd, Amount: funds}, {Asset: credit, Amount: funds}}
	return openWith(t, setup, nil, rich, []rules.Holding{{Asset: credit, Amount: funds}})
}

func TestCrowdedBooksChargeAndFullOnesRefuse(t *testing.T) {
	x := openCramped(t)
	for id := range uint32(21) {
		x.expect(rules.OK, 1, sell(id, 100, 1))
	}
	require.Zero(t, x.Balance(rules.FeeAccount, usd).Available)
	x.expect(rules.InsufficientFunds, 2, sell(1, 100, 1))
	x.expect(rules.InsufficientFunds, 1, buy(99, 1, funds-crowdFee+1))
	for id := range uint32(19) {
		x.expect(rules.OK, 1, sell(21+id, 100, 1))
	}
	require.EqualValues(t, 19*crowdFee, x.Balance(rules.FeeAccount, usd).Available)
	x.expect(rules.StateFull, 1, sell(40, 100, 1))

	x.expect(rules.OK, 1, pay(2, usd, 500), withdraw(usd, 1), cancel(0))
	x.expect(rules.OK, 2, with(frame.ImmediateOrCancel, buy(1, 100, 1)))
	x.expect(rules.OK, 2, buy(2, 100, 1)) // it never rests, so it pays no fee
	require.EqualValues(t, 300, x.Balance(2, usd).Available)
	x.expect(rules.OK, 1, cancelAll(frame.AllMarkets))
	_, books, _ := x.Room()
	require.Equal(t, rules.Usage{Used: 0, Limit: 40}, books)
	x.audit()
}

func TestPricesCountAgainstTheRoomToo(t *testing.T) {
	x := openCramped(t)
	for id := range uint32(5) { // each takes eight cells or nine
		x.expect(rules.OK, 1, sell(id, uint64(id+1)<<28, 1))
	}
	x.expect(rules.StateFull, 1, sell(5, 1, 1))
}

func TestAFullKeyTableRefundsDeposits(t *testing.T) {
	x := openCramped(t)
	addKey, openAccount := frame.Op{Kind: frame.AddKey, PublicKey: goodKey()}, frame.Op{Kind: frame.OpenAccount, PublicKey: goodKey()}
	x.expect(rules.OK, 1, addKey, openAccount)
	x.expect(rules.StateFull, 1, addKey, openAccount)
	require.Equal(t, []rules.Outcome{rules.Refunded}, x.deposit(frame.DepositItem{Account: frame.NewAccount, PublicKey: goodKey(), Amount: 5}))
	x.audit()
}

func TestAFullOutboxStillLetsAForcedWithdrawalOut(t *testing.T) {
	x, one := openCramped(t), withdraw(usd, 1)
	require.Equal(t, []rules.Outcome{rules.OK, rules.OK, rules.OK, rules.StateFull}, x.do(1, one, one, one, one))
	require.Equal(t, []rules.Outcome{rules.OK, rules.StateFull}, x.apply(frame.Placed{Kind: frame.Forced, First: true, Bytes: unsigned(1, 0, one, one)}))
	x.paid = 2
	require.Equal(t, []rules.Outcome{rules.OK, rules.StateFull}, x.do(1, one, one))
	x.audit()
}

package exchange_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestADepositOpensAnAccountForNoLessThanItsFee(t *testing.T) {
	const symptom = "the key table can be filled at a discount"
	knownbug.Expect(t, knownbug.Bug{ID: "K7", Symptom: symptom}, func(t *testing.T) {
		const amount, opened = 1000, 0
		fees, setup := genesis.DefaultFees(), testSetup
		setup.Fees.OpenAccount = fees.OpenAccount
		x := openWith(t, setup)
		require.Equal(t, []exchange.Outcome{exchange.OK}, x.deposit(frame.DepositItem{Account: frame.NewAccount, PublicKey: goodKey(), Amount: amount}))
		require.GreaterOrEqual(t, fees.Ledger+fees.InboxItem+amount-x.Balance(opened, usd).Available, fees.OpenAccount, symptom)
	})
}

func TestAStolenTradingKeyCannotEmptyItsAccount(t *testing.T) {
	const symptom, owner, thief, tradingKey, cash = "the key has lost its account nearly all", 1, 2, 3, 10_000
	for name, steal := range map[string]func(x *venue){
		"by trades": func(x *venue) {
			x.do(thief, sell(0, cash, 1))
			x.do(tradingKey, buy(0, cash, 1))
		},
		"by crowd fees": func(x *venue) {
			x.do(thief, many(21, func(id uint32) frame.Op { return sell(id, cash, 1) })...)
			x.do(tradingKey, slices.Repeat([]frame.Op{buy(0, 1, 1), cancel(0)}, frame.MaxOps/2)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, knownbug.Bug{ID: "M17", Symptom: symptom}, func(t *testing.T) {
				setup := testSetup
				setup.Room = exchange.Room{NewKeys: 1, Orders: 2 * 40, CrowdFee: 100, Outbox: 1}
				x := openWith(t, setup, nil, []exchange.Holding{{Asset: usd, Amount: cash + testFees.AddKey}}, []exchange.Holding{{Asset: credit, Amount: 100}})
				x.expect(exchange.OK, owner, addKey(true))
				steal(x)
				require.Greater(t, x.Balance(owner, usd).Total(), uint64(cash/10), symptom)
			})
		})
	}
}

func TestAKeyCostsNoMoreThanWhenItWasSignedFor(t *testing.T) {
	const symptom = "the price rose after it was read"
	knownbug.Expect(t, knownbug.Bug{ID: "RU10", Symptom: symptom}, func(t *testing.T) {
		const owner, other = 2, 1
		x := fillKeys(t, exchange.Edition)
		x.expect(exchange.OK, other, pay(owner, usd, 10*testFees.AddKey))
		quoted, before := x.KeyFee(), x.Balance(owner, usd).Available
		for range 2 {
			x.expect(exchange.OK, other, slices.Repeat([]frame.Op{addKey(true)}, 128)...)
		}
		x.do(owner, addKey(false))
		require.LessOrEqual(t, before-x.Balance(owner, usd).Available, quoted, symptom)
	})
}

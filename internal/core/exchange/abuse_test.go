package exchange_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestADepositOpensAnAccountForNoLessThanItsFee(t *testing.T) {
	const symptom, amount, opened = "the key table can be filled at a discount", 1000, 0
	knownbug.Expect(t, knownbug.Bug{ID: "K7", Symptom: symptom}, func(t *testing.T) {
		fees, setup := genesis.DefaultFees(), testSetup
		setup.Fees.OpenAccount = fees.OpenAccount
		x := openWith(t, setup)
		require.Equal(t, []exchange.Outcome{exchange.OK}, x.deposit(frame.DepositItem{Account: frame.NewAccount, PublicKey: goodKey(), Amount: amount}))
		// Many deposits can share the fee of one ledger transaction.
		require.GreaterOrEqual(t, fees.InboxItem+amount-x.Balance(opened, usd).Available, fees.OpenAccount, symptom)
	})
}

func TestBalancesOfFurtherAssetsHaveAPrice(t *testing.T) {
	const symptom, payer, payee = "the state grew for nothing", 0, 1
	knownbug.Expect(t, knownbug.Bug{ID: "K7", Symptom: symptom}, func(t *testing.T) {
		setup, all := testSetup, make([]exchange.Holding, exchange.MaxAssets)
		setup.Assets = exchange.MaxAssets
		for asset := range all {
			all[asset] = exchange.Holding{Asset: uint8(asset), Amount: funds}
		}
		x := openWith(t, setup, all, all[:3])
		size := func() int {
			var snapshot bytes.Buffer
			require.NoError(t, x.host.State.WriteSnapshot(&snapshot))
			return snapshot.Len()
		}
		before := size()
		for _, held := range all[3:] {
			x.do(payer, pay(payee, held.Asset, 1))
		}
		if grown := size() - before; grown > 0 {
			require.Less(t, x.Balance(payer, usd).Total(), uint64(funds), "%s, by %d bytes", symptom, grown)
		}
	})
}

func TestAStolenTradingKeyCannotEmptyItsAccount(t *testing.T) {
	const owner, thief, tradingKey, cash, allowed = 1, 2, 3, 10_000, 250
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
			setup := testSetup
			setup.Room = exchange.Room{NewKeys: 1, Orders: 2 * 40, CrowdFee: 100, Outbox: 1}
			x := openWith(t, setup, nil, []exchange.Holding{{Asset: usd, Amount: cash + testFees.AddKey}}, []exchange.Holding{{Asset: credit, Amount: 100}})
			x.expect(exchange.OK, owner, addKey(true))
			x.expect(exchange.OK, owner, grant(tradingKey, 1, 100, allowed))
			steal(x)
			require.GreaterOrEqual(t, x.Balance(owner, usd).Total(), uint64(cash-allowed))
		})
	}
}

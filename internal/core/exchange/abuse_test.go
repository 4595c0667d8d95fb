package exchange_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/state"
)

// Nobody can be charged for a first balance of an asset, since a fill or a deposit makes one too. So the bound on the state allows for all.
func TestBalancesOfFurtherAssetsAreWithinTheWorstState(t *testing.T) {
	const accounts, cellBytes = 200, 64
	setup, all := testSetup, make([]exchange.Holding, exchange.MaxAssets)
	setup.Assets = exchange.MaxAssets
	for asset := range all {
		all[asset] = exchange.Holding{Asset: uint16(asset), Amount: funds}
	}
	x := openWith(t, setup, append([][]exchange.Holding{all}, slices.Repeat([][]exchange.Holding{all[:1]}, accounts-1)...)...)
	size := func() uint64 {
		var snapshot bytes.Buffer
		require.NoError(t, x.host.State.WriteSnapshot(&snapshot))
		return uint64(snapshot.Len())
	}
	before := size()
	for payee := range uint64(accounts - 1) {
		for _, held := range all[1:] {
			require.Equal(t, []exchange.Outcome{exchange.OK}, x.do(0, pay(payee+1, held.Asset, 1)))
		}
	}
	g := genesis.Genesis{Assets: make([]genesis.Asset, exchange.MaxAssets), ReferenceRoom: 1, Opening: genesis.Opening{Accounts: accounts}}
	require.Greater(t, size(), 3*before)
	require.LessOrEqual(t, size(), cellBytes*g.WorstCells(exchange.Room{}))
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

const (
	controlCells = state.Index(5<<state.RegionBits + 3<<32)
	earmarkHeads = controlCells + 1<<32 // which are counted at their most
)

// So they grow with added keys, and not with accounts.
func TestAnAccountWithOneKeyGetsNoCellOfSpendingControls(t *testing.T) {
	x := open(t)
	for key := range uint64(4) {
		for _, kind := range []frame.OpKind{frame.Approve, frame.UseApproval, frame.Guard, frame.Unguard} {
			require.Len(t, x.do(1, frame.Op{Kind: kind, Key: key, Amount: 1, LastBlock: 100, PublicKey: goodKey()}), 1)
		}
	}
	for key := range state.Index(x.KeyCount()) {
		require.Zero(t, *x.host.State.Get(controlCells + key))
	}
	require.NotZero(t, *openGuarded(t).host.State.Get(controlCells + 1))
}

func TestTheWorstStateAllowsForEveryRegionThatGrowsWithAccounts(t *testing.T) {
	cells := func(accounts int) (reachable, worst uint64) {
		x := openWith(t, testSetup, slices.Repeat([][]exchange.Holding{{{Amount: funds}}}, accounts)...)
		x.lanes(1)
		for _, extent := range x.Extents() {
			if extent.First != controlCells && extent.First != earmarkHeads {
				reachable += uint64(extent.End - extent.First)
			}
		}
		g := genesis.Genesis{ReferenceRoom: 1, Opening: genesis.Opening{Accounts: uint64(accounts)}} // with no assets, so that balances hide nothing
		return reachable, g.WorstCells(exchange.Room{})
	}
	reachableOfFew, worstOfFew := cells(100)
	reachable, worst := cells(500)
	require.Equal(t, reachable-reachableOfFew, worst-worstOfFew)
}

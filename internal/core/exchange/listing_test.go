package exchange_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

func (x *venue) list(item frame.ListingItem) exchange.Outcome {
	x.log.Reset()
	x.host.Apply(frame.Placed{Kind: frame.Listing, Bytes: item.Append(nil)}, true)
	return x.log.Outcomes[0]
}

// lanes lists so many assets, each with a market for usd, and returns the last of each.
func (x *venue) lanes(count int) (asset, market uint16) {
	for range count {
		assets, markets := x.Counts()
		asset, market = uint16(assets), uint16(markets)
		x.list(frame.ListingItem{Action: frame.ListAsset, Number: asset, Symbol: [16]byte{'L'}, Decimals: 2})
		x.list(frame.ListingItem{Action: frame.ListMarket, Number: market, Base: asset, Lot: 1, Tick: 1})
	}
	return asset, market
}

func TestNoHaltOrCloseStopsACancelATransferOrAWithdrawal(t *testing.T) {
	x := open(t)
	asset, market := x.lanes(1000)
	x.deposit(frame.DepositItem{Account: 1, Asset: asset, Amount: 10_000})
	x.expect(exchange.OK, 1, many(600, func(i uint32) frame.Op { return in(market, sell(i, 100, 5)) })...)
	for action, refusal := range []exchange.Outcome{frame.HaltMarket: exchange.MarketHalted, frame.CloseMarket: exchange.MarketClosed} {
		if refusal == exchange.OK {
			continue
		}
		x.list(frame.ListingItem{Action: frame.ListingAction(action), Number: market})
		id := uint32(590 + action)
		x.expect(refusal, 2, in(market, buy(1, 100, 1)))
		x.expect(refusal, 1, frame.Op{Kind: frame.Replace, Market: market, Side: frame.Sell, OrderID: id, Price: 99, Lots: 5})
		x.expect(exchange.OK, 1, frame.Op{Kind: frame.Replace, Market: market, Side: frame.Sell, OrderID: id, Price: 100, Lots: 4},
			in(market, cancel(id)), pay(2, asset, 1), withdraw(asset, 1), in(market-1, buy(id, 1, 1)))
	}
	require.Len(t, x.Orders(1, market), 600-2-511)
	require.Equal(t, exchange.MarketClosed, x.list(frame.ListingItem{Action: frame.ReopenMarket, Number: market}))
	require.Equal(t, exchange.OK, x.list(frame.ListingItem{Action: frame.CloseMarket, Number: market}))
	require.Equal(t, exchange.Balance{Asset: asset, Available: 10_000 - 4}, x.Balance(1, asset))
	x.audit()
}

func TestAnIdleLaneTakesTwoCells(t *testing.T) {
	x := open(t)
	before := x.host.State.Bytes()
	asset, _ := x.lanes(frame.MaxAssets - testSetup.Assets)
	require.Equal(t, before, x.host.State.Bytes(), "they all lie beside the counters")
	item := frame.ListingItem{Action: frame.ListAsset, Number: asset + 1}
	require.Empty(t, x.apply(frame.Placed{Kind: frame.Listing, Bytes: item.Append(nil)}))
}

func TestBalancesOfListedAssetsPayForScarceRoomAndGiveItBack(t *testing.T) {
	setup := testSetup
	setup.Room = exchange.Room{NewKeys: 1, Orders: 1, CrowdFee: 9, Outbox: 9}
	x := openWith(t, setup, []exchange.Holding{{Amount: 100}}, nil, nil, nil, nil)
	asset, _ := x.lanes(1)
	x.deposit(frame.DepositItem{Asset: asset, Amount: 100})
	x.expect(exchange.OK, 0, pay(1, asset, 1), pay(2, asset, 1), pay(3, asset, 1), pay(3, asset, 1))
	require.EqualValues(t, 100-9, x.Balance(0, usd).Available)
	x.expect(exchange.StateFull, 0, pay(4, asset, 1))
	require.Equal(t, []exchange.Outcome{exchange.Refunded}, x.deposit(frame.DepositItem{Account: 4, Asset: asset, Amount: 1}))
	x.expect(exchange.OK, 1, pay(0, asset, 1))
	x.expect(exchange.OK, 0, pay(4, asset, 1))
	x.audit()
}

func TestAProofOfListedBalancesSaysWhetherItIsWhole(t *testing.T) {
	x := open(t)
	last, _ := x.lanes(exchange.ProvedHoldings + 50)
	for asset := uint16(testSetup.Assets); asset <= last; asset++ {
		x.deposit(frame.DepositItem{Account: 1, Asset: asset, Amount: uint64(asset)})
		x.deposit(frame.DepositItem{Account: 2, Asset: last - asset%20, Amount: 1})
	}
	root, proof := x.host.State.Root(), x.ProveListed(2, 0)
	balances, whole, err := exchange.VerifyListed(root, 2, proof)
	require.NoError(t, err)
	require.True(t, whole)
	require.Len(t, balances, 20)
	require.Equal(t, "L", balances[0].Symbol)
	for i := range proof {
		_, whole, err := exchange.VerifyListed(root, 2, slices.Delete(slices.Clone(proof), i, i+1))
		require.True(t, err != nil || !whole, "without cell %d", i)
	}
	_, _, err = exchange.VerifyListed(root, 1, proof)
	require.ErrorIs(t, err, exchange.ErrBadProof)

	const lastInTheWalk = 1023
	balances, whole, err = exchange.VerifyListed(root, 1, x.ProveListed(1, lastInTheWalk))
	require.NoError(t, err)
	require.False(t, whole)
	var shown []uint64
	for _, b := range balances {
		shown = append(shown, b.Available)
	}
	require.Contains(t, shown, uint64(lastInTheWalk))
}

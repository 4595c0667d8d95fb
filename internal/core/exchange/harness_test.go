package exchange_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/tidewell/quayside/internal/core/exchange"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

const (
	usd    = 0
	credit = 1 // market 0 trades it for usd, one unit to a lot and one to a tick
	funds  = 1_000_000_000_000
)

var (
	testFees  = exchange.Fees{OpenAccount: 7, AddKey: 5, Withdrawal: 3}
	testSetup = exchange.Setup{Edition: exchange.Edition, Assets: 3, Fees: testFees, Markets: []exchange.Market{
		{Base: credit, Quote: usd, Lot: 1, Tick: 1},
		{Base: 2, Quote: usd, Lot: 1000, Tick: 10},
	}}
	goodKey = sync.OnceValue(func() [32]byte {
		return [32]byte(ed25519.NewKeyFromSeed(make([]byte, 32)).Public().(ed25519.PublicKey))
	})
)

// venue drives the rules with unsigned frames that it declares authentic.
type venue struct {
	exchange.View
	t      require.TestingT
	host   *exchange.Host
	log    exchange.Recorder // of the last frame
	paid   uint64
	height uint64
	burned uint64 // a fee for each withdrawal that was made, and the others that nobody was paid
}

func openWith(t require.TestingT, setup exchange.Setup, holdings ...[]exchange.Holding) *venue {
	var accounts []exchange.OpeningAccount
	for _, h := range holdings {
		accounts = append(accounts, exchange.OpeningAccount{PublicKey: goodKey(), Holdings: h})
	}
	store := state.New()
	_, err := exchange.Open(store, setup, slices.Values(accounts))
	require.NoError(t, err)
	x := &venue{View: exchange.NewView(store), t: t, host: exchange.NewHostOn(store, store.Writer())}
	x.host.Recorder = &x.log
	return x
}

// open returns an exchange of four accounts with funds of each asset.
func open(tb testing.TB) *venue { return openOn(tb, exchange.Edition) }

func openOn(tb testing.TB, edition uint32) *venue {
	setup := testSetup
	setup.Edition = edition
	rich := []exchange.Holding{{Asset: usd, Amount: funds}, {Asset: credit, Amount: funds}, {Asset: 2, Amount: funds}}
	return openWith(tb, setup, rich, rich, rich, rich)
}

// lastUnpriced is the last edition whose frames declare their gas, and may have turns.
const lastUnpriced = 3

// prices are what a frame declares for each step of a plain transaction.
type prices struct{ edition, transfer, order, fill, far uint32 }

func atEachPrices(t *testing.T, test func(*testing.T, prices)) {
	for _, p := range []prices{
		{lastUnpriced, exchange.TransferWork, exchange.OrderWork, exchange.FillWork, exchange.FillWork},
		{edition: exchange.Edition, transfer: 1, order: 2, fill: 4, far: 2},
	} {
		t.Run(fmt.Sprint("edition ", p.edition), func(t *testing.T) { test(t, p) })
	}
}

func unsigned(key, sequence uint64, ops ...frame.Op) []byte {
	return append(frame.AppendBody(nil, key, sequence, ops), make([]byte, frame.SignatureSize)...)
}

func sequenced(work uint32, txs ...[]byte) frame.Placed {
	return frame.Placed{Bytes: frame.AppendFrame(nil, txs, new([32]byte), work)}
}

func (x *venue) apply(p frame.Placed) []exchange.Outcome {
	x.log.Reset()
	p.Paid, p.Height = x.paid, x.height
	x.host.Apply(p, true)
	if p.Kind != frame.Deposit {
		x.burned += uint64(len(x.log.Withdrawals)) * x.Setup().Fees.Withdrawal
	}
	for i, e := range x.log.Events {
		withdraws := i+1 < len(x.log.Events) && x.log.Events[i+1].Reason == exchange.ByWithdrawal && x.log.Events[i+1].Op == e.Op
		if e.Reason == exchange.ByFee && e.Other == exchange.NoAccount && !withdraws {
			x.burned += e.Amount
		}
	}
	return slices.Clone(x.log.Outcomes)
}

func (x *venue) next(key uint64, ops ...frame.Op) []byte {
	k, _ := x.Key(key)
	return unsigned(key, k.NextSequence, ops...)
}

// do runs one transaction in a new block.
func (x *venue) do(key uint64, ops ...frame.Op) []exchange.Outcome {
	p := sequenced(frame.MaxFrameWork, x.next(key, ops...))
	p.First = true
	return x.apply(p)
}

func (x *venue) expect(want exchange.Outcome, key uint64, ops ...frame.Op) {
	for chunk := range slices.Chunk(ops, frame.MaxOps) {
		require.Equal(x.t, slices.Repeat([]exchange.Outcome{want}, len(chunk)), x.do(key, chunk...), "%+v", chunk[0])
	}
}

func (x *venue) deposit(item frame.DepositItem) []exchange.Outcome {
	return x.apply(frame.Placed{Kind: frame.Deposit, Bytes: item.Append(nil)})
}

func (x *venue) events(kind exchange.EventKind) []exchange.Event {
	return slices.DeleteFunc(slices.Clone(x.log.Events), func(e exchange.Event) bool { return e.Kind != kind })
}

// audit checks that balances and burned fees add up to the totals, and that holds and books match the open orders and earmarks.
func (x *venue) audit() {
	setup := x.Setup()
	sums := make([]uint64, setup.Assets)
	var orderLots, bookLots uint64
	for number := range x.AccountCount() {
		account, _ := x.Account(number)
		orders := x.Orders(number, frame.AllMarkets)
		require.Len(x.t, orders, account.OpenOrders)
		held := make([]uint64, setup.Assets)
		for _, o := range orders {
			if m := setup.Markets[o.Market]; o.Side == frame.Buy {
				held[m.Quote] += o.Lots * (o.Price*m.Tick + (o.Price*m.Tick*uint64(o.FeeRate)+frame.FeeScale-1)/frame.FeeScale)
			} else {
				held[m.Base] += o.Lots * m.Lot
			}
			orderLots += o.Lots
		}
		for _, e := range x.Earmarks(number, 0) {
			if e != nil && e.Payer == number {
				held[e.Asset] += e.Remaining
			}
		}
		for asset := range sums {
			b := account.Balance(uint16(asset))
			require.Equal(x.t, held[asset], b.Held)
			require.GreaterOrEqual(x.t, sums[asset]+b.Total(), max(sums[asset], b.Available), "a balance wrapped")
			sums[asset] += b.Total()
		}
	}
	for number, m := range setup.Markets {
		sums[m.Quote] += x.MarketFees(uint16(number)).Gathered
	}
	sums[exchange.FeeAsset] += x.burned
	require.Equal(x.t, x.Totals(), sums)
	for market := range uint16(len(setup.Markets)) {
		bids, asks := x.Depth(market, frame.Buy, 1<<30), x.Depth(market, frame.Sell, 1<<30)
		require.True(x.t, len(bids) == 0 || len(asks) == 0 || bids[0].Price < asks[0].Price, "the book is crossed")
		for _, level := range append(bids, asks...) {
			bookLots += level.Lots
		}
	}
	require.Equal(x.t, orderLots, bookLots)
}

func pay(to uint64, asset uint16, amount uint64) frame.Op {
	return frame.Op{Kind: frame.Transfer, Account: to, Asset: asset, Amount: amount}
}

func withdraw(asset uint16, amount uint64) frame.Op {
	return frame.Op{Kind: frame.Withdraw, PublicKey: goodKey(), Asset: asset, Amount: amount}
}

func buy(id uint32, price, lots uint64) frame.Op {
	return frame.Op{Kind: frame.PlaceOrder, Side: frame.Buy, OrderID: id, Price: price, Lots: lots}
}

func sell(id uint32, price, lots uint64) frame.Op {
	return frame.Op{Kind: frame.PlaceOrder, Side: frame.Sell, OrderID: id, Price: price, Lots: lots}
}

func with(tif frame.TimeInForce, op frame.Op) frame.Op {
	op.TimeInForce = tif
	return op
}

func in(market uint16, op frame.Op) frame.Op {
	op.Market = market
	return op
}

func cancel(id uint32) frame.Op { return frame.Op{Kind: frame.Cancel, OrderID: id} }

func cancelAll(market uint16) frame.Op { return frame.Op{Kind: frame.CancelAll, Market: market} }

func many(n int, op func(i uint32) frame.Op) []frame.Op {
	ops := make([]frame.Op, n)
	for i := range ops {
		ops[i] = op(uint32(i))
	}
	return ops
}

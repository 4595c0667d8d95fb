package exchange_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

const modelAccounts, modelAssets = 5, 12

// model is the exchange with no trees: one list of orders, oldest first, and scans.
type model struct {
	markets []exchange.Market
	owned   [modelAccounts][modelAssets]uint64
	orders  []exchange.Order
}

func (m *model) stake(o exchange.Order) (asset uint16, amount uint64) {
	market := m.markets[o.Market]
	if o.Side == frame.Buy {
		return market.Quote, o.Lots * o.Price * market.Tick
	}
	return market.Base, o.Lots * market.Lot
}

func (m *model) covers(account uint64, asset uint16, amount uint64) bool {
	for _, o := range m.orders {
		if a, held := m.stake(o); o.Account == account && a == asset {
			amount += held
		}
	}
	return amount <= m.owned[account][asset]
}

func (m *model) move(from, to uint64, asset uint16, amount uint64) {
	m.owned[from][asset] -= amount
	m.owned[to][asset] += amount
}

func (m *model) apply(account uint64, op frame.Op) exchange.Outcome {
	named := slices.IndexFunc(m.orders, func(o exchange.Order) bool {
		return o.Account == account && o.Market == op.Market && o.ID == op.OrderID
	})
	switch {
	case op.Kind == frame.Transfer && !m.covers(account, op.Asset, op.Amount):
		return exchange.InsufficientFunds
	case op.Kind == frame.Transfer:
		m.move(account, op.Account, op.Asset, op.Amount)
	case op.Kind == frame.CancelAll:
		m.orders = slices.DeleteFunc(m.orders, func(o exchange.Order) bool {
			return o.Account == account && (op.Market == o.Market || op.Market == frame.AllMarkets)
		})
	case op.Kind == frame.Cancel && named < 0:
		return exchange.NoSuchOrder
	case op.Kind == frame.Cancel:
		m.orders = slices.Delete(m.orders, named, named+1)
	case named >= 0:
		return exchange.DuplicateOrder
	default:
		return m.place(op.TimeInForce, exchange.Order{
			Account: account, Market: op.Market, ID: op.OrderID, Side: op.Side, Price: op.Price, Lots: op.Lots, PlacedLots: op.Lots,
		})
	}
	return exchange.OK
}

func (m *model) bestMatch(taker exchange.Order) int {
	best, limit := -1, taker.Price
	for i, o := range m.orders {
		better := o.Side == frame.Sell && o.Price < limit || o.Side == frame.Buy && o.Price > limit
		if o.Market == taker.Market && o.Side != taker.Side && (better || best < 0 && o.Price == limit) {
			best, limit = i, o.Price
		}
	}
	return best
}

func (m *model) place(tif frame.TimeInForce, taker exchange.Order) exchange.Outcome {
	if asset, amount := m.stake(taker); !m.covers(taker.Account, asset, amount) {
		return exchange.InsufficientFunds
	}
	for i := m.bestMatch(taker); i >= 0 && taker.Lots > 0; i = m.bestMatch(taker) {
		if tif == frame.PostOnly {
			return exchange.WouldCross
		}
		maker := &m.orders[i]
		if maker.Account != taker.Account {
			trade := *maker
			trade.Lots = min(maker.Lots, taker.Lots)
			asset, amount := m.stake(trade)
			m.move(maker.Account, taker.Account, asset, amount)
			trade.Side = taker.Side
			asset, amount = m.stake(trade)
			m.move(taker.Account, maker.Account, asset, amount)
			maker.Lots, taker.Lots = maker.Lots-trade.Lots, taker.Lots-trade.Lots
		}
		if maker.Account == taker.Account || maker.Lots == 0 {
			m.orders = slices.Delete(m.orders, i, i+1)
		}
	}
	switch {
	case tif == frame.ImmediateOrCancel && taker.Lots == taker.PlacedLots:
		return exchange.Unfilled
	case tif != frame.ImmediateOrCancel && taker.Lots > 0:
		m.orders = append(m.orders, taker)
	}
	return exchange.OK
}

// randomOp draws prices and ids that share digits, so that the trees branch at every depth.
func randomOp(random *rand.Rand, markets int) frame.Op {
	market := uint16(random.IntN(markets) >> random.IntN(6))
	id := random.Uint32N(12) << (4 * random.IntN(8))
	switch roll := random.IntN(1000); {
	case roll < 1:
		return cancelAll(frame.AllMarkets)
	case roll < 10:
		return cancelAll(market)
	case roll < 100:
		return pay(random.Uint64N(modelAccounts), uint16(random.IntN(modelAssets)), 1+random.Uint64N(1<<random.IntN(40)))
	case roll < 400:
		return in(market, cancel(id))
	}
	op := in(market, buy(id, (1+random.Uint64N(15))<<(4*random.IntN(8))+random.Uint64N(2), 1+random.Uint64N(12)))
	op.Side, op.TimeInForce = frame.Side(random.IntN(2)), frame.TimeInForce(random.IntN(3))
	return op
}

// feed is what a reader of events alone believes.
type feed struct {
	owned  [modelAccounts][modelAssets]uint64
	levels map[[3]uint64]uint64 // by market, side and price
}

func (f *feed) follow(t *testing.T, e exchange.Event) {
	level := [3]uint64{uint64(e.Market), uint64(e.Side), e.Price}
	change, now := e.Amount, uint64(0)
	if e.Kind != exchange.Credited && e.Kind != exchange.Rested {
		change = -change
	}
	if e.Kind == exchange.Credited || e.Kind == exchange.Debited {
		f.owned[e.Account][e.Asset] += change
		now = f.owned[e.Account][e.Asset]
	} else if f.levels[level] += change; f.levels[level] == 0 {
		delete(f.levels, level)
	} else {
		now = f.levels[level]
	}
	if now != e.After {
		t.Fatalf("%+v does not add up to %d", e, now)
	}
}

func (m *model) compare(t *testing.T, x *venue, f *feed) {
	levels := map[[3]uint64]uint64{}
	for market := range uint16(len(m.markets)) {
		for _, side := range []frame.Side{frame.Buy, frame.Sell} {
			for _, level := range x.Depth(market, side, 1000) {
				levels[[3]uint64{uint64(market), uint64(side), level.Price}] = level.Lots
			}
		}
	}
	require.Equal(t, levels, f.levels)
	require.Equal(t, m.owned, f.owned)

	got := []exchange.Order{}
	for account := range uint64(modelAccounts) {
		for asset := range uint16(modelAssets) {
			require.Equal(t, m.owned[account][asset], x.Balance(account, asset).Total())
		}
		for market := range uint16(len(m.markets)) {
			got = append(got, x.Orders(account, market)...)
		}
	}
	want := append([]exchange.Order{}, m.orders...)
	slices.SortFunc(want, func(a, b exchange.Order) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.Market, b.Market), cmp.Compare(a.ID, b.ID))
	})
	require.Equal(t, want, got)
	for _, o := range want {
		found, _ := x.Order(o.Account, o.Market, o.ID)
		require.Equal(t, o, found)
	}
	x.audit()
}

func newModel(t *testing.T, random *rand.Rand) (*model, *venue) {
	m := new(model)
	for range 1 + random.IntN(40) {
		base := uint16(random.IntN(modelAssets))
		quote := (base + 1 + uint16(random.IntN(modelAssets-1))) % modelAssets
		m.markets = append(m.markets, exchange.Market{Base: base, Quote: quote, Lot: 1 + random.Uint64N(9), Tick: 1 + random.Uint64N(3)})
	}
	holdings := make([][]exchange.Holding, modelAccounts)
	for account := range modelAccounts - 1 {
		for asset := range uint16(modelAssets) {
			m.owned[account][asset] = random.Uint64N(1 << (10 + random.IntN(50)))
			holdings[account] = append(holdings[account], exchange.Holding{Asset: asset, Amount: m.owned[account][asset]})
		}
	}
	return m, openWith(t, exchange.Setup{Edition: random.Uint32N(exchange.Edition + 1), Assets: modelAssets, Markets: m.markets}, holdings...)
}

// The rules must agree with the model, their events must add up to the state,
// and a frame that declares just the work that ExecuteTx saw must do the same.
func TestAgainstANaiveModel(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			m, x := newModel(t, random)
			f := &feed{owned: m.owned, levels: map[[3]uint64]uint64{}}
			sequencer := exchange.NewHost(x.host.State.Clone())
			sequencer.Recorder = &exchange.Recorder{NoEvents: true}
			for round := range 1500 {
				account := random.Uint64N(modelAccounts)
				ops := many(1+random.IntN(8), func(uint32) frame.Op { return randomOp(random, len(m.markets)) })
				data := x.next(account, ops...)
				tx, err := frame.ParseTx(data)
				require.NoError(t, err)
				sequencer.ExecuteTx(&tx, 0)
				work := exchange.WorkToDeclare(sequencer.Recorder, &tx.Entry, &sequencer.Recorder.Txs[round])
				for i, got := range x.apply(sequenced(work, data)) {
					require.Equal(t, m.apply(account, ops[i]), got, "round %d: %+v", round, ops[i])
				}
				for _, e := range x.log.Events {
					f.follow(t, e)
				}
				if round%100 == 99 {
					m.compare(t, x, f)
				}
			}
			require.Equal(t, sequencer.State.Root(), x.host.State.Root())
			for account := range uint64(modelAccounts) {
				x.expect(exchange.OK, account, cancelAll(frame.AllMarkets))
			}
			_, live := x.BookCells()
			require.Zero(t, live)
		})
	}
}

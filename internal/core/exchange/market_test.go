package exchange_test

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// crowd is accounts that share the roots of their orders, as on a very large chain. Key n signs for the nth.
var crowd = []uint64{0, 1, 2, 1 + 1<<18, 1 + 2<<18, 1 + 1<<20, 1 + 3<<20, 1 + 1<<24, 2 + 1<<24}

// crowdMarkets have their bits in an account's own cell, and outside it.
var crowdMarkets = []uint16{0, 1, 31, 32, 254}

func (x *venue) put(index state.Index, offset int, value uint64) {
	cell := *x.host.State.Get(index)
	binary.LittleEndian.PutUint32(cell[offset:], uint32(value))
	x.host.State.Set(index, &cell)
}

func openCrowd(t *testing.T, edition uint32) *venue {
	setup := testSetup
	setup.Edition, setup.Markets = edition, slices.Repeat(testSetup.Markets[:1], exchange.MaxMarkets)
	x := openWith(t, setup, make([][]exchange.Holding, len(crowd))...)
	x.put(exchange.CountersCell, 0, exchange.MaxAccounts)
	x.put(exchange.CountersCell, 8, exchange.MaxAccounts)
	for key, account := range crowd {
		x.put(state.At(1, uint64(key)), 48, account)
		x.deposit(frame.DepositItem{Account: account, Asset: usd, Amount: 1 << 50})
		x.deposit(frame.DepositItem{Account: account, Asset: credit, Amount: 1 << 20})
	}
	return x
}

// crowdOp mostly rests orders, so that the tries grow deep and the sweeps long.
func crowdOp(random *rand.Rand) frame.Op {
	market := crowdMarkets[random.IntN(1+random.IntN(len(crowdMarkets)))]
	digits := func() uint32 { return random.Uint32N(16)<<(4*random.IntN(8)) | random.Uint32N(3)<<(4*random.IntN(8)) }
	side := frame.Side(random.IntN(2))
	op := in(market, buy(digits(), uint64(digits()/2), 1+random.Uint64N(5)))
	switch roll := random.IntN(2000); {
	case roll < 1:
		return cancelAll(frame.AllMarkets)
	case roll < 5:
		return cancelAll(market)
	case roll < 600:
		return in(market, cancel(digits()))
	case roll < 700:
		op.Side, op.TimeInForce, op.Lots = side, frame.TimeInForce(random.IntN(3)), 1+random.Uint64N(1<<random.IntN(9))
		op.Price = exchange.MaxPrice>>(31*side) - random.Uint64N(2)
	case side == frame.Sell:
		op.Side, op.Price = side, op.Price+1<<31
	}
	return op
}

// byOrder forgets the order in which a cancel-all removes, which is the one thing that the books differ in.
func byOrder(events []exchange.Event) []exchange.Event {
	for i := range events {
		events[i].After = 0
	}
	slices.SortFunc(events, func(a, b exchange.Event) int {
		return cmp.Or(cmp.Compare(a.Market, b.Market), cmp.Compare(a.OrderID, b.OrderID))
	})
	return events
}

func requireSameBooks(t *testing.T, want, got *venue) {
	t.Helper()
	for _, account := range crowd {
		require.Equal(t, want.Orders(account, frame.AllMarkets), got.Orders(account, frame.AllMarkets))
		before, _ := want.Account(account)
		after, _ := got.Account(account)
		require.Equal(t, before, after)
	}
	for _, market := range crowdMarkets {
		for side := range frame.Side(2) {
			all := want.Depth(market, side, 1<<30)
			require.Equal(t, all, got.Depth(market, side, 1<<30))
			for i := 1; i < len(all); i++ {
				justWorse := uint32(all[i-1].Price) - 1 + 2*uint32(side)
				require.Equal(t, all[i:i+1], want.DepthFrom(market, side, justWorse, 1))
				require.Equal(t, all[i:i+1], got.DepthFrom(market, side, justWorse, 1))
			}
		}
	}
}

// tradeAlike sends both the same random operations, and requires the same outcomes and events.
func tradeAlike(t *testing.T, random *rand.Rand, count int, want, got *venue) {
	for range count {
		key, op := random.Uint64N(uint64(len(crowd))), crowdOp(random)
		require.Equal(t, want.do(key, op), got.do(key, op), "%+v", op)
		if op.Kind == frame.CancelAll {
			require.Equal(t, byOrder(want.log.Events), byOrder(got.log.Events))
		} else if !slices.Equal(want.log.Events, got.log.Events) {
			require.Equal(t, want.log.Events, got.log.Events, "%+v", op)
		}
		require.Equal(t, want.log.Txs[0].Work+got.surcharge(), got.log.Txs[0].Work)
	}
	requireSameBooks(t, want, got)
}

// surcharge returns the work that the last operation owes for the price at which it rested.
func (x *venue) surcharge() uint32 {
	for _, e := range x.events(exchange.Rested) {
		best := x.Depth(e.Market, e.Side, 1)[0].Price
		if x.Edition() >= 1 && (e.After == e.Amount || max(best, e.Price)-min(best, e.Price) > exchange.NearTicks) {
			return exchange.FillWork
		}
	}
	return 0
}

func FuzzOwnBooksAgreeWithSharedOnes(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		shared, own := openCrowd(t, 0), openCrowd(t, 1)
		require.True(t, !own.SharesBooks() && shared.SharesBooks())
		tradeAlike(t, rand.New(rand.NewPCG(seed, 0)), 12_000, shared, own)
		for key := range crowd {
			own.expect(exchange.OK, uint64(key), cancelAll(frame.AllMarkets))
		}
		_, live := own.BookCells()
		require.Zero(t, live)
	})
}

func TestCancelAllGoesByMarketAndThenID(t *testing.T) {
	x := openCrowd(t, 1)
	x.expect(exchange.OK, 1, in(254, sell(1, 9, 1)), in(32, sell(700, 9, 1)), in(32, sell(5, 9, 1)), sell(1<<31, 9, 1))
	work := uint32(exchange.BaseWork + 2*exchange.CancelWork)
	require.Equal(t, []exchange.Outcome{exchange.More}, x.apply(sequenced(work, x.next(1, cancelAll(frame.AllMarkets)))))
	left := x.Orders(1, frame.AllMarkets)
	require.Len(t, left, 2)
	require.Equal(t, []uint32{700, 1}, []uint32{left[0].ID, left[1].ID})
}

func TestAPageOfOrdersStartsAnywhereAndReadsLittle(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	shared, own := openCrowd(t, 0), openCrowd(t, 1)
	tradeAlike(t, random, 5000, shared, own)
	for range 2000 {
		account, from, limit := crowd[random.IntN(len(crowd))], crowdOp(random), random.IntN(9)
		want := slices.DeleteFunc(own.Orders(account, frame.AllMarkets), func(o exchange.Order) bool {
			return o.Market < from.Market || o.Market == from.Market && o.ID < from.OrderID
		})
		for _, x := range []*venue{shared, own} {
			got := x.OrdersFrom(account, frame.AllMarkets, from.Market, from.OrderID, limit)
			require.True(t, slices.Equal(want[:min(limit, len(want))], got), "from %+v: %+v", from, got)
		}
	}

	x, reads := open(t), 0
	x.expect(exchange.OK, 1, many(20_000, func(id uint32) frame.Op { return sell(id, 9, 1) })...)
	x.host.State.Watch(func(state.Index) { reads++ })
	require.EqualValues(t, 12_345, x.OrdersFrom(1, frame.AllMarkets, 0, 12_345, 10)[0].ID)
	require.Less(t, reads, 50)
}

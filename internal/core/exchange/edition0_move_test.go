package exchange_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

func (x *venue) requireNoSharedBooks() {
	const orderRegion, bookRegion = 4, 5
	for offset := range uint64(1 << 16) {
		if *x.host.State.Get(state.At(orderRegion, offset)) != (state.Cell{}) || *x.host.State.Get(state.At(bookRegion, offset)) != (state.Cell{}) {
			require.Fail(x.t, "the shared books are not erased", "at %d", offset)
		}
	}
}

func (x *venue) cancelEverything(key uint64) {
	for outcome := exchange.More; outcome == exchange.More; {
		outcome = x.do(key, cancelAll(frame.AllMarkets))[0]
	}
}

// One chain moves and its twin stays. The fills that follow show that time priority came along.
func FuzzMovedBooksTradeAsTheyWouldHave(f *testing.F) {
	f.Add(uint64(1))
	f.Add(uint64(2))
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		stays, moves := openCrowd(t, 0), openCrowd(t, 0)
		tradeAlike(t, random, 3000, stays, moves)
		for id := range uint32(9000) { // long queues, which lie scattered in cells that were freed
			key, op := random.Uint64N(uint64(len(crowd))), sell(1<<30+id, 1<<31+random.Uint64N(4), 1)
			if id%3 == 0 {
				op = cancel(1<<30 + id - 1)
			}
			require.Equal(t, stays.do(key, op), moves.do(key, op))
		}
		frames := 0
		for before := (state.Cell{1}); before != (state.Cell{}); before, frames = *moves.host.State.Get(exchange.MoveCell), frames+1 {
			moves.upgrade(0)
			requireSameBooks(t, stays, moves)
		}
		require.Greater(t, frames, 2)
		require.False(t, moves.SharesBooks())
		moves.requireNoSharedBooks()

		root := moves.host.State.Root()
		moves.upgrade(0)
		require.Equal(t, root, moves.host.State.Root(), "a frame too many changes nothing")
		tradeAlike(t, random, 5000, stays, moves)
		for key := range crowd {
			moves.cancelEverything(uint64(key))
		}
		_, live := moves.BookCells()
		require.Zero(t, live, "each account knows its markets")
	})
}

func TestFullBooksMoveInTheFramesThatTheLedgerGivesThem(t *testing.T) {
	setup := testSetup
	for _, room := range []uint32{1, 2390, 2400, 12_000} {
		setup.Edition, setup.Room = 0, exchange.Room{Orders: room, Outbox: 1}
		x := openWith(t, setup, []exchange.Holding{{Asset: credit, Amount: funds}})
		// First the prices fill the room, and then the orders.
		for _, price := range []func(id uint32) uint64{func(id uint32) uint64 { return uint64(id+1) << 16 }, func(uint32) uint64 { return 1 }} {
			x.cancelEverything(0)
			for id, outcome := uint32(0), exchange.OK; outcome == exchange.OK; id++ {
				outcome = x.do(0, sell(id, price(id), 1))[0]
			}
		}
		orders := x.Orders(0, frame.AllMarkets)
		require.Len(t, orders, int(room))
		for range exchange.MoveFrames(room) {
			x.upgrade(0)
		}
		require.False(t, x.SharesBooks())
		require.Zero(t, *x.host.State.Get(exchange.MoveCell))
		require.Equal(t, orders, x.Orders(0, frame.AllMarkets))
		_, books, _ := x.Room()
		require.Equal(t, exchange.Usage{Used: uint64(room), Limit: 2 * uint64(room)}, books)
		x.audit()
	}
}

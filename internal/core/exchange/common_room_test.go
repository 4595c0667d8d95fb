package exchange_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
)

const bidders, bidderMoney = 20, 1 << 40

func openLanes(t require.TestingT, room exchange.Room) (_ *venue, lastMarket uint16) {
	setup := testSetup
	setup.Room = room
	x := openWith(t, setup, slices.Repeat([][]exchange.Holding{{{Amount: bidderMoney}}}, bidders)...)
	_, lastMarket = x.lanes(exchange.Groups)
	return x, lastMarket
}

// fillBook rests bids, with ids from first on, until a market is full. It returns how many rested.
func (x *venue) fillBook(market uint16, first uint32) int {
	for sent := 0; ; sent += bidders {
		bids := many(bidders, func(i uint32) frame.Op { return in(market, buy(first+uint32(sent)+i, 1+uint64(sent%999), 1)) })
		if i := slices.IndexFunc(x.do(uint64(sent/bidders%bidders), bids...), func(o exchange.Outcome) bool { return o != exchange.OK }); i >= 0 {
			require.Equal(x.t, exchange.StateFull, x.log.Outcomes[i])
			return sent + i
		}
	}
}

func TestABusyLaneTakesTheReserveAndLeavesOthersTheirOwnRoom(t *testing.T) {
	const share, own, reserve, fee = 64, 48, 256, 7
	x, busy := openLanes(t, exchange.Room{Orders: exchange.Groups * share, CrowdFee: fee, Outbox: 1})
	require.Equal(t, own+reserve, x.fillBook(busy, 0))
	require.EqualValues(t, fee*(own+reserve-share/2-1), x.burned, "growth makes no place free")
	for other := range uint16(exchange.Groups - 1) {
		require.Equal(t, own, x.fillBook(busy-1-other, 0))
	}

	raise := frame.UpgradeItem{Image: machine.ImageHash(), DayBlocks: 1, ReferenceRoom: 1, Orders: 2 * exchange.Groups * share}
	x.apply(frame.Placed{Kind: frame.Upgrade, Bytes: raise.Append(nil)})
	var more int
	for lane := range uint16(exchange.Groups) {
		more += x.fillBook(busy-lane, 1000)
	}
	require.Equal(t, exchange.Groups*share, more)
	x.audit()
}

// BenchmarkDeepestLane fills one listed market under the default room, and closes it.
func BenchmarkDeepestLane(b *testing.B) {
	for b.Loop() {
		x, busy := openLanes(b, exchange.DefaultRoom())
		orders := x.fillBook(busy, 0)
		require.Greater(b, orders, 1_000_000)
		b.ReportMetric(float64(orders), "orders")
		b.ReportMetric(float64(x.host.State.Bytes()), "state-bytes")
		for outcome := exchange.More; outcome == exchange.More; {
			outcome = x.list(frame.ListingItem{Action: frame.CloseMarket, Number: busy})
		}
		require.Empty(b, x.Depth(busy, frame.Buy, 1))
		x.audit()
	}
}

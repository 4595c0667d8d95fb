package machine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// moveAll runs the frames of a move both ways, and returns the steps of each.
func (x *venue) moveAll(t *testing.T, room uint32) (steps []uint32) {
	x.reopen()
	item := frame.UpgradeItem{Image: Editions()[1].Hash(), DayBlocks: 1, ReferenceRoom: 1}
	for range exchange.MoveFrames(room) {
		x.add(frame.Placed{Kind: frame.Upgrade, Height: 1, Bytes: item.Append(nil)}, true)
	}
	require.False(t, exchange.NewView(x.host.State).SharesBooks())
	frames, _ := x.replay(t)
	for _, f := range frames {
		steps = append(steps, f.end.Steps)
		agree(t, f.run, f.end.Steps/2)
	}
	t.Log(steps)
	return steps
}

func TestHeaviestMovesFitTheStepLimit(t *testing.T) { // faults V7, X3
	const room, slack = 40_000, 2 << 20
	open := func() *venue {
		setup := setupOf(0)
		setup.Room.Orders, setup.Room.CrowdFee = room, 0
		setup.Markets = slices.Repeat(setup.Markets[:1], exchange.MaxMarkets)
		return newExchangeWith(setup, slices.Repeat([][32]byte{publicKey(0)}, makersFrom))
	}
	t.Run("each order at the bottom of both its tries", func(t *testing.T) {
		t.Parallel()
		x, ops := open(), []frame.Op(nil)
		x.buryInOwnBooks(0)
		x.flank(0xeeeee000)
		for n := range uint32(8192) {
			// These spend few of a fork's branches, and the last ones.
			low := n&7 | n>>3&7<<4 | n>>6&7<<8 | n>>9<<12
			ops = append(ops, buy(low^0xfff, uint64(0xeeee0000|low^0xfff)))
		}
		x.forced(0, ops)
		require.Less(t, slices.Max(x.moveAll(t, room)), uint32(lastStep-slack))
	})
	t.Run("passes that fill a frame", func(t *testing.T) {
		t.Parallel()
		x := open()
		for account := range uint64(room/frame.MaxOps - 1) {
			x.forced(account, fill(frame.MaxOps, func(n int) frame.Op {
				return frame.Op{Kind: frame.PlaceOrder, Market: exchange.MaxMarkets - 1, OrderID: uint32(n), Price: 1, Lots: 1}
			})[0])
		}
		require.Less(t, slices.Max(x.moveAll(t, room)), uint32(lastStep-slack))
	})
}

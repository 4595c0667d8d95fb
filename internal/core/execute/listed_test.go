package execute

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Each account has a unit or two of many listed assets, and both sides of every trade are listed. So one turn makes and frees
// holdings at all depths of their indexes, and a cell that one account frees is another's a moment later.
func TestATurnMakesAndFreesHoldingsInTheCellsThatSingleFramesDo(t *testing.T) {
	const accounts, lanes, founding = 40, 24, 2
	for seed := range uint64(6) {
		n := rand.New(rand.NewPCG(seed, 2)).Uint64N
		setup := exchange.Setup{Edition: lastWithTurns, Assets: founding, Width: 4, Room: exchange.Room{Orders: 1 << 14, CrowdFee: 1, Outbox: 1}}
		v := newVenue(t, setup, slices.Repeat([]uint64{1 << 20}, accounts))
		x := newTwin(v)
		list := func(item frame.ListingItem) {
			v.add(frame.Placed{Kind: frame.Listing, First: true, Bytes: item.Append(nil)}, true)
		}
		for lane := range uint16(lanes) {
			list(frame.ListingItem{Action: frame.ListAsset, Number: founding + lane})
		}
		for lane := range uint16(lanes) {
			list(frame.ListingItem{Action: frame.ListMarket, Number: lane, Base: founding + lane, Quote: founding + (lane+1)%lanes, Lot: 1, Tick: 1})
		}
		emptied := 0
		for range 12 {
			for range accounts * lanes / 16 {
				item := frame.DepositItem{Account: n(accounts), Asset: founding + uint16(n(lanes)), Amount: 1}
				v.add(frame.Placed{Kind: frame.Deposit, Bytes: item.Append(nil)}, true)
			}
			for range 1 + n(4) {
				txs := make([][]byte, frame.MaxSignatures)
				for i := range txs {
					op := frame.Op{Kind: frame.PlaceOrder, Market: uint16(n(lanes)), Side: frame.Side(n(2)), OrderID: uint32(n(1 << 20)), Price: 1, Lots: 1}
					txs[i] = v.tx(n(accounts), op)
				}
				v.add(withTurn(t, exchange.SpreadOf(setup), txs, frame.Turn{Txs: len(txs)}, slices.Repeat([]uint32{exchange.FillWork}, len(txs)), frame.MaxFrameWork), true)
			}
			x.catchUp(t, v)
		}
		for _, e := range x.record.Events {
			if e.Kind == exchange.Debited && e.After == 0 {
				emptied++
			}
		}
		require.Greater(t, emptied, 500)
	}
}

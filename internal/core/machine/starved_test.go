package machine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// A long sweep shares the cost of its start and its end among its orders. One that can pay for a single order cannot.
func TestHeaviestSweepsThatRunOutOfWorkKeepToTheCeilings(t *testing.T) { // GM900
	for name, markets := range map[string][]uint16{
		"one order":    {1<<8 | 1<<4},
		"one group":    {1<<8 | 1<<4, 2<<8 | 1<<4, 3<<8 | 1<<4},
		"three groups": {1<<8 | 1<<4, 2<<8 | 1<<4 | 7, 3<<8 | 1<<4 | 15},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := withListed()
			key := x.addBot(0)
			for _, market := range markets {
				order := inMarket(market, buy(0xeeeeeeee, 5))
				order.LastBlock = 1 << 20
				x.host.Apply(listing(frame.ListingItem{Action: frame.SetFees, Number: market, MakerFee: frame.MaxFeeRate}), true)
				x.forced(0, []frame.Op{inMarket(market, grantOf(key))})
				x.forced(key, []frame.Op{order})
			}
			x.host.NewBlock()
			x.host.NewBlock()
			for orders := range uint32(len(markets) + 1) {
				did := x.weighOnLaterEditions(t, [][]frame.Op{{{Kind: frame.RevokeKey, Key: key}}}, 0, exchange.BaseWork+orders*exchange.FillWork)
				require.Equal(t, []exchange.Outcome{exchange.More}, did.Outcomes)
				require.EqualValues(t, exchange.BaseWork+orders*exchange.FillWork, did.Txs[0].Work)
			}
		})
	}
}

// The way to the next price is a whole search unless that is one tick on.
func TestHeaviestLooksAtScatteredPricesKeepToTheCeilings(t *testing.T) { // GM900
	for _, ended := range []bool{false, true} {
		t.Run(fmt.Sprint("ended: ", ended), func(t *testing.T) {
			t.Parallel()
			x, makers := everyTermAt(false, func(maker uint64) uint64 { return maker/2<<8 | maker%2<<3 | 1 })
			for _, maker := range makers {
				if ended {
					x.forced(maker, []frame.Op{{Kind: frame.CancelAfter, LastBlock: 1}})
				}
			}
			x.height = 2
			order := frame.Op{Kind: frame.PlaceOrder, TimeInForce: frame.FillOrKill, Price: 1 << 16, Lots: everyTermOrders, AtMarket: ended}
			did := x.weighOnLaterEditions(t, [][]frame.Op{{order}}, 0, frame.MaxFrameWork)
			require.Greater(t, did.Txs[0].Work, uint32(2*everyTermOrders*3))
		})
	}
}

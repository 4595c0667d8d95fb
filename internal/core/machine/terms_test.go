package machine

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// Since walks are stretched, the dearest steps need no deep state. They need every branch, which these orders take: each has a grant,
// a fee, a last block and a price of its own, its owner's sweep is under way, and its trade empties one balance and opens another.
const everyTermOrders = 40

func everyTerm(listed bool) (x *venue, makers []uint64) {
	return everyTermAt(listed, func(maker uint64) uint64 { return maker })
}

func everyTermAt(listed bool, price func(maker uint64) uint64) (x *venue, makers []uint64) {
	if x = heavyVenue(); listed {
		x = withListed()
	}
	x.chargeFees()
	makers = first(everyTermOrders + 1)[1:]
	for _, maker := range makers {
		view := exchange.NewView(x.host.State)
		x.forced(maker, []frame.Op{
			{Kind: frame.Transfer, Account: makersFrom, Asset: 6, Amount: view.Balance(maker, 6).Available - 1},
			{Kind: frame.Transfer, Account: makersFrom, Asset: 3, Amount: view.Balance(maker, 3).Available},
		})
	}
	x.deepGrants(first(everyTermOrders + 1)...)
	for _, maker := range makers {
		order := sell(0, price(maker))
		order.LastBlock = math.MaxUint32
		x.forced(maker, []frame.Op{order})
		x.underWay(maker)
	}
	x.keepAll(heavyAccounts)
	x.host.NewBlock()
	return x, makers
}

func TestHeaviestStepsWithEveryTermKeepToTheCeilings(t *testing.T) { // GM900
	taker := func(tif frame.TimeInForce, lots uint64) frame.Op {
		return frame.Op{Kind: frame.PlaceOrder, TimeInForce: tif, Price: everyTermOrders, Lots: lots, AtMarket: !tif.Rests(), Slippage: frame.SlippageScale}
	}
	each := func(makers []uint64, op frame.Op) [][]frame.Op {
		return append([][]frame.Op{{{Kind: frame.CancelAll}}}, slices.Repeat([][]frame.Op{{op}}, len(makers))...)
	}
	for name, txs := range map[string]func(makers []uint64) [][]frame.Op{
		"fills":          func([]uint64) [][]frame.Op { return [][]frame.Op{{taker(frame.GoodTillCancelled, everyTermOrders)}} },
		"one fill":       func([]uint64) [][]frame.Op { return [][]frame.Op{{taker(frame.ImmediateOrCancel, 1)}} },
		"a fill or kill": func([]uint64) [][]frame.Op { return [][]frame.Op{{taker(frame.FillOrKill, 1)}} },
		"cancels":        func(m []uint64) [][]frame.Op { return each(m, frame.Op{Kind: frame.Cancel}) },
		"cancel-alls":    func(m []uint64) [][]frame.Op { return each(m, frame.Op{Kind: frame.CancelAll}) },
		"everywhere":     func(m []uint64) [][]frame.Op { return each(m, cancelEverywhere) },
		"replacements":   func(m []uint64) [][]frame.Op { return each(m, replacing(sell(0, 0), dear)) },
	} {
		for _, listed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", listed: ", listed), func(t *testing.T) {
				t.Parallel()
				x, makers := everyTerm(listed)
				const listedCell, holdings = 5, 8
				x.put(state.At(0, listedCell), holdings, 3*exchange.DefaultRoom().Orders) // so that room for balances is crowded
				for _, maker := range makers {
					x.cancelling(maker, frame.MaxMarkets-1)
				}
				x.cancelling(0, deepMarket) // which its order lifts, if that can rest
				did := x.weighOnLaterEditions(t, txs(makers), 0, frame.MaxFrameWork)
				require.Equal(t, []exchange.Outcome{exchange.OK}, slices.Compact(did.Outcomes))
				require.NotEmpty(t, did.Events)
			})
		}
	}
}

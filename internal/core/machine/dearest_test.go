package machine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Each order is alone in its market and at its price, and has a grant, a last block and a fee to give back.
func TestHeaviestCancelAllOfOrdersWithEveryTermFitsTheStepLimit(t *testing.T) {
	x := withListed()
	for account := range uint64(fullTxs) {
		x.bury(account)
		key := x.addBot(account)
		for n := range uint16(frame.TxWork / exchange.CancelWork) {
			order, limit := buy(0xeeeeeeee, 0x66666666-account<<30), grantOf(key)
			order.Market, order.LastBlock = n*exchange.Groups, 1 // the group in which the account is buried
			limit.Market = order.Market
			x.host.Apply(listing(frame.ListingItem{Action: frame.SetFees, Number: order.Market, MakerFee: frame.MaxFeeRate}), true)
			var others []frame.Op
			for digit := range 8 {
				others = append(others, buy(uint32(digit), order.Price-1<<(4*digit)))
				others[digit].Market = order.Market
			}
			x.forced(makersFrom+account, others)
			x.forced(account, []frame.Op{limit})
			x.forced(key, []frame.Op{order})
		}
	}
	x.host.NewBlock()
	full, idle, did := x.weigh(t, slices.Repeat([][]frame.Op{{cancelEverywhere}}, fullTxs), 0)
	require.Equal(t, []exchange.Outcome{exchange.More}, slices.Compact(did.Outcomes))
	requireFits(t, full, idle)
}

// A market order that finds too little pays for no look and no fill.
func TestHeaviestRefusedMarketOrdersFitTheStepLimit(t *testing.T) {
	x := withListed()
	x.chargeFees()
	for account := range uint64(frame.MaxSignatures) {
		x.bury(account)
	}
	x.deepGrants(first(frame.MaxSignatures)...)
	x.forced(makersFrom, []frame.Op{sell(0, 100)})
	x.host.NewBlock()
	order := sweep
	order.TimeInForce, order.AtMarket = frame.FillOrKill, true
	txs := fill(1, always(order))
	full, idle, did := x.weighWith(t, txs, 0, uint32(len(txs))*exchange.OrderWork)
	require.Equal(t, []exchange.Outcome{exchange.CutShort}, slices.Compact(did.Outcomes))
	requireFits(t, full, idle)
}

package machine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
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

// In a listed market, with both rooms crowded, such an order takes more than its work times [exchange.UnitInstructions].
// It fits only since its bytes leave some of the overhead unused. So this runs a whole frame, and fills the rest with what has expired.
func TestHeaviestFrameOfOrdersInAListedMarketFitsTheStepLimit(t *testing.T) {
	const accounts, price = 19, 2 // so that an id and a price each take one byte
	x, book := withListed(), []frame.Op{sell(8, price), buy(9, price-1)}
	x.chargeFees()
	for digit := range 8 {
		book = append(book, sell(uint32(digit), price+1<<(4*digit)))
	}
	x.forced(makersFrom-1, book)
	txs := make([][]frame.Op, accounts)
	for n := range frame.MaxFrameWork / exchange.OrderWork {
		txs[n%accounts] = append(txs[n%accounts], sell(uint32(16+n/accounts), price))
	}
	for account := range uint64(accounts) {
		x.bury(account)
	}
	x.deepGrants(first(accounts)...)
	x.keepAll(accounts)
	x.host.NewBlock()
	x.host.NewBlock()
	const listedCell, holdings, poolCell, orders = 5, 8, 32, 52
	x.put(state.At(0, listedCell), holdings, 3*exchange.DefaultRoom().Orders)
	x.put(state.At(0, poolCell), orders, exchange.DefaultRoom().Orders/exchange.Groups/2+1)
	x.reopen()

	var signed [][]byte
	size := frame.Overhead
	add := func(lastBlock uint64, ops []frame.Op) bool {
		tx := frame.SignExpiring(seeded.PrivateKey(1, 0), testChain, frame.DomainSequenced, uint64(len(signed)), 0, lastBlock, ops)
		if size += frame.PostedSize(tx); size <= frame.MaxFrameSize {
			signed = append(signed, tx)
		}
		return size <= frame.MaxFrameSize
	}
	for _, ops := range txs {
		require.True(t, add(0, ops))
	}
	for add(1, slices.Repeat([]frame.Op{cancelEverywhere}, frame.MaxOps)) {
	}
	p := frame.Placed{First: true, Height: 2, Bytes: aggregate(signed, slices.Repeat([][32]byte{publicKey(0)}, len(signed)), frame.MaxFrameWork)}
	x.frames = []frame.Placed{p}
	runs, did := x.replay(t) // which requires that it ends in time
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.Expired}, slices.Compact(did.Outcomes))
	require.EqualValues(t, frame.MaxFrameWork, runs[0].work)

	const rights, revoked = 56, 1 << 8
	x.host = exchange.NewHost(x.opening)
	for key := range uint64(accounts) {
		x.put(state.At(1, key), rights, revoked)
	}
	steps, overhead := runs[0].end.Steps, x.runAlone(t, p).end.Steps
	t.Logf("%d instructions of %d: %d of overhead, and %d a unit", steps, lastStep, overhead, (steps-overhead)/frame.MaxFrameWork)
}

package machine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

var cancelEverywhere = frame.Op{Kind: frame.CancelAll, Market: frame.AllMarkets}

func withAllMarkets(edition uint32) *venue {
	setup := setupOf(edition)
	setup.Markets = slices.Repeat(setup.Markets[:1], exchange.MaxMarkets)
	return newExchangeWith(setup, slices.Repeat([][32]byte{publicKey(0)}, heavyAccounts))
}

// The start of a cancel-all is the cheapest step, and in edition 1 it looks at every word of its owner's presence.
func TestHeaviestCancelAllsAmongAllMarketsFitTheStepLimit(t *testing.T) {
	for edition := range uint32(exchange.Edition + 1) {
		t.Run(fmt.Sprint("empty, in edition ", edition), func(t *testing.T) {
			full, idle, _ := withAllMarkets(edition).weigh(t, fill(frame.MaxOps, always(cancelEverywhere)), 0)
			requireFits(t, full, idle)
		})
	}
	t.Run("each order in the last market of its word", func(t *testing.T) {
		x, txs := withAllMarkets(lastUnpriced), fill(1, always(cancelEverywhere))
		for account := range uint64(len(txs)) {
			for _, market := range []uint16{31, 63, 95} {
				x.forced(account, []frame.Op{{Kind: frame.PlaceOrder, Market: market, Price: spread(int(account)), Lots: 1}})
			}
		}
		full, idle, _ := x.weigh(t, txs, 0)
		requireFits(t, full, idle)
	})
}

// A cancel-all that cannot pay for an order has paid one unit, and a frame with no spare work can be full of them.
func TestHeaviestStarvedCancelAllsFitTheStepLimit(t *testing.T) {
	for name, spare := range map[string]uint32{"by their frame": 0, "by their transaction's allowance": frame.TxWork} {
		t.Run(name, func(t *testing.T) {
			x, txs := withAllMarkets(lastUnpriced), fill(frame.MaxOps, always(cancelEverywhere))
			for account := range uint64(len(txs)) {
				var ops []frame.Op
				for digit := range 9 { // the lowest id is at the bottom of its trie, in the last market
					ops = append(ops, sell(0xeeeeeeee|uint32(uint64(1)<<(4*digit)), dear))
					ops[digit].Market = exchange.MaxMarkets - 1
				}
				x.forced(account, ops)
			}
			if spare > 0 {
				txs = txs[:1]
				for id := range uint32(frame.TxWork / exchange.CancelWork) {
					op := sell(id, dear)
					op.Market = exchange.MaxMarkets - 1
					x.forced(0, []frame.Op{op})
				}
			}
			x.height = 1
			full, idle, did := x.weighWith(t, txs, 0, uint32(len(txs))*frame.MaxOps+spare)
			require.Equal(t, []exchange.Outcome{exchange.More}, slices.Compact(did.Outcomes))
			requireFits(t, full, idle)
		})
	}
}

// What has expired needs no work, so it can fill the bytes that the dearest work leaves.
func TestHeaviestFrameOfExpiredOperationsFitsTheOverhead(t *testing.T) {
	x := withAllMarkets(lastUnpriced)
	var txs [][]byte
	for size := frame.Overhead; ; {
		tx := frame.SignExpiring(seeded.PrivateKey(1, 0), testChain, frame.DomainSequenced, uint64(len(txs)), 0, 1, slices.Repeat([]frame.Op{cancelEverywhere}, frame.MaxOps))
		if size += frame.PostedSize(tx); size > frame.MaxFrameSize {
			break
		}
		txs = append(txs, tx)
	}
	x.add(frame.Placed{Height: 2, Bytes: aggregate(txs, slices.Repeat([][32]byte{publicKey(0)}, len(txs)), 0)}, true)
	frames, did := x.replay(t)
	require.Equal(t, []exchange.Outcome{exchange.Expired}, slices.Compact(did.Outcomes))
	t.Log(frames[0].end.Steps, "instructions, of", maxOverhead)
	require.LessOrEqual(t, frames[0].end.Steps, uint32(maxOverhead))
}

// Resting at a price that has a queue costs the least work, and may still search three tries to the bottom.
func TestHeaviestOrdersThatJoinAQueueFitTheStepLimit(t *testing.T) {
	const price = 0xeeeeeeee
	withKeys := func(used uint32) exchange.Room {
		room := crowded(used)
		room.NewKeys = frame.MaxSignatures
		return room
	}
	for _, granted := range []bool{false, true} {
		t.Run(fmt.Sprint("under grants: ", granted), func(t *testing.T) {
			x, txs := squeezed(withKeys, func(x *venue) [][]frame.Op {
				var ops []frame.Op
				x.chargeFees()
				for digit := range 8 { // they are all worse, so the price is the best
					ops = append(ops, buy(uint32(digit), price-1<<(4*digit)))
				}
				x.forced(makersFrom-1, append(ops, buy(8, price)))
				txs := fill(1, always(buy(0, price)))
				for account := range uint64(len(txs)) {
					x.bury(account)
				}
				if granted {
					x.deepGrants(first(uint64(len(txs)))...)
					x.keepAll(uint64(len(txs)))
					x.host.NewBlock()
				}
				return txs
			})
			full, idle, did := x.weigh(t, txs, 0)
			require.Equal(t, []exchange.Outcome{exchange.OK}, slices.Compact(did.Outcomes))
			require.EqualValues(t, len(txs)*exchange.OrderWork, full.work)
			requireFits(t, full, idle)
		})
	}
}

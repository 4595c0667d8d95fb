package machine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

const testCrowdFee, testMarkets = 5, 2

// A squeeze gives the room in which a state, whose books use that much, takes another path.
type squeeze func(used uint32) exchange.Room

func crowded(used uint32) exchange.Room {
	return exchange.Room{Orders: testMarkets * (2*used - 1), CrowdFee: testCrowdFee, Outbox: 1}
}

func filled(used uint32) exchange.Room {
	return exchange.Room{Orders: testMarkets * max(used, 1), CrowdFee: testCrowdFee, Outbox: 1}
}

// squeezed prepares a state twice: once to learn how much room it takes, and then in the room given.
func squeezed(room squeeze, prepare func(*venue) [][]frame.Op) (*venue, [][]frame.Op) {
	x := heavyVenue()
	prepare(x)
	_, books, _ := exchange.NewView(x.host.State).Room()
	x = heavyVenueIn(room(uint32(books.Used)))
	return x, prepare(x)
}

// loneOrders each rest at the bottom of both their tries, in cells that must be taken from the free lists.
func loneOrders(x *venue) [][]frame.Op {
	txs := x.deepBids()
	for n, ops := range txs {
		x.forced(uint64(n), ops)
	}
	for n := range txs {
		x.forced(uint64(n), []frame.Op{{Kind: frame.Cancel}})
	}
	return txs
}

func TestHeaviestFramesInCrowdedBooksFitTheStepLimit(t *testing.T) { // faults V7, X3
	for name, prepare := range map[string]func(*venue) [][]frame.Op{
		"resting orders at the bottom of a tree": heavyFrames["resting orders at the bottom of a tree"],
		"single fills that then rest":            heavyFrames["single fills that then rest"],
		"lone orders in freed cells":             loneOrders,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x, txs := squeezed(crowded, prepare)
			full, idle, did := x.weigh(t, txs, 0)
			fees := slices.DeleteFunc(did.Events, func(e exchange.Event) bool {
				return e.Kind != exchange.Debited || e.Reason != exchange.ByFee || e.Amount != testCrowdFee
			})
			require.Len(t, fees, len(txs), "each order pays the crowd fee")
			requireFits(t, full, idle)
		})
	}
}

func TestHeaviestFramesInAFullStateFitTheStepLimit(t *testing.T) { // faults V7, X3
	for _, name := range []string{"resting orders at the bottom of a tree", "withdrawals", "new accounts", "new keys"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x, txs := squeezed(filled, heavyFrames[name])
			full, idle, did := x.weigh(t, txs, 0)
			require.Contains(t, did.Outcomes, exchange.StateFull)
			requireFits(t, full, idle)
		})
	}
}

func TestHeaviestWithdrawalsWhileTheOutboxDrainsFitTheStepLimit(t *testing.T) { // faults V7, X3
	const waiting = 1000
	room := exchange.DefaultRoom()
	room.Outbox = waiting
	x := newExchangeIn(room, slices.Repeat([][32]byte{publicKey(0)}, frame.MaxSignatures))
	txs := heavyFrames["withdrawals"](x)
	x.forced(0, slices.Repeat(txs[0][:1], waiting))
	full, idle, did := x.weigh(t, txs, waiting)
	require.Equal(t, []exchange.Outcome{exchange.OK}, slices.Compact(did.Outcomes), "each clears two paid cells, and so finds room")
	requireFits(t, full, idle)
}

func TestHeaviestTransfersToNewWalletsFitTheStepLimit(t *testing.T) { // faults V7, X3
	const senders = 16
	store, key := state.New(), publicKey(0)
	must(exchange.Open(store, exchange.Setup{Edition: lastUnpriced, Assets: testAssets}, func(yield func(exchange.OpeningAccount) bool) {
		for n := range heavyAccounts {
			holdings := []exchange.Holding{{Asset: 1, Amount: 1}, {Asset: 2, Amount: 1}}
			if n < senders {
				holdings = append(holdings, exchange.Holding{Asset: 7, Amount: frame.MaxOps})
			}
			yield(exchange.OpeningAccount{PublicKey: key, Holdings: holdings})
		}
	}))
	x := &venue{host: exchange.NewHost(store)}
	full, idle, did := x.weigh(t, fill(frame.MaxOps, func(n int) frame.Op {
		return frame.Op{Kind: frame.Transfer, Asset: 7, Account: uint64(senders + n), Amount: 1}
	}), 0)
	require.Equal(t, []exchange.Outcome{exchange.OK}, slices.Compact(did.Outcomes))
	requireFits(t, full, idle)
}

package machine

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// forked puts each bit of n in a digit of its own. So whichever of such keys goes, it leaves a fork with one link.
func forked(n uint64) (key uint64) {
	for bit := range 6 {
		key |= n >> bit & 1 * 15 << (4 * bit)
	}
	return key
}

const forkedBids = 64

// bidsWithEveryTerm returns a venue in which each bid is the best in its turn, and holds a fee. Its maker's wallet has no place for the base.
func bidsWithEveryTerm(makerOf func(n uint64) uint64) *venue {
	x := heavyVenue()
	x.chargeFees()
	x.deepGrants(first(forkedBids + 1)...)
	for n := range uint64(forkedBids) {
		maker := makerOf(n)
		order := buy(uint32(forked(n)), 1<<25-1-forked(n))
		order.LastBlock = math.MaxUint32
		x.forced(maker, []frame.Op{order})
		x.forced(maker, []frame.Op{buy(1<<31, 1)}) // so that it has a fork above it
		x.cancelling(maker, frame.MaxMarkets-1)
		const wallet, base = 4, 6
		x.put(state.At(3, uint64(binary.LittleEndian.Uint32(x.host.State.Get(state.At(2, maker))[wallet:]))), base/4*4, 0)
	}
	x.keepAll(heavyAccounts)
	x.host.NewBlock()
	return x
}

// At a price of 2 this took 2,574 steps a unit.
func TestHeaviestPlainCancelAllOfBidsKeepsToTheCeilings(t *testing.T) {
	x := bidsWithEveryTerm(func(uint64) uint64 { return 1 })
	did := x.weighOnLaterEditions(t, slices.Repeat([][]frame.Op{{{Kind: frame.CancelAll}}}, 2), 0, frame.MaxFrameWork)
	require.EqualValues(t, exchange.BaseWork+(forkedBids+1)*exchange.RemovalPrice, did.Txs[1].Work)
}

// At a price of 3 this used 31 cells a unit.
func TestHeaviestPlainFillsOfBidsKeepToTheCeilings(t *testing.T) {
	x := bidsWithEveryTerm(func(n uint64) uint64 { return 1 + n })
	taker := frame.Op{Kind: frame.PlaceOrder, Side: frame.Sell, TimeInForce: frame.ImmediateOrCancel, Price: 1, Lots: forkedBids}
	did := x.weighOnLaterEditions(t, [][]frame.Op{{taker}}, 0, frame.MaxFrameWork)
	require.EqualValues(t, exchange.OrderWork+forkedBids*exchange.FillPrice, did.Txs[0].Work)
}

// It costs one unit, and an owner's looks at the key twice.
func TestHeaviestRevocationByAnOwnerKeepsToTheCeilings(t *testing.T) {
	const ownerFlags = (1<<6 | 3) << 16
	x := heavyVenue()
	key := x.addBot(0)
	x.forced(0, []frame.Op{grantOf(key), sell(0, 5)})
	x.keepAll(key + 1)
	x.put(state.At(5, 0), 8, uint32(key+1))
	x.put(state.At(1, 0), keyRights, ownerFlags)
	x.host.NewBlock()
	did := x.weighOnLaterEditions(t, [][]frame.Op{{{Kind: frame.RevokeKey, Key: key}}}, 0, exchange.BaseWork)
	require.Equal(t, []exchange.Outcome{exchange.More}, did.Outcomes)
	require.NotEmpty(t, did.Events)
}

// A fee is due for the balance that it opens, and it empties the payer's.
func TestHeaviestPayingKeysTransferOfAListedAssetKeepsToTheCeilings(t *testing.T) {
	const asset, listedCell, holdings = 6 + 3<<12, 5, 8
	x := withListed()
	upgrade := frame.UpgradeItem{Image: OfEdition(frame.ControlsEdition).Hash(), DayBlocks: 1, ReferenceRoom: 1}
	x.host.Apply(frame.Placed{Kind: frame.Upgrade, Bytes: upgrade.Append(nil)}, true)
	x.host.Apply(depositOf(0, asset, 1), true)
	added := exchange.NewView(x.host.State).KeyCount()
	x.forced(0, []frame.Op{{Kind: frame.AddPayingKey, PublicKey: publicKey(0), Asset: asset, Amount: 1, Lots: 1 << 40}})
	x.host.State.Set(state.At(1, 0), x.host.State.Get(state.At(1, added)))
	x.host.State.Set(state.At(5, 3<<32), x.host.State.Get(state.At(5, 3<<32+added)))
	x.put(state.At(0, listedCell), holdings, 3*exchange.DefaultRoom().Orders)
	x.host.NewBlock()
	did := x.weighOnLaterEditions(t, [][]frame.Op{{{Kind: frame.Transfer, Account: 1, Asset: asset, Amount: 1}}}, 0, exchange.TransferWork)
	require.Equal(t, []exchange.Outcome{exchange.OK}, did.Outcomes)
}

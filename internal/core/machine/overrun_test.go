package machine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

const (
	overrunTraders  = 9
	overrunAccounts = 0xfff // so that the traders' keys start at 0x1000
	overrunPrice    = 2
	// The markets of the frame's orders have numbers of one byte, and are not the first of their groups.
	overrunFrom, overrunTo = exchange.Groups, 255
)

func inMarket(market uint16, op frame.Op) frame.Op {
	op.Market = market
	return op
}

// crowdedListings makes its state by frames alone. Its room is small, so that they crowd it.
func crowdedListings(edition uint32) *venue {
	const maker = overrunTraders
	setup, store := setupOf(edition), state.New()
	setup.Assets, setup.Markets, setup.Room.Orders = 1, nil, 12_800
	account := exchange.OpeningAccount{PublicKey: publicKey(0), Holdings: []exchange.Holding{{Amount: 1 << 48}}}
	must(exchange.Open(store, setup, slices.Values(slices.Repeat([]exchange.OpeningAccount{account}, overrunAccounts))))
	x := &venue{host: exchange.NewHost(store)}
	for number := range uint16(frame.MaxAssets) {
		x.host.Apply(listing(frame.ListingItem{Action: frame.ListAsset, Number: number}), true)
	}
	for number := range uint16(1<<12 + exchange.Groups) {
		x.host.Apply(listing(frame.ListingItem{Action: frame.ListMarket, Number: number, Base: 6, Quote: 3, Lot: 1, Tick: 1}), true)
		x.host.Apply(listing(frame.ListingItem{Action: frame.SetFees, Number: number, MakerFee: frame.MaxFeeRate, TakerFee: frame.MaxFeeRate}), true)
	}
	for account := range uint64(overrunAccounts / 2) {
		for _, asset := range []uint16{6, 3} {
			for _, above := range []uint16{1 << 13, 4, 1 << 4, 1 << 6, 1 << 8, 1 << 10, 1 << 12, 0} {
				x.host.Apply(depositOf(account, asset+above, 1<<48), true)
			}
		}
	}
	for market := uint16(overrunFrom); market < overrunTo; market++ {
		x.forced(maker, []frame.Op{inMarket(market, sell(8, overrunPrice)), inMarket(market, buy(9, overrunPrice-1))})
		for digit := range 8 {
			x.forced(maker, []frame.Op{inMarket(market, sell(uint32(digit), overrunPrice+1<<(4*digit)))})
		}
	}
	grantAll := func(account, key uint64) {
		for market := uint16(overrunFrom); market < overrunTo; market++ {
			x.forced(account, []frame.Op{inMarket(market, grantOf(key))})
		}
	}
	grantAll(maker, x.addBot(maker))
	for account := range uint64(overrunTraders) {
		grantAll(account, x.addBot(account))
		for group := range uint16(exchange.Groups) {
			// A first order in a later market of the group is compared with the least of these, at the far end of eight forks.
			ops := []frame.Op{inMarket(group, sell(0xeeeeeeee, dear)), inMarket(group+1<<8, sell(0, dear)), inMarket(group+1<<12, sell(0, dear))}
			for digit := range 8 {
				ops = append(ops, inMarket(group, sell(0xeeeeeeee+1<<(4*digit), dear)))
			}
			x.forced(account, ops)
		}
	}
	for key := uint64(0); key < 0x1100; {
		if key = x.addBot(maker); key == 0x1010 || key == 0x1100 {
			grantAll(maker, key)
		}
	}
	x.host.NewBlock()
	x.reopen()
	return x
}

// firstOrders is a frame of that much work in orders, and then of an expired operation up to so many bytes.
func firstOrders(work int, filler frame.OpKind, bytes int) frame.Placed {
	var signed [][]byte
	size := frame.Overhead
	add := func(key, lastBlock uint64, ops []frame.Op, limit int) bool {
		tx := frame.SignExpiring(seeded.PrivateKey(1, 0), testChain, frame.DomainSequenced, key, 0, lastBlock, ops)
		if size+frame.PostedSize(tx) > limit {
			return false
		}
		size, signed = size+frame.PostedSize(tx), append(signed, tx)
		return true
	}
	for trader := range overrunTraders {
		var ops []frame.Op
		for n := trader; n < work/exchange.OrderWork; n += overrunTraders {
			ops = append(ops, inMarket(uint16(overrunFrom+n/overrunTraders), sell(0, overrunPrice)))
		}
		add(uint64(overrunAccounts+1+trader), 0, ops, frame.MaxFrameSize)
	}
	for count := frame.MaxOps; count > 0; {
		if !add(uint64(len(signed)), 1, slices.Repeat([]frame.Op{{Kind: filler}}, count), bytes) {
			count--
		}
	}
	return frame.Placed{First: true, Height: 2, Bytes: aggregate(signed, slices.Repeat([][32]byte{publicKey(0)}, len(signed)), uint32(work))}
}

// An expired operation costs no gas, and one of a single byte takes the most instructions for its size.
func TestHeaviestOrdersBesideExpiredOperationsOfOneByteFitTheStepLimit(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "GM900", Symptom: "ran out of steps"}, func(t *testing.T) {
		x := crowdedListings(lastUnpriced)
		for _, bytes := range []int{12 << 10, 14 << 10, frame.MaxFrameSize} {
			x.frames = []frame.Placed{firstOrders(frame.MaxFrameWork, frame.RevokeOtherKeys, bytes)}
			runs, did := x.replay(t) // which requires that it ends in time
			require.Equal(t, []exchange.Outcome{exchange.OK, exchange.Expired}, slices.Compact(did.Outcomes))
			require.EqualValues(t, frame.MaxFrameWork, runs[0].work)
			t.Logf("%d bytes take %d instructions of %d", len(x.frames[0].Bytes), runs[0].end.Steps, lastStep)
		}
	})
}

func TestHeaviestFrameThatASequencerPacksLeavesATenthOfTheSteps(t *testing.T) { // GM900
	x := crowdedListings(lastUnpriced)
	x.frames = []frame.Placed{firstOrders(frame.SafeFrameWork, frame.RevokeOtherKeys, frame.MaxFrameSize)}
	runs, did := x.replay(t)
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.Expired}, slices.Compact(did.Outcomes))
	require.EqualValues(t, frame.SafeFrameWork, runs[0].work)
	require.Less(t, runs[0].end.Steps, uint32(lastStep/10*9))
	t.Logf("%d instructions of %d", runs[0].end.Steps, lastStep)
}

// Edition 4 skips the frame that overran. The fullest that it runs has orders alone, or gives up some for their bytes in expired operations.
func TestHeaviestOrdersBesideExpiredOperationsLeaveHalfOfTheStepsFromEdition4(t *testing.T) { // GM900
	x := crowdedListings(exchange.Edition)
	x.frames = []frame.Placed{
		firstOrders(frame.MaxFrameWork, frame.RevokeOtherKeys, frame.MaxFrameSize), firstOrders(frame.SafeFrameWork, frame.Unguard, frame.MaxFrameSize),
	}
	runs, _ := x.replay(t)
	for _, run := range runs {
		require.Equal(t, exchange.Malformed, run.verdict)
		require.Less(t, run.end.Steps, uint32(lastStep/2))
	}

	for _, c := range []struct{ orders, bytes int }{{frame.SafeFrameWork, 0}, {frame.SafeFrameWork / 2, 8 << 10}} {
		p := firstOrders(c.orders, frame.CancelAll, c.bytes)
		p.Bytes = withWork(p.Bytes, frame.MaxFrameWork)
		run := x.runAlone(t, p)
		require.EqualValues(t, c.orders, run.work)
		require.Less(t, run.end.Steps, uint32(lastStep/2))
		t.Logf("%d instructions of %d, and %d cells", run.end.Steps, lastStep, run.run.frame.State.Len())
	}
}

func TestAFrameOfEdition4DoesNoMoreThanItsSafeWorkWhateverItDeclares(t *testing.T) { // GM900
	x := newExchangeWith(setupOf(exchange.Edition), slices.Repeat([][32]byte{publicKey(0)}, fullTxs))
	x.ownOrders(fullTxs, frame.TxWork/exchange.CancelWork)
	x.reopen()
	run := x.runAlone(t, frame.Placed{First: true, Bytes: oneKeyFrame(0, slices.Repeat([][]frame.Op{{cancelEverywhere}}, fullTxs))})
	require.InDelta(t, frame.SafeFrameWork-exchange.CancelWork/2, run.work, exchange.CancelWork/2)
}

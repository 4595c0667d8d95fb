package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// crowdedDeeds returns a world with room for two deeds, which bob has filled with false ones, and spare ones in lots of one.
func crowdedDeeds(t *testing.T, edits ...func(*genesis.Genesis)) *world {
	w := newWorld(t, edits...)
	w.block()
	w.shrinkDeeds()
	w.sellFalsely(2)
	return w
}

func (w *world) shrinkDeeds() {
	w.sold.room, w.sold.lot, w.follower.sold.room, w.follower.sold.lot = 2, 1, 2, 1
}

// sellFalsely has bob sell himself withdrawals that do not exist, one to a block.
func (w *world) sellFalsely(count int) {
	for range count {
		w.block(w.purchase(bob, w.sale(bob, 1<<30+w.height, 100, 1)))
	}
}

func TestFalseDeedsLeaveRoomForATrueSale(t *testing.T) { // GM91
	w, store := crowdedDeeds(t), outbox(100)
	fee := int64(PurchaseFee(w.Fees().Ledger, 1))
	require.Len(t, w.block(w.purchase(alice, w.sale(pauper, 0, 100, 90))).Bought, 1)
	require.Equal(t, -fee-16, w.gain(alice, usd))
	w.restart()
	w.shrinkDeeds()
	require.EqualValues(t, 32, w.follower.Pledge())

	w.finalize(store.Root())
	w.block(w.sign(bob, payout(store, 0, 1)))
	require.Equal(t, -fee, w.gain(alice, usd), "the pledge comes back")
	require.EqualValues(t, 10, w.gain(alice, teu))
	require.NoError(t, w.CheckMoney())
}

func TestFalseSpareDeedsDoubleInCostAndLoseTheirPledges(t *testing.T) {
	w, store := crowdedDeeds(t), outbox(100)
	w.sellFalsely(3)
	burned := w.Burned()
	w.finalize(store.Root())
	w.block(w.sign(bob, payout(store, 0, 1)))
	require.EqualValues(t, 16+32+64, w.Burned()-burned)
	require.Zero(t, w.Pledge())
	require.NoError(t, w.CheckMoney())
}

func TestEveryPurchaseOfABlockPledgesWhatItsPlanTookItFor(t *testing.T) {
	w := crowdedDeeds(t)
	fee := PurchaseFee(w.Fees().Ledger, 1)
	w.block(w.sign(carol, &Send{To: addressOf(alice), Amount: wealth - w.Fees().Ledger - fee - 16}))
	first, second := w.purchase(alice, w.sale(pauper, 0, 100, 90)), w.purchase(carol, w.sale(pauper, 1, 100, 90))
	require.Len(t, w.block(first, second).Bought, 2)
	require.Zero(t, w.Balance(addressOf(carol), usd))

	w.block(w.sign(bob, &Send{Sequence: w.Sequence(addressOf(bob)), To: addressOf(carol), Amount: fee + w.Pledge() - 1}))
	w.refuses(ErrFunds, w.purchase(carol, w.sale(pauper, 2, 100, 90)))
}

func TestUnderEdition2FalseDeedsLeaveRoomForATrueSale(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "GM91", Symptom: "true sales"}, func(t *testing.T) {
		w := crowdedDeeds(t, editionTwo)
		require.Len(t, w.block(w.purchase(alice, w.sale(pauper, 0, 100, 90))).Bought, 1, "true sales")
	})
}

func TestASaleWithNoRoomForItsDeedIsPassedOver(t *testing.T) {
	spent, old := crowdedDeeds(t), crowdedDeeds(t, editionTwo)
	spent.sellFalsely(spareLots)
	for _, w := range []*world{spent, old} {
		require.Empty(t, w.block(w.purchase(alice, w.sale(pauper, 0, 100, 90))).Bought)
		require.Zero(t, w.gain(alice, teu))
		require.EqualValues(t, PurchaseFee(w.Fees().Ledger, 1), -w.gain(alice, usd))
	}
}

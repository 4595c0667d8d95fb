package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/state"
)

// Alice is the admin, and Bob issues all that she lists.
func withAdmin(g *genesis.Genesis) { g.Admin = addressOf(alice) }

func newAsset(number int, symbol string) genesis.Listing {
	return genesis.Listing{Action: frame.ListAsset, Number: uint16(number), Asset: genesis.Asset{Symbol: symbol, Supply: 1000, Issuer: addressOf(bob)}}
}

func newMarket(number uint16, name string, base uint16) genesis.Listing {
	return genesis.Listing{Action: frame.ListMarket, Number: number, Market: genesis.Market{Name: name, Base: base, Lot: 1, Tick: 1}}
}

func (w *world) listing(changes ...genesis.Listing) []byte {
	return w.sign(alice, &List{Sequence: w.Sequence(addressOf(alice)), Changes: changes})
}

func (w *world) moreAssets(count int) []byte {
	var changes []genesis.Listing
	for number := len(w.Catalog().Assets); len(changes) < count; number++ {
		changes = append(changes, newAsset(number, fmt.Sprint("A", number)))
	}
	return w.listing(changes...)
}

func supply(sequence uint64, asset uint16, amount uint64, redeem bool) *Supply {
	return &Supply{wallet.Supply{Sequence: sequence, Asset: asset, Amount: amount}, redeem}
}

func TestAListedAssetIsIssuedDepositedPaidAndRedeemed(t *testing.T) {
	for _, asset := range []uint16{2, 127, 128, 254, 255, 256, 511} {
		w := newWorld(t, withAdmin)
		w.block(w.moreAssets(510))
		w.block(w.listing(newMarket(0, "LANE-USD", asset)), w.sign(bob, supply(0, asset, 1000, false)))
		deposit := w.sign(bob, &Inbox{Sequence: 1, Deposits: []Deposit{{Asset: asset, Amount: 600}, {Asset: asset, Amount: 1}}, Forced: w.forced(0, 1).Forced})
		require.Equal(t, 3, InboxItemsOf(deposit))
		e := w.block(deposit, w.listing(genesis.Listing{Action: frame.CloseMarket}))
		var item frame.DepositItem
		require.True(t, item.Decode(e.Inbox[firstOf(e.Inbox, frame.Deposit)].Bytes))
		require.Equal(t, asset, item.Asset)
		w.restart()

		store, paid := state.New(), frame.Withdrawal{To: addressOf(bob), Asset: asset, Amount: 600}
		store.Set(state.Outbox, new(state.Cell(paid.Cell())))
		w.finalize(store.Root())
		require.False(t, w.block(w.sign(pauper, payout(store, 0, 1))).Payments[0].Void)
		w.refuses(ErrFunds, w.sign(bob, supply(2, asset, 1000, true)))
		w.block(w.sign(bob, supply(2, asset, 999, true)))
		require.EqualValues(t, 1, w.Outstanding(asset))
		require.EqualValues(t, 3, w.Sequence(addressOf(bob)))
		require.Zero(t, w.ReserveOf(addressOf(bob)))
		w.restart()
		w.block()
	}
}

func firstOf(items []InboxItem, kind frame.Kind) (at int) {
	for items[at].Kind != kind {
		at++
	}
	return at
}

func TestTheCatalogRefusesWhatCouldMislead(t *testing.T) {
	w := newWorld(t, withAdmin)
	first := w.listing(newAsset(2, "SHA-OSL-1-11"), newMarket(0, "OSL-USD", 2), newMarket(1, "TEU-USD", teu), genesis.Listing{Action: frame.CloseMarket, Number: 1})
	require.Len(t, w.block(first).Inbox, InboxItemsOf(first))
	unissued := newAsset(3, "NEW")
	unissued.Asset.Issuer = Address{}
	for _, bad := range []genesis.Listing{
		newAsset(3, "USD"), newAsset(3, "U-SD"), newAsset(3, "SHA-0SL-1-11"), newAsset(3, "SHA-OSI-11-1"), newAsset(3, "=1+1"), newAsset(3, "UЅD"),
		newAsset(2, "NEW"), newAsset(4, "NEW"), unissued,
		newMarket(2, "teu/usd", teu), newMarket(2, "NEW", usd), newMarket(2, "NEW", 3), newMarket(1, "NEW", teu),
		{Action: frame.ReopenMarket, Number: 1}, {Action: frame.HaltMarket, Number: 1}, {Action: frame.HaltMarket, Number: 2},
		{Action: frame.SetFees, TakerFee: frame.MaxFeeRate + 1}, {Action: 7},
	} {
		w.refuses(ErrListing, w.listing(genesis.Listing{Action: frame.HaltMarket}, bad))
	}
	w.refuses(ErrNotAdmin, w.sign(bob, &List{Changes: []genesis.Listing{newAsset(3, "NEW")}}))
	w.refuses(ErrMalformed, w.listing())
	require.Equal(t, frame.Open, w.Catalog().Markets[0].Status)
}

func TestOnlyItsIssuerIssuesAnAssetAndOnlyUpToItsSupply(t *testing.T) {
	w := newWorld(t, withAdmin)
	w.block(w.moreAssets(1))
	w.refuses(ErrNotIssuer, w.sign(alice, supply(1, 2, 1, false)))
	w.refuses(ErrNotIssuer, w.sign(bob, supply(0, usd, 1, false)))
	w.refuses(ErrNotIssuer, w.sign(bob, supply(0, teu, 1, true)))
	w.rejects(ErrSupply, w.sign(bob, supply(0, 2, 600, false)), w.sign(bob, supply(1, 2, 401, false)))
	w.block(w.sign(bob, supply(0, 2, 600, false)), w.sign(bob, supply(1, 2, 400, false)))
	w.refuses(ErrSupply, w.sign(bob, supply(2, 2, 1, false)))

	w.refuses(ErrListing, w.decree(Decree{Action: SetIssuer, Asset: usd, Appointee: addressOf(bob)}, 7))
	w.block(w.decree(Decree{Action: SetIssuer, Asset: teu, Appointee: addressOf(bob)}, 5))
	w.block(w.sign(bob, supply(2, teu, wealth, true)))
	require.EqualValues(t, 2*wealth+opening, w.Outstanding(teu))
	w.restart()

	g := testGenesis()
	g.Assets[usd].Issuer = addressOf(bob)
	require.ErrorIs(t, g.Validate(), genesis.ErrBondIssuer)
}

func TestADecreeReplacesTheAdminAndAnIssuerAtOnce(t *testing.T) {
	w := newWorld(t)
	w.refuses(ErrNotAdmin, w.moreAssets(1))
	w.block(w.decree(Decree{Action: SetAdmin, Appointee: addressOf(alice)}, 5))
	w.block(w.moreAssets(1))

	thief := w.moreAssets(1)
	w.block(thief, w.decree(Decree{Serial: 1, Action: SetAdmin, Appointee: addressOf(carol)}, 5))
	w.refuses(ErrNotAdmin, thief)
	thief = w.sign(bob, supply(0, 2, 5, false))
	w.block(thief, w.decree(Decree{Serial: 2, Action: ReplaceIssuer, Replaced: addressOf(bob), Appointee: addressOf(carol)}, 5))
	w.refuses(ErrNotIssuer, thief)
	require.Len(t, w.Catalog().Assets, 3)
	require.Zero(t, w.Outstanding(2))
	w.restart()
	require.Equal(t, w.Catalog(), w.follower.Catalog())
}

func TestAThiefCannotUseUpTheNumbersInADay(t *testing.T) {
	w := newWorld(t, withAdmin, func(g *genesis.Genesis) { g.BlockMillis = 60 * 60 * 1000 })
	for range DailyListings / wallet.MaxListings {
		w.block(w.moreAssets(wallet.MaxListings))
	}
	w.restart()
	w.refuses(ErrListing, w.moreAssets(1))
	w.runUntil(func() bool { return w.height == 23 })
	w.block(w.moreAssets(1))
}

func TestNothingIsListedUnderRulesThatWouldDropItsDeposits(t *testing.T) {
	w := newWorld(t, withAdmin, func(g *genesis.Genesis) { g.Image = retired.Images()[1].Hash })
	w.refuses(ErrListing, w.moreAssets(1))
	w.refuses(ErrListing, w.decree(Decree{Action: SetAdmin, Appointee: addressOf(bob)}, 5))
}

func TestARestoreKeepsAWaitingListingAheadOfItsDeposits(t *testing.T) {
	w := newWorld(t, withAdmin)
	w.block(w.moreAssets(1))
	w.block(w.sign(bob, supply(0, 2, 5, false)))
	w.block(w.sign(bob, &Inbox{Sequence: 1, Deposits: []Deposit{{Asset: 2, Amount: 5}}}))
	w.act(era.Restore)
	var kinds []frame.Kind
	for len(w.InboxWaiting()) > 0 {
		kinds = append(kinds, kindsOf(w.block().Frames)...)
	}
	require.Equal(t, []frame.Kind{frame.Upgrade, frame.Listing, frame.Deposit}, kinds)
}

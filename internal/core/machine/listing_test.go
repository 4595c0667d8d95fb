package machine

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

func listing(item frame.ListingItem) frame.Placed {
	return frame.Placed{Kind: frame.Listing, Bytes: item.Append(nil)}
}

func depositOf(account uint64, asset uint16, amount uint64) frame.Placed {
	item := frame.DepositItem{Account: account, Asset: asset, Amount: amount}
	return frame.Placed{Kind: frame.Deposit, Bytes: item.Append(nil)}
}

// dealListed is [deal] in three markets at a time, which the admin keeps halting, closing and replacing. Room for balances is short.
func dealListed(t *testing.T, seed uint64, frames int) *exchange.Recorder {
	return dealListedOn(t, exchange.Edition, seed, frames)
}

func dealListedOn(t *testing.T, edition uint32, seed uint64, frames int) *exchange.Recorder {
	setup := testSetup(exchange.Room{NewKeys: 200, Orders: 3 + 40*uint32(seed%2), CrowdFee: 5, Outbox: 1000})
	setup.Edition, setup.DayBlocks, setup.ReferenceRoom = edition, 2, 24
	x, random := newExchangeWith(setup, slices.Repeat([][32]byte{publicKey(0)}, 3)), rand.New(rand.NewPCG(seed, 2))
	view, n := exchange.NewView(x.host.State), random.Uint64N
	add := func(p frame.Placed) {
		x.height++
		p.First, p.Height = true, x.height
		x.add(p, true)
	}
	lastAsset := func() uint16 { return uint16(view.Setup().Assets - 1) }
	lane := func() uint16 {
		market := uint16(len(view.Setup().Markets))
		add(listing(frame.ListingItem{Action: frame.ListAsset, Number: lastAsset() + 1}))
		add(listing(frame.ListingItem{Action: frame.ListMarket, Number: market, Base: lastAsset(), Quote: uint16(n(2)) * (lastAsset() - 1), Lot: 1, Tick: 1}))
		return market
	}
	for range 250 * (seed / 2 % 2) { // numbers then pass one byte
		lane()
	}
	markets := [3]uint16{0, lane(), lane()}
	for range frames {
		dealing := workload.Dealing{Random: random, View: view, PublicKey: publicKey(0), Height: x.height + 1, Markets: markets[:]}
		index, ops := dealing.Next()
		key, _ := view.Key(index)
		market, asset := &markets[n(3)], lastAsset()-uint16(n(6))
		all := max(view.Balance(key.Account, asset).Available>>n(2), 1)
		switch roll := n(100); {
		case roll < 1:
			add(listing(frame.ListingItem{Action: frame.CloseMarket, Number: *market}))
		case roll < 4 && view.MarketStatus(*market) == frame.Closed:
			*market = lane()
		case roll < 10:
			add(listing(frame.ListingItem{Action: frame.ReopenMarket - frame.ListingAction(n(4)/3), Number: *market}))
		case roll < 12:
			add(listing(frame.ListingItem{Action: frame.SetFees, Number: *market, MakerFee: uint16(n(12_000)), TakerFee: uint16(n(12_000)), FeeAccount: n(4)}))
		case roll < 13: // the ledger builds few of these
			add(listing(frame.ListingItem{Action: frame.ListingAction(n(8)), Number: asset + 3, Base: asset + 1, Lot: n(2), Tick: 1}))
		case roll < 23:
			add(depositOf(n(4), asset, 1+n(2000)))
		case roll < 30:
			ops[0] = frame.Op{Kind: frame.Transfer, Account: n(3), Asset: asset, Amount: all, Reference: frame.NewReference("ab"[n(3):])}
		case roll < 34:
			ops[0] = frame.Op{Kind: frame.Withdraw, PublicKey: publicKey(0), Asset: asset, Amount: all}
		case roll < 36: // with no money for the fee
			cash := view.Balance(key.Account, 0).Available
			ops = []frame.Op{{Kind: frame.Transfer, Account: n(3), Amount: cash}, {Kind: frame.Withdraw, PublicKey: publicKey(0), Asset: asset, Amount: all}}
		case roll < 46:
			add(depositOf(n(3), 0, 10_000))
		}
		tx := frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainSequenced, index, key.NextSequence, ops)
		entry := must(frame.ParseTx(tx)).Entry
		add(frame.Placed{Bytes: aggregate([][]byte{tx}, [][32]byte{publicKey(0)}, exchange.FixedWork(&entry)+random.Uint32N(1<<n(10)))})
		x.requireFinds(t, new(exchange.Finder), x.height)
	}
	_, did := x.replay(t)
	requireModelAgrees(t, setup, x)
	return did
}

func TestGuestNativeAndModelAgreeOnListings(t *testing.T) {
	var outcomes []exchange.Outcome
	var events []exchange.Event
	for seed := range uint64(4) {
		did := dealListed(t, seed, 900)
		outcomes, events = append(outcomes, did.Outcomes...), append(events, did.Events...)
	}
	require.Subset(t, outcomes, []exchange.Outcome{exchange.MarketHalted, exchange.MarketClosed, exchange.StateFull, exchange.Refunded, exchange.More})
	require.True(t, slices.ContainsFunc(events, func(e exchange.Event) bool { return e.Reason == exchange.ByClosing }))
	require.True(t, slices.ContainsFunc(events, func(e exchange.Event) bool { return e.Kind == exchange.Filled && e.Market >= 255 }))
}

func TestGuestNativeAndModelAgreeOnListingsInEdition3(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		dealListedOn(t, 3, seed, 900)
	}
}

func FuzzListings(f *testing.F) {
	f.Add(uint64(6))
	f.Fuzz(func(t *testing.T, seed uint64) { dealListed(t, seed, 500) })
}

// listedState has the usual assets and markets, all listed but asset 0. Each account holds those of the deep market at the bottom of its index.
var listedState = sync.OnceValue(func() *state.Store {
	setup, store := setupOf(lastUnpriced), state.New()
	markets := setup.Markets
	setup.Assets, setup.Markets = 1, nil
	account := exchange.OpeningAccount{PublicKey: publicKey(0), Holdings: []exchange.Holding{{Amount: 1 << 48}}}
	must(exchange.Open(store, setup, slices.Values(slices.Repeat([]exchange.OpeningAccount{account}, heavyAccounts))))
	host := exchange.NewHostOn(store, store.Writer())
	for number := range uint16(frame.MaxAssets) {
		host.Apply(listing(frame.ListingItem{Action: frame.ListAsset, Number: number}), true)
	}
	for number := range uint16(frame.MaxMarkets) {
		m := markets[number%2]
		host.Apply(listing(frame.ListingItem{Action: frame.ListMarket, Number: number, Base: m.Base, Quote: m.Quote, Lot: m.Lot, Tick: m.Tick}), true)
	}
	for account := range uint64(heavyAccounts) {
		for _, asset := range []uint16{6, 3, 7} {
			for _, above := range []uint16{1 << 13, 4, 1 << 4, 1 << 6, 1 << 8, 1 << 10, 1 << 12, 0} {
				host.Apply(depositOf(account, asset+above, 1<<48), true)
			}
		}
	}
	store.Root()
	return store
})

func withListed() *venue {
	x := &venue{host: exchange.NewHost(listedState().Clone())}
	x.reopen()
	return x
}

// heavyListings is heavyFrames for what only listed assets and markets do.
var heavyListings = map[string]func(*venue) [][]frame.Op{
	"transfers that free a balance and make one": func(x *venue) [][]frame.Op {
		const deep = 6 + 3<<12
		for account := range uint64(frame.MaxSignatures) {
			x.forced(account, []frame.Op{{Kind: frame.Transfer, Account: makersFrom, Asset: 6, Amount: 1 << 48}})
		}
		x.host.Apply(depositOf(0, deep, 1), true)
		return fill(1, func(n int) frame.Op {
			return frame.Op{Kind: frame.Transfer, Account: uint64(n + 1), Asset: deep, Amount: 1}
		})
	},
	"cancel-alls that find none": func(x *venue) [][]frame.Op {
		for account := range uint64(8) {
			x.bury(account)
		}
		return fill(frame.MaxOps, always(frame.Op{Kind: frame.CancelAll, Market: 1 << 12}))[:6]
	},
	"cancel-alls with an order in each market": func(x *venue) [][]frame.Op {
		x.inEachMarket(func(account uint64, order frame.Op) { x.forced(account, []frame.Op{order}) })
		return slices.Repeat([][]frame.Op{{{Kind: frame.CancelAll, Market: frame.AllMarkets}}}, fullTxs)
	},
	"revocations with an order in each market": func(x *venue) [][]frame.Op { return x.revocations(true) },
	"revocations with a grant in each market":  func(x *venue) [][]frame.Op { return x.revocations(false) },
}

// inEachMarket prepares orders whose markets share as few digits as they can, and whose prices are at the bottom of their tries.
func (x *venue) inEachMarket(place func(account uint64, order frame.Op)) {
	for account := range uint64(fullTxs) {
		x.bury(account)
		for n := range uint16(frame.TxWork / exchange.CancelWork) {
			order := sell(0xeeeeeeee, 0xeeeeeeee-account<<31)
			order.Market = n%64<<8 | n/64 | 1<<4
			var others []frame.Op
			for digit := range 8 {
				others = append(others, sell(uint32(digit), order.Price-1<<(4*digit)))
				others[digit].Market = order.Market
			}
			x.forced(makersFrom+account, others)
			place(account, order)
		}
	}
}

func (x *venue) revocations(withOrders bool) [][]frame.Op {
	keys := []uint64{x.addBot(0), x.addBot(1)}
	x.inEachMarket(func(account uint64, order frame.Op) {
		limit := grantOf(keys[account])
		limit.Market = order.Market
		if x.forced(account, []frame.Op{limit}); withOrders {
			x.forced(keys[account], []frame.Op{order})
		}
	})
	return [][]frame.Op{{{Kind: frame.RevokeKey, Key: keys[0]}}, {{Kind: frame.RevokeKey, Key: keys[1]}}}
}

func TestHeaviestFramesInListedMarketsFitTheStepLimit(t *testing.T) {
	for _, kinds := range []map[string]func(*venue) [][]frame.Op{heavyFrames, heavyDealing, heavyListings} {
		for name, prepare := range kinds {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				x := withListed()
				x.chargeFees()
				txs := prepare(x)
				x.host.NewBlock()
				full, idle, _ := x.weigh(t, txs, 0)
				requireFits(t, full, idle)
			})
		}
	}
}

func TestHeaviestCloseFitsTheStepLimit(t *testing.T) {
	x := withListed()
	heavyDealing["fills between grants"](x)
	closing, view := listing(frame.ListingItem{Action: frame.CloseMarket, Number: deepMarket}), exchange.NewView(x.host.State)
	x.reopen()
	for len(view.Grants(makersFrom+4*(fullTxs*fillsPerSweep-1))) > 0 {
		x.add(closing, true)
	}
	frames, _ := x.replay(t)
	for _, f := range frames {
		require.LessOrEqual(t, f.end.Steps/f.work, uint32(exchange.UnitInstructions))
	}
	require.Empty(t, view.Depth(deepMarket, frame.Sell, 1))
	agree(t, frames[0].run, frames[0].end.Steps-1)
}

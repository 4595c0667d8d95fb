package machine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// deal runs every kind of order, grants, revocations and the operator's frames natively, in the guest and in the model. Odd seeds begin on edition 1.
// Frames often have too little work, so that ended orders stay in the books.
func deal(t *testing.T, seed uint64, frames int) *exchange.Recorder {
	return dealOn(t, []uint32{exchange.Edition, 1}[seed%2], exchange.Edition, seed, frames)
}

func dealOn(t *testing.T, first, last uint32, seed uint64, frames int) *exchange.Recorder {
	setup := testSetup(exchange.Room{NewKeys: 200, Orders: 45, CrowdFee: 5, Outbox: 1})
	setup.Edition, setup.DayBlocks, setup.ReferenceRoom = first, 2, 24
	x, random := newExchangeWith(setup, slices.Repeat([][32]byte{publicKey(0)}, 3)), rand.New(rand.NewPCG(seed, 1))
	view := exchange.NewView(x.host.State)
	var finder exchange.Finder
	for n := range frames {
		dealing := workload.Dealing{Random: random, View: view, PublicKey: publicKey(0), Height: uint64(n + 1)}
		index, ops := dealing.Next()
		key, _ := view.Key(index)
		p := frame.Placed{First: true, Height: uint64(n + 1)}
		switch roll := random.IntN(10); {
		case n == frames/4 || n == 3*frames/4 && view.Edition() < last:
			item := frame.UpgradeItem{Image: OfEdition(min(view.Edition()+1, last)).Hash(), TradesFrom: p.Height + 5, DayBlocks: 2, ReferenceRoom: 24}
			p.Kind, p.Bytes = frame.Upgrade, item.Append(nil)
		case n > frames/4 && n%40 == 0:
			fees := frame.ListingItem{Action: frame.SetFees, Number: uint16(random.IntN(3)), FeeAccount: random.Uint64N(4)}
			fees.MakerFee, fees.TakerFee = uint16(random.IntN(3)*frame.MaxFeeRate/2), uint16(random.IntN(3)*frame.MaxFeeRate/2)
			p.Kind, p.Bytes = frame.Listing, fees.Append(nil)
		case random.IntN(12) == 0:
			tx := frame.OperatorTx(0, []frame.Op{dealing.Operators(), dealing.Operators(), ops[0]})
			p.Bytes = frame.AppendFrame(nil, [][]byte{tx}, new([frame.ScalarSize]byte), random.Uint32N(200))
		case roll == 0:
			number := frame.Dated + p.Height + 1 - random.Uint64N(20)
			p.Kind, p.Bytes = frame.Forced, frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainForced, index, number, ops)
		default:
			tx := frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainSequenced, index, key.NextSequence, ops)
			entry := must(frame.ParseTx(tx)).Entry
			p.Bytes = aggregate([][]byte{tx}, [][32]byte{publicKey(0)}, exchange.FixedWork(&entry)+random.Uint32N(1<<roll))
		}
		x.add(p, true)
		x.requireFinds(t, &finder, p.Height)
	}
	_, did := x.replay(t)
	requireModelAgrees(t, setup, x)
	return did
}

// requireFinds checks that a finder which has followed the chain names just the orders that the rules would let anybody remove.
func (x *venue) requireFinds(t *testing.T, finder *exchange.Finder, height uint64) {
	view, trial := exchange.NewView(x.host.State), exchange.NewHost(x.host.State.Clone())
	defer trial.State.Release()
	var found, removed []exchange.Order
	for o := range finder.Ended(view.View, height) {
		found = append(found, o.Order)
	}
	for account := range view.AccountCount() {
		for _, o := range view.Orders(account, frame.AllMarkets) {
			remove := frame.Op{Kind: frame.RemoveEnded, Account: account, Market: o.Market, OrderID: o.ID}
			trial.ExecuteTx(new(must(frame.ParseTx(frame.OperatorTx(0, []frame.Op{remove})))), height)
			if _, stays := exchange.NewView(trial.State).Order(account, o.Market, o.ID); !stays {
				removed = append(removed, o)
			}
		}
	}
	require.ElementsMatch(t, removed, found, "after block %d", height)
}

func TestGuestNativeAndModelAgreeOnDealing(t *testing.T) {
	var outcomes []exchange.Outcome
	var events []exchange.Event
	for seed := range uint64(4) {
		did := deal(t, seed, 1200)
		outcomes, events = append(outcomes, did.Outcomes...), append(events, did.Events...)
	}
	require.Subset(t, outcomes, []exchange.Outcome{exchange.NoGrant, exchange.OverPosition, exchange.OverBudget, exchange.More, exchange.StateFull,
		exchange.Expired, exchange.SwitchTripped})
	for _, want := range []exchange.Event{
		{Kind: exchange.Reduced}, {Kind: exchange.Dropped}, {Kind: exchange.Cancelled, Reason: exchange.ByReplacement},
		{Kind: exchange.Cancelled, Reason: exchange.ByRevocation}, {Kind: exchange.Cancelled, Reason: exchange.ByNewGrant},
		{Kind: exchange.Cancelled, Reason: exchange.ByExpiry}, {Kind: exchange.Cancelled, Reason: exchange.BySwitch},
		{Kind: exchange.Debited, Reason: exchange.ByTradingFee}, {Kind: exchange.Credited, Reason: exchange.ByTradingFee},
	} {
		require.True(t, slices.ContainsFunc(events, func(e exchange.Event) bool { return e.Kind == want.Kind && e.Reason == want.Reason }), "%+v", want)
	}
}

func FuzzDealing(f *testing.F) {
	f.Add(uint64(5))
	f.Fuzz(func(t *testing.T, seed uint64) { deal(t, seed, 400) })
}

// The key cell's fields, as the exchange lays them out.
const (
	keyRights      = 56
	limitedTrading = 1 | 3<<16
	everyLot       = 1 << 28
)

func grantOf(key uint64) frame.Op {
	return frame.Op{Kind: frame.Grant, Market: deepMarket, Key: key, Price: 1 << 30, Lots: everyLot, Amount: 1 << 62, MaxFee: 1 << 20}
}

// limit makes an account's first key a trading key with a grant.
func (x *venue) limit(account uint64) {
	owner := exchange.NewView(x.host.State).KeyCount()
	x.forced(account, []frame.Op{{Kind: frame.AddKey, PublicKey: publicKey(0)}})
	x.host.NewBlock()
	x.put(state.At(1, account), keyRights, limitedTrading)
	x.forced(owner, []frame.Op{grantOf(account)})
}

// deepGrants gives the keys of a frame's signers and of their makers a grant each, in a trie as deep as those of a key table of 2^31.
func (x *venue) deepGrants(accounts ...uint64) {
	for _, account := range accounts {
		x.limit(account)
	}
	const sponsor = makersFrom - 2
	for digit := 4; digit < 8; digit++ {
		key := uint64(1) << (4 * digit)
		x.put(exchange.CountersCell, 12, uint32(key+1))
		x.host.State.Set(state.At(1, key), x.host.State.Get(state.At(1, sponsor)))
		x.put(state.At(1, key), keyRights, limitedTrading)
		x.forced(sponsor, []frame.Op{grantOf(key)})
	}
	x.host.NewBlock()
}

func first(count uint64) (accounts []uint64) {
	for account := range count {
		accounts = append(accounts, account)
	}
	return accounts
}

func replacing(op frame.Op, price uint64) frame.Op {
	op.Kind, op.Price = frame.Replace, price
	return op
}

// underWay makes it as if an account's sweep had run out of work.
func (x *venue) underWay(account uint64) { x.put(state.At(13, account/4), int(account%4)*16+4, 1<<16) }

// chargeFees gives the deep market the highest rates.
func (x *venue) chargeFees() {
	x.host.Apply(listing(frame.ListingItem{Action: frame.SetFees, Number: deepMarket, MakerFee: frame.MaxFeeRate, TakerFee: frame.MaxFeeRate}), true)
}

// heavyDealing is heavyFrames for what edition 2 adds.
var heavyDealing = map[string]func(*venue) [][]frame.Op{
	"orders under grants": func(x *venue) [][]frame.Op {
		txs := x.deepBids()
		x.deepGrants(first(frame.MaxSignatures)...)
		return txs
	},
	"cancels under grants": func(x *venue) [][]frame.Op {
		txs := x.deepBids()
		x.deepGrants(first(frame.MaxSignatures)...)
		for account, ops := range txs {
			ops[0].LastBlock = 1
			x.forced(uint64(account), ops)
		}
		return fill(1, always(frame.Op{Kind: frame.Cancel}))
	},
	"cancel-alls under grants": func(x *venue) [][]frame.Op {
		x.deepGrants(first(fullTxs)...)
		x.ownOrders(fullTxs, frame.TxWork/exchange.CancelWork)
		return slices.Repeat([][]frame.Op{{{Kind: frame.CancelAll, Market: deepMarket}}}, fullTxs)
	},
	"cancels of scattered orders under grants": func(x *venue) [][]frame.Op {
		x.deepGrants(first(10)...)
		return heavyFrames["cancels"](x)
	},
	"replacements under grants": func(x *venue) [][]frame.Op {
		txs := x.deepBids()
		x.deepGrants(first(frame.MaxSignatures)...)
		for account, ops := range txs {
			x.forced(uint64(account), ops)
			x.underWay(uint64(account))
			ops[0] = replacing(ops[0], ops[0].Price^2)
		}
		return txs
	},
	"fills between grants": func(x *venue) [][]frame.Op {
		accounts := first(fullTxs)
		for n := range uint64(fullTxs * fillsPerSweep) {
			accounts = append(accounts, makersFrom+4*n)
		}
		for _, account := range accounts {
			x.bury(account)
		}
		x.deepGrants(accounts...)
		for n, maker := range accounts[fullTxs:] {
			x.forced(maker, []frame.Op{sell(0, spread(n))})
			x.underWay(maker)
		}
		return slices.Repeat([][]frame.Op{{sweep}}, fullTxs)
	},
	"revocations that end many orders": func(x *venue) (txs [][]frame.Op) {
		for account := range uint64(fullTxs) {
			key := x.addBot(account)
			x.forced(account, []frame.Op{grantOf(key)})
			x.forced(key, slices.Concat(fill(frame.MaxOps, func(n int) frame.Op { return sell(deepID(n), spread(2*n+int(account))) })[:2]...))
			txs = append(txs, []frame.Op{{Kind: frame.RevokeKey, Key: key}})
		}
		return txs
	},
	"revocations that end none": func(x *venue) [][]frame.Op {
		return fill(frame.MaxOps, func(n int) frame.Op { return frame.Op{Kind: frame.RevokeKey, Key: x.addBot(uint64(n / frame.MaxOps))} })
	},
	"expiring orders under grants": func(x *venue) [][]frame.Op {
		txs := x.deepBids()
		x.deepGrants(first(frame.MaxSignatures)...)
		for _, ops := range txs {
			ops[0].LastBlock = 1
		}
		return txs
	},
	"removals of ended orders": func(x *venue) [][]frame.Op {
		txs := x.deepBids()
		x.deepGrants(first(frame.MaxSignatures)...)
		for account, ops := range txs {
			ops[0].LastBlock = 1
			x.forced(uint64(account), ops)
		}
		x.height = 1
		return fill(1, func(n int) frame.Op { return frame.Op{Kind: frame.RemoveEnded, Account: uint64(n)} })
	},
	"fill-or-kill market orders": func(x *venue) [][]frame.Op {
		x.deepBook()
		order := sweep
		order.TimeInForce, order.Lots = frame.FillOrKill, fillsPerSweep/2
		atMarket := order
		atMarket.AtMarket, atMarket.Slippage = true, frame.SlippageScale
		return [][]frame.Op{{order}, {atMarket}}
	},
	"dead man's switches": func(*venue) [][]frame.Op { return fill(8, always(frame.Op{Kind: frame.CancelAfter, LastBlock: 1})) },
	"new grants": func(x *venue) [][]frame.Op {
		return fill(1, func(n int) frame.Op { return grantOf(x.addBot(uint64(n))) })
	},
}

func (x *venue) addBot(account uint64) (key uint64) {
	key = exchange.NewView(x.host.State).KeyCount()
	x.forced(account, []frame.Op{{Kind: frame.AddKey, PublicKey: publicKey(0), TradeOnly: true}})
	x.host.NewBlock()
	return key
}

// Each order costs a sweep one fill, which must also cover going to its market and searching there twice.
func TestHeaviestSweepAmongAllMarketsFitsTheStepLimit(t *testing.T) {
	x := withAllMarkets(lastUnpriced)
	var txs [][]frame.Op
	for account := range uint64(fullTxs) {
		key := x.addBot(account)
		for market := range uint16(exchange.MaxMarkets) {
			limit, order := grantOf(key), sell(0xeeeeeeee, 0xeeeeeeee-account<<31)
			limit.Market, order.Market = market, market
			x.forced(account, []frame.Op{limit})
			for digit := range 8 { // the price is at the bottom of its trie
				other := sell(uint32(digit), order.Price-1<<(4*digit))
				other.Market = market
				x.forced(makersFrom+account, []frame.Op{other})
			}
			x.forced(key, []frame.Op{order})
		}
		txs = append(txs, []frame.Op{{Kind: frame.RevokeKey, Key: key}})
	}
	x.host.NewBlock()
	full, idle, did := x.weigh(t, txs, 0)
	require.Greater(t, len(did.Events), exchange.MaxMarkets)
	requireFits(t, full, idle)
}

func TestHeaviestDealingFitsTheStepLimit(t *testing.T) {
	for name, prepare := range heavyDealing {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := heavyVenue()
			x.chargeFees()
			txs := prepare(x)
			x.keepAll(heavyAccounts)
			x.host.NewBlock() // no key is young
			full, idle, did := x.weigh(t, txs, 0)
			require.Subset(t, []exchange.Outcome{exchange.OK, exchange.CutShort, exchange.More}, did.Outcomes)
			requireFits(t, full, idle)
		})
	}
}

// Each such order's account is searched for a revoked key.
func TestHeaviestFillsOfOrdersFromEdition1FitTheStepLimit(t *testing.T) {
	const addedKeys = 7
	setup := testSetup(exchange.DefaultRoom())
	setup.Edition = 1
	x := newExchangeWith(setup, slices.Repeat([][32]byte{publicKey(0)}, heavyAccounts))
	for n := range uint64(fullTxs * fillsPerSweep) {
		x.forced(makersFrom+4*n, slices.Repeat([]frame.Op{{Kind: frame.AddKey, PublicKey: publicKey(0)}}, addedKeys))
	}
	x.deepBook()
	for _, image := range Editions()[2 : lastUnpriced+1] {
		item := frame.UpgradeItem{Image: image.Hash(), DayBlocks: 1, ReferenceRoom: 1}
		x.host.Apply(frame.Placed{Kind: frame.Upgrade, First: true, Bytes: item.Append(nil)}, true)
	}
	x.chargeFees()
	full, idle, did := x.weigh(t, slices.Repeat([][]frame.Op{{sweep}}, fullTxs), 0)
	require.Equal(t, exchange.Filled, did.Events[0].Kind)
	requireFits(t, full, idle)
}

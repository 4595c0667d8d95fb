package machine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// plan is a frame as a sequencer foresees it.
type plan struct {
	signed   [][]byte
	txs      []frame.Tx
	extras   []uint32
	work     uint32 // the least that it may declare
	outcomes []exchange.Outcome
}

// foresee runs transactions on a copy of the venue's state.
func (x *venue) foresee(signed ...[]byte) (p plan) {
	trial := exchange.NewHost(x.host.State.Clone())
	defer trial.State.Release()
	trial.Recorder = new(exchange.Recorder)
	trial.NewBlock()
	var rebates uint32
	for n, data := range signed {
		tx := must(frame.ParseTx(data))
		trial.ExecuteTx(&tx, x.height)
		work := exchange.WorkToDeclare(trial.Recorder, &tx.Entry, &trial.Recorder.Txs[n])
		p.txs, p.extras = append(p.txs, tx), append(p.extras, work-exchange.FixedWork(&tx.Entry))
		p.work, rebates = p.work+work, rebates+exchange.NewView(trial.State).Prices().Rebate(&tx.Entry)
	}
	p.signed, p.work, p.outcomes = signed, p.work-rebates/exchange.Parts, trial.Recorder.Outcomes
	return p
}

// postPlan runs the frame in a block of its own, and returns what it did.
func (x *venue) postPlan(p plan) *exchange.Recorder {
	data := aggregate(p.signed, slices.Repeat([][32]byte{publicKey(0)}, len(p.signed)), 0)
	x.host.Recorder = new(exchange.Recorder)
	defer func() { x.host.Recorder = nil }()
	x.add(frame.Placed{First: true, Height: x.height, Bytes: frame.AppendDeclared(nil, data, p.work, p.extras)}, true)
	return x.host.Recorder
}

func signedBy(key, sequence, lastBlock uint64, ops ...frame.Op) []byte {
	return frame.SignExpiring(seeded.PrivateKey(1, 0), testChain, frame.DomainSequenced, key, sequence, lastBlock, ops)
}

func withTraders(edition uint32) (*venue, exchange.Setup) {
	setup := testSetup(exchange.Room{NewKeys: 200, Orders: 2000, CrowdFee: 5, Outbox: 1})
	setup.Edition, setup.DayBlocks, setup.ReferenceRoom = edition, 2, 24
	x := newExchangeWith(setup, slices.Repeat([][32]byte{publicKey(0)}, 3))
	x.height = 1
	return x, setup
}

// age passes enough blocks that no key is young in the next.
func (x *venue) age() {
	for range 2 {
		x.add(frame.Placed{First: true, Height: x.height}, false)
	}
}

// deals returns a few transactions, whose orders' ids make paths of every length.
func (x *venue) deals(random *rand.Rand) (signed [][]byte) {
	x.age()
	x.height++
	view, sent := exchange.NewView(x.host.State), map[uint64]uint64{}
	for range 1 + random.IntN(6) {
		index, ops := workload.Dealing{Random: random, View: view, PublicKey: publicKey(0), Height: x.height}.Next()
		key, _ := view.Key(index)
		for i := range ops {
			if ops[i].Kind == frame.PlaceOrder {
				ops[i].OrderID = random.Uint32N(3) << (4 * random.IntN(8))
			}
		}
		if random.IntN(3) == 0 {
			ops = append(ops, frame.Op{Kind: frame.Transfer, Account: random.Uint64N(3), Amount: 1})
		}
		signed = append(signed, signedBy(index, key.NextSequence+sent[index], []uint64{0, 0, 0, 1}[random.IntN(4)], ops...))
		sent[index]++
	}
	return signed
}

// An operator cannot skip a payment or a cancel and use its nonce, and gets no more than it declares.
func TestGuestNativeAndModelAgreeWhenAnyCostOrExtraIsDeclaredTooLow(t *testing.T) {
	x, setup := withTraders(exchange.Edition)
	random, prices, seen := rand.New(rand.NewPCG(1, 4)), exchange.NewView(x.host.State).Prices(), map[string]int{}
	for range 600 {
		p := x.foresee(x.deals(random)...)
		fixed, exact := p.work, random.IntN(2) == 0
		for i := range p.extras {
			if fixed -= p.extras[i]; !exact {
				p.extras[i] = random.Uint32N(p.extras[i] + 1)
			}
		}
		kept := fixed
		for _, extra := range p.extras {
			kept += extra
		}
		if !exact {
			p.work = max(kept, 1) - 1 + random.Uint32N(p.work-kept+2)
		}
		did := x.postPlan(p)
		if p.work < kept {
			require.Equal(t, exchange.Malformed, did.Frames[0].Verdict)
			require.Empty(t, did.Txs, "it uses no nonce")
			seen["skipped"]++
			continue
		}
		require.Len(t, did.Txs, len(p.txs))
		var parts uint32
		for n, tx := range p.txs {
			parts += max(did.Txs[n].Work, exchange.FixedWork(&tx.Entry))*exchange.Parts - prices.Rebate(&tx.Entry)
			for i, outcome := range did.OutcomesOf(&did.Txs[n]) {
				if outcome == exchange.OutOfWork {
					require.Equal(t, frame.PlaceOrder, tx.AppendOps(nil)[i].Kind)
					seen["starved"]++
				}
			}
		}
		require.LessOrEqual(t, parts, p.work*exchange.Parts)
		if exact {
			require.Equal(t, p.outcomes, did.Outcomes)
		}
	}
	require.Greater(t, min(seen["skipped"], seen["starved"]), 10, seen)
	x.replay(t)
	requireModelAgrees(t, setup, x)
}

// comb rests orders whose ids put order 0 behind so many forks. Another keeps their price open.
func (x *venue) comb(key uint64, forks int) {
	var ops []frame.Op
	for digit := range forks + 1 {
		ops = append(ops, sell(1<<(4*digit), 9))
	}
	next, _ := exchange.NewView(x.host.State).Key(key)
	x.postPlan(x.foresee(signedBy(key, next.NextSequence, 0, ops...)))
}

// trader adds a trading key with a grant to account 0, and lets it grow old.
func (x *venue) trader() uint64 {
	const key = 3
	x.postPlan(x.foresee(signedBy(0, 0, 0, frame.Op{Kind: frame.AddKey, PublicKey: publicKey(0), TradeOnly: true})))
	x.postPlan(x.foresee(signedBy(0, 1, 0, grantOf(key))))
	x.age()
	return key
}

func TestAnOrderThatRestsPaysForADeepNameAndForItsGrant(t *testing.T) {
	for _, c := range []struct {
		forks   int
		granted bool
		id      uint32
		extra   uint32
	}{
		{exchange.ShallowForks, false, 0, 0},
		{exchange.ShallowForks + 1, false, 0, exchange.DeepPrice},
		{exchange.ShallowForks + 1, false, 0xffffffff, exchange.DeepPrice}, // it leaves the trie at once, and is compared with the lowest
		{1, true, 0, exchange.GrantedPrice},
		{7, true, 0, exchange.DeepPrice + exchange.GrantedPrice},
	} {
		x, setup := withTraders(exchange.Edition)
		key := uint64(1)
		if c.granted {
			key = x.trader()
		}
		x.comb(key, c.forks)
		p := x.foresee(signedBy(key, 1, 0, sell(c.id, 9)))
		require.Equal(t, []uint32{c.extra}, p.extras, "%+v", c)
		want := exchange.OK
		if c.extra > 0 {
			p.extras[0], p.work, want = 0, p.work-1, exchange.OutOfWork
		}
		require.Equal(t, []exchange.Outcome{want}, x.postPlan(p).Outcomes, "%+v", c)
		x.replay(t)
		requireModelAgrees(t, setup, x)
	}
}

// A stranger's cancel-all expires, so his cancels find deep orders where the sequencer saw none. Nothing passes to those behind him.
func TestAMissVoidsNoPaymentAndNoCancel(t *testing.T) {
	x, setup := withTraders(exchange.Edition)
	x.comb(1, 7)
	x.comb(2, 0)
	var cancels []frame.Op
	for digit := range 8 {
		cancels = append(cancels, frame.Op{Kind: frame.Cancel, OrderID: 1 << (4 * digit)})
	}
	pay := frame.Op{Kind: frame.Transfer, Account: 1, Amount: 1}
	p := x.foresee(signedBy(1, 1, x.height, frame.Op{Kind: frame.CancelAll}), signedBy(1, 2, 0, cancels...), signedBy(0, 0, 0, pay), signedBy(2, 1, 0, cancels[0]))
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.NoSuchOrder, exchange.OK}, slices.Compact(p.outcomes))
	p.work, p.extras[0] = p.work-p.extras[0], 0 // so that not even the cancel-all's share is spare
	x.height++
	require.Equal(t, []exchange.Outcome{exchange.Expired, exchange.OK}, slices.Compact(x.postPlan(p).Outcomes))
	require.Equal(t, []exchange.Outcome{exchange.OK}, x.postPlan(x.foresee(signedBy(0, 1, 0, pay))).Outcomes)
	x.replay(t)
	requireModelAgrees(t, setup, x)
}

func (x *venue) upgradeToEdition4(changes frame.Changes) {
	item := frame.UpgradeItem{Image: OfEdition(lastUnpriced + 1).Hash(), DayBlocks: 2, ReferenceRoom: 24, Changes: changes}
	x.add(frame.Placed{Kind: frame.Upgrade, First: true, Height: x.height, Bytes: item.Append(nil)}, true)
}

// Such a frame declares its gas, which is the dearest price of all that it does.
func TestAFrameThatWaitsThroughTheUpgradeGetsTheOutcomesThatWereForeseen(t *testing.T) {
	old, _ := withTraders(lastUnpriced)
	x, setup := withTraders(lastUnpriced)
	for _, v := range []*venue{old, x} {
		v.comb(v.trader(), 7)
	}
	x.upgradeToEdition4(frame.Changes{})
	random, p := rand.New(rand.NewPCG(2, 4)), old.foresee(signedBy(3, 1, 0, sell(0, 9)))
	for range 300 {
		old.postPlan(p)
		require.Equal(t, p.outcomes, x.postPlan(p).Outcomes)
		p = old.foresee(old.deals(random)...)
		x.age()
		x.height = old.height
	}
	x.replay(t)
	requireModelAgrees(t, setup, x)
}

// The ledger charges a forced transaction its whole allowance, and no frame need keep more than that for one.
func TestNoTransactionCostsMoreThanAForcedOneIsCharged(t *testing.T) {
	x, _ := withTraders(exchange.Edition)
	key := x.trader()
	x.comb(key, 7)
	orders := fill(frame.MaxOps, func(n int) frame.Op { return sell(uint32(n)<<20|2, spread(n)) })
	force := func(ops []frame.Op) {
		next, _ := exchange.NewView(x.host.State).Key(key)
		x.add(frame.Placed{Kind: frame.Forced, Bytes: frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainForced, key, next.NextForced, ops)}, true)
	}
	force(orders[0])
	force([]frame.Op{{Kind: frame.CancelAll}})
	runs, did := x.replay(t)
	require.Equal(t, []exchange.Outcome{exchange.OK}, slices.Compact(did.Outcomes))
	require.Empty(t, exchange.NewView(x.host.State).Orders(0, frame.AllMarkets))
	for _, run := range runs {
		require.LessOrEqual(t, run.work, uint32(frame.TxWork))
	}
}

func TestEdition4SkipsATurnAndIgnoresTheWidth(t *testing.T) {
	x, setup := withTraders(lastUnpriced)
	turn := func(sequence uint64) exchange.Verdict {
		data := aggregate([][]byte{signedBy(0, sequence, 0, sell(uint32(sequence), 9))}, [][32]byte{publicKey(0)}, 0)
		x.add(frame.Placed{First: true, Height: x.height, Bytes: frame.AppendTurn(nil, data, frame.TxWork, frame.Turn{Txs: 1, Spare: 100}, nil)}, true)
		runs, _ := x.replay(t)
		return runs[len(runs)-1].verdict
	}
	item := frame.UpgradeItem{Image: OfEdition(lastUnpriced).Hash(), DayBlocks: 2, ReferenceRoom: 24, Width: 4}
	x.add(frame.Placed{Kind: frame.Upgrade, Height: x.height, Bytes: item.Append(nil)}, true)
	require.Equal(t, exchange.Applied, turn(0))
	x.upgradeToEdition4(frame.Changes{Width: 8})
	require.Equal(t, exchange.Malformed, turn(1))
	require.EqualValues(t, 1, exchange.NewView(x.host.State).Width())
	requireModelAgrees(t, setup, x)
}

func TestFromEdition4AnExpiredTransactionPays(t *testing.T) {
	inEachEdition(t, func(t *testing.T, edition uint32) {
		x, setup := withTraders(edition)
		x.height = 2
		p := x.foresee(signedBy(0, 0, 1, cancelEverywhere))
		p.work = 0
		require.Equal(t, edition >= 4, x.postPlan(p).Frames[0].Verdict == exchange.Malformed)
		x.replay(t)
		requireModelAgrees(t, setup, x)
	})
}

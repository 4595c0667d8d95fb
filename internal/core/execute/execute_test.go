package execute

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

const testCores = 4

// twin is an executor on the opening state of a venue, with a second store that follows its waves.
type twin struct {
	*Executor
	store, patched *state.Store
	record         exchange.Recorder
}

func newTwin(v *venue) *twin {
	store := v.opening.Copy()
	x := &twin{Executor: NewLaned(store), store: store, patched: v.opening.Clone()}
	x.Cores = testCores
	return x
}

func (x *twin) follow(tb testing.TB, pieces []*state.Wave) {
	var journal state.Journal
	for _, piece := range pieces {
		journal = piece.AppendTo(journal)
	}
	require.NoError(tb, x.patched.Patch(journal))
}

func requireEqual[T comparable](tb testing.TB, name string, want, got []T) {
	for i := range min(len(want), len(got)) {
		if want[i] != got[i] {
			require.Equal(tb, want[i], got[i], "%s %d", name, i)
		}
	}
	require.Equal(tb, len(want), len(got), name)
}

// requireSame compares all that was recorded since the last call, and the state that the waves give.
func (x *twin) requireSame(tb testing.TB, v *venue) {
	requireEqual(tb, "frame", v.record.Frames, x.record.Frames)
	requireEqual(tb, "outcome", v.record.Outcomes, x.record.Outcomes)
	requireEqual(tb, "transaction", v.record.Txs, x.record.Txs)
	requireEqual(tb, "event", v.record.Events, x.record.Events)
	requireEqual(tb, "withdrawal", v.record.Withdrawals, x.record.Withdrawals)
	requireEqual(tb, "key", v.record.Keys, x.record.Keys)
	require.Equal(tb, v.host.State.Root(), x.patched.Root())
}

// catchUp runs the venue's frames that it has not yet, and checks the root after each of their waves.
func (x *twin) catchUp(tb testing.TB, v *venue) {
	v.endWave()
	for i, count := range v.counts {
		x.follow(tb, x.Run(v.frames[:count], v.authentic, &x.record))
		v.frames, v.authentic = v.frames[count:], v.authentic[count:]
		require.Equal(tb, v.roots[i], x.patched.Root(), "wave %d", i)
	}
	v.forget()
	x.requireSame(tb, v)
}

func againstOneThread(t *testing.T, seed uint64, waves int) *traffic {
	g := newTraffic(t, seed)
	x := newTwin(g.venue)
	for range waves {
		for range 1 + g.random.IntN(1<<g.random.IntN(8)) {
			if g.addFrame(); g.random.IntN(8) == 0 {
				g.endWave()
			}
		}
		x.Cores = g.random.IntN(testCores + 2)
		x.catchUp(t, g.venue)
	}
	return g
}

func TestTurnsOfEdition2RunBeforeAndAfterItsUpgrade(t *testing.T) {
	before := 0
	for seed := range uint64(4) {
		g := newTrafficOn(t, 2, 2*seed)
		x, turns := newTwin(g.venue), 0
		for g.turns < turns+50 {
			for range 20 {
				g.addFrame()
			}
			if x.catchUp(t, g.venue); g.Edition() == 2 {
				turns = g.turns
			}
		}
		require.EqualValues(t, 3, x.host.Edition())
		before += turns
	}
	require.Greater(t, before, 50)
}

func TestWavesGiveTheResultOfSingleFrames(t *testing.T) {
	outcomes := map[exchange.Outcome]bool{}
	for seed := range uint64(36) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			g := againstOneThread(t, seed, 30)
			require.Equal(t, g.Width() > 1, g.turns > 50, "%d turns", g.turns)
			for _, outcome := range g.record.Outcomes {
				outcomes[outcome] = true
			}
		})
	}
	for _, outcome := range []exchange.Outcome{
		exchange.OutOfWork, exchange.InsufficientFunds, exchange.InsufficientFee, exchange.StateFull, exchange.CutShort, exchange.More,
		exchange.KeyRevoked, exchange.NotAllowed, exchange.Expired, exchange.Reopening, exchange.DuplicateReference,
	} {
		require.True(t, outcomes[outcome], "no operation ended in %s", outcome)
	}
}

func FuzzWaves(f *testing.F) {
	f.Add(uint64(100))
	f.Fuzz(func(t *testing.T, seed uint64) { againstOneThread(t, seed, 10) })
}

func TestExecutorsThatRecordNoWaves(t *testing.T) {
	g := newTraffic(t, 1)
	for range 400 {
		g.addFrame()
	}
	for _, open := range []func(*state.Store) *Executor{New, NewUnrecorded} {
		store := g.opening.Copy()
		x := open(store)
		x.Cores = testCores
		var record exchange.Recorder
		require.Empty(t, x.Run(g.frames, g.authentic, &record))
		require.Equal(t, g.host.State.Root(), store.Root())
		requireEqual(t, "event", g.record.Events, record.Events)
	}
}

func TestTryIsExecuteTxInOrder(t *testing.T) {
	for seed := range uint64(8) {
		g := newTraffic(t, seed)
		x := newTwin(g.venue)
		for range 12 {
			txs := make([]frame.Tx, g.random.IntN(1<<g.random.IntN(12)))
			g.host.NewBlock()
			for i := range txs {
				data := g.randomTx()
				if clear(g.sent); g.rarely() {
					data = unsigned(g.KeyCount()-g.random.Uint64N(2), 0, 0, g.ops()...)
				}
				var err error
				txs[i], err = frame.ParseTx(data)
				require.NoError(t, err)
				g.host.ExecuteTx(&txs[i], g.height)
			}
			x.Cores = g.random.IntN(testCores + 2)
			x.follow(t, x.Try(txs, g.height, 0, &x.record))
			x.requireSame(t, g.venue)
		}
	}
}

func twoMarkets(tb testing.TB, funds ...uint64) *venue {
	markets := []exchange.Market{{Base: 1, Lot: 1, Tick: 1}, {Base: 2, Lot: 1, Tick: 1}}
	return newVenue(tb, exchange.Setup{Edition: exchange.Edition, Assets: 5, Markets: markets}, funds)
}

func order(side frame.Side, id uint32, price, lots uint64) frame.Op {
	return frame.Op{Kind: frame.PlaceOrder, Side: side, OrderID: id, Price: price, Lots: lots}
}

// restMany gives an account that many asks at one price.
func (v *venue) restMany(account uint64, first, count int) {
	for done := 0; done < count; {
		ops := make([]frame.Op, min(count-done, frame.MaxOps))
		for i := range ops {
			ops[i] = order(frame.Sell, uint32(first+done+i), 5, 1)
		}
		v.add(sequenced(frame.MaxFrameWork, v.tx(account, ops...)), true)
		done += len(ops)
	}
}

func TestLongSweepsAndFullAccounts(t *testing.T) {
	v := twoMarkets(t, 1<<40, 1<<40)
	x := newTwin(v)
	v.restMany(0, 0, exchange.MaxOpenOrders+10)
	for _, lots := range []uint64{1, 64, 65, 500, 511, 512, 2000} {
		for range 4 {
			v.add(sequenced(frame.MaxFrameWork, v.tx(1, order(frame.Buy, 0, 5, lots)), v.tx(1, order(frame.Buy, 0, 5, lots))), true)
		}
		x.catchUp(t, v)
	}
	all := frame.Op{Kind: frame.CancelAll, Market: frame.AllMarkets}
	for range 60 {
		v.add(sequenced(frame.MaxFrameWork, v.tx(0, all)), true)
	}
	x.catchUp(t, v)
	for _, outcome := range []exchange.Outcome{exchange.TooManyOrders, exchange.CutShort, exchange.More} {
		require.Contains(t, x.record.Outcomes, outcome)
	}
}

package machine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

// turnDealer posts turns with no care for outcomes, among a few traders who keep running short of money and of room.
type turnDealer struct {
	*venue
	exchange.View
	random  *rand.Rand
	markets []uint16
}

const turnDealers = 6

func newTurnDealer(setup exchange.Setup, seed uint64) *turnDealer {
	x := newExchangeWith(setup, slices.Repeat([][32]byte{publicKey(0)}, turnDealers))
	// Some share a group, and some an asset.
	d := &turnDealer{x, exchange.NewView(x.host.State), rand.New(rand.NewPCG(seed, 3)), []uint16{0, 1, 2, 16, 18, 34, 35}}
	d.height = 1
	for asset := range uint16(3) {
		d.post(listing(frame.ListingItem{Action: frame.ListAsset, Number: testAssets + asset}))
	}
	for market := uint16(2); market <= slices.Max(d.markets); market++ {
		d.post(listing(frame.ListingItem{Action: frame.ListMarket, Number: market, Base: testAssets + 1 + market/16%2, Quote: market % 2 * testAssets, Lot: 1, Tick: 1}))
	}
	return d
}

func (d *turnDealer) post(p frame.Placed) {
	if p.First {
		d.height++
	}
	p.Height = d.height
	d.add(p, true)
}

func (d *turnDealer) market() uint16 { return d.markets[d.random.IntN(len(d.markets))] }

func (d *turnDealer) asset() uint16 {
	return []uint16{0, 1, 3, 6, testAssets, testAssets + 1, testAssets + 2}[d.random.IntN(7)]
}

func (d *turnDealer) tx(sent map[uint64]uint64) ([]byte, frame.Entry) {
	n := d.random.Uint64N
	index, ops := workload.Dealing{Random: d.random, View: d.View, PublicKey: publicKey(0), Height: d.height, Markets: slices.Repeat([]uint16{d.market()}, 3)}.Next()
	key, _ := d.Key(index)
	if asset := d.asset(); n(5) == 0 {
		all := d.Balance(key.Account, asset).Available
		ops = []frame.Op{{Kind: frame.Transfer, Account: n(turnDealers), Asset: asset, Amount: all - min(all, n(3)*n(2000))}}
	}
	data := frame.SignExpiring(seeded.PrivateKey(1, 0), testChain, frame.DomainSequenced, index, key.NextSequence+sent[index]+n(50)/49, n(30)/29, ops)
	return data, must(frame.ParseTx(data)).Entry
}

func (d *turnDealer) frame() frame.Placed {
	count := 1 + d.random.IntN(24)
	turn := frame.Turn{Txs: count - d.random.IntN(count)/2, Spare: d.random.Uint32N(1 << d.random.IntN(12))}
	var txs [][]byte
	var entries []frame.Entry
	var extras []uint32
	for sent := map[uint64]uint64{}; len(txs) < count; {
		data, tx := d.tx(sent)
		fits := tx.Desk.IsMarket() && tx.Desk.Number() != frame.AllMarkets || tx.Desk != frame.NoDesk && tx.Desk.Number() < testAssets
		if tx.Key < d.UsableKeys() && (fits || len(txs) >= turn.Txs || d.random.IntN(200) == 0) {
			tx.Extra = d.random.Uint32N(5) * exchange.FillWork
			txs, entries, extras = append(txs, data), append(entries, tx), append(extras, tx.Extra)
			sent[tx.Key]++
		}
	}
	span, _ := exchange.SpanOf(d.Spread(), entries, turn)
	young := uint32(count) * exchange.YoungKeyWork
	declared := []uint32{span - 1, span, span + young - 1, span + young, span + young, frame.MaxFrameWork, frame.MaxFrameWork}[d.random.IntN(7)]
	data := aggregate(txs, slices.Repeat([][32]byte{publicKey(0)}, count), 0)
	return frame.Placed{First: d.random.IntN(4) == 0, Bytes: frame.AppendTurn(nil, data, min(declared, frame.MaxFrameWork), turn, extras)}
}

func dealInTurns(t *testing.T, edition uint32, seed uint64, frames int) *exchange.Recorder {
	setup := testSetup(exchange.Room{NewKeys: 40, Orders: []uint32{4, 7, 100, 1 << 16}[seed%4], CrowdFee: 5, Outbox: 1000})
	setup.Edition, setup.DayBlocks, setup.ReferenceRoom, setup.Width = edition, 2, 24, 2+uint32(seed%(exchange.MaxWidth-1))
	d := newTurnDealer(setup, seed)
	for range frames {
		switch n := d.random.Uint64N; n(20) {
		case 0:
			d.post(listing(frame.ListingItem{Action: frame.SetFees, Number: d.market(), MakerFee: uint16(n(12_000)), TakerFee: uint16(n(12_000))}))
		case 1, 2, 3:
			d.post(depositOf(n(turnDealers), d.asset(), 1+n(1<<n(14))))
		default:
			d.post(d.frame())
		}
	}
	return d.requireAllAgree(t, setup)
}

// requireAllAgree compares the guest, the native rules on one core and on several, and the model.
func (d *turnDealer) requireAllAgree(t *testing.T, setup exchange.Setup) *exchange.Recorder {
	runs, did := d.replay(t)
	requireModelAgrees(t, setup, d.venue)

	var alone, shared exchange.Recorder
	authentic, patched := slices.Repeat([]bool{true}, len(d.frames)), d.opening.Clone()
	execute.New(d.opening.Clone()).Run(d.frames, authentic, &alone)
	x := execute.NewLaned(d.opening.Copy())
	x.Cores = 4
	for first := 0; first < len(d.frames); first += 64 {
		for i, piece := range x.RunApart(d.frames[first:min(first+64, len(d.frames))], authentic, &shared) {
			require.NoError(t, patched.Patch(piece.AppendTo(state.Journal{})))
			require.Equal(t, runs[first+i].end.Root, patched.Root(), "frame %d", first+i)
		}
	}
	require.Equal(t, alone, shared)
	return did
}

func TestGuestNativeAndModelAgreeOnTurns(t *testing.T) {
	outcomes, verdicts, fills := map[exchange.Outcome]int{}, map[exchange.Verdict]int{}, map[uint16]int{}
	for seed := range uint64(4) {
		did := dealInTurns(t, lastUnpriced, seed, 400)
		for _, outcome := range did.Outcomes {
			outcomes[outcome]++
		}
		for _, f := range did.Frames {
			verdicts[f.Verdict]++
		}
		for _, e := range did.Events {
			if e.Kind == exchange.Filled {
				fills[e.Market]++
			}
		}
	}
	t.Log(outcomes, verdicts, fills)
	require.Len(t, verdicts, 3)
	require.Len(t, fills, 7)
	for _, outcome := range []exchange.Outcome{exchange.InsufficientFunds, exchange.InsufficientFee, exchange.StateFull, exchange.CutShort, exchange.Expired} {
		require.NotZero(t, outcomes[outcome], "no operation ended in %s", outcome)
	}
}

func FuzzTurns(f *testing.F) {
	f.Add(uint64(5))
	f.Fuzz(func(t *testing.T, seed uint64) { dealInTurns(t, lastUnpriced, seed, 300) })
}

// turnInstructions is the most that a turn may add to a frame. It must fit in what the overhead leaves.
const turnInstructions = 2 << 20

// requireTurnFits runs the last frame again, with as long a turn as it can have.
func (x *venue) requireTurnFits(t testing.TB, serial replayed, did *exchange.Recorder) {
	p, wide := x.frames[0], &venue{host: exchange.NewHost(x.opening.Clone())}
	widening := frame.UpgradeItem{Image: OfEdition(lastUnpriced).Hash(), DayBlocks: 1, ReferenceRoom: 1, Width: 2}
	wide.host.Apply(frame.Placed{Kind: frame.Upgrade, Bytes: widening.Append(nil)}, true)
	wide.reopen()

	var txs []frame.Tx
	var extras []uint32
	for _, result := range did.Txs {
		tx := must(frame.ParseBody(p.Bytes[result.Start:result.End]))
		txs, extras = append(txs, tx), append(extras, result.Work-min(result.Work, exchange.FixedWork(&tx.Entry)))
	}
	count := wide.firstOutsideTurns(txs)
	if count == 0 {
		return
	}
	var ops [][]frame.Op
	for size := frame.Overhead + frame.MaxTurnSize; len(ops) < len(txs); ops = append(ops, txs[len(ops)].AppendOps(nil)) {
		if size += len(txs[len(ops)].Body) + frame.PointSize + frame.MaxExtraSize; size > frame.MaxFrameSize {
			break
		}
	}
	fit, work := fitInTurn(txs[:len(ops)], extras, count)
	if fit < len(ops) {
		if shorter := longestTurn(txs[:len(ops)], extras, count); shorter > 0 { // the rest are then its tail
			wide.requireTurnAddsLittle(t, p, ops, extras, shorter, serial)
		}
		ops = ops[:fit] // for the whole turn, and a serial frame that is as short
		p.Bytes = withWork(oneKeyFrame(0, ops), work)
		serial = wide.runAlone(t, p)
	}
	wide.requireTurnAddsLittle(t, p, ops, extras, min(count, len(ops)), serial)
}

// firstOutsideTurns returns the place of the first transaction that the rules allow in no turn.
func (x *venue) firstOutsideTurns(txs []frame.Tx) int {
	probe := exchange.NewHost(x.opening.Clone())
	probe.Recorder = new(exchange.Recorder)
	for i := range txs {
		alone := oneKeyFrame(0, [][]frame.Op{txs[i].AppendOps(nil)})
		probe.Apply(frame.Placed{Bytes: frame.AppendTurn(nil, alone, frame.MaxFrameWork, frame.Turn{Txs: 1}, []uint32{0})}, true)
		if probe.Recorder.Frames[i].Verdict != exchange.Applied {
			return i
		}
	}
	return len(txs)
}

func (x *venue) runAlone(t testing.TB, p frame.Placed) replayed {
	x.frames = []frame.Placed{p}
	runs, _ := x.replay(t)
	require.Equal(t, exchange.Applied, runs[0].verdict)
	return runs[0]
}

func (x *venue) requireTurnAddsLittle(t testing.TB, p frame.Placed, ops [][]frame.Op, extras []uint32, turn int, serial replayed) {
	p.Bytes = frame.AppendTurn(nil, oneKeyFrame(0, ops), frame.MaxFrameWork, frame.Turn{Txs: turn}, extras[:len(ops)])
	steps := x.runAlone(t, p).end.Steps
	t.Logf("%s: a turn of %d in %d adds %d instructions, to make %d", t.Name(), turn, len(ops), int(steps)-int(serial.end.Steps), steps)
	require.LessOrEqual(t, steps, serial.end.Steps+turnInstructions)
}

// longestTurn returns the longest, up to most, with which a frame can still hold all the transactions.
func longestTurn(txs []frame.Tx, extras []uint32, most int) int {
	for ; most > 0; most-- {
		if fit, _ := fitInTurn(txs, extras, most); fit == len(txs) {
			break
		}
	}
	return most
}

// fitInTurn returns how many transactions a frame with that turn can hold, where cancel-alls count for more, and their work.
func fitInTurn(txs []frame.Tx, extras []uint32, turn int) (fit int, work uint32) {
	var entries []frame.Entry
	for i, tx := range txs {
		tx.Extra = extras[i]
		entries = append(entries, tx.Entry)
		if _, counted := exchange.SpanOf(exchange.Spread{Width: 2}, entries, frame.Turn{Txs: turn}); counted > frame.MaxFrameWork {
			return i, work
		}
		work += exchange.FixedWork(&tx.Entry) + tx.Extra
	}
	return len(txs), work
}

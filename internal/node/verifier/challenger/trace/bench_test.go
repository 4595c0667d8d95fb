package trace

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// A full window at 40,000 transactions a second, with the most duels that one stake can have.
const (
	fullAccounts = 3_000_000
	fullBatches  = 20
	fullDuels    = 1215

	// A batch is so many stretches of ordinary frames, each ended by a heavy one and those that prepare for it.
	stretches      = fullDuels/fullBatches + 1
	ordinaryFrames = 1_200_000 / frame.MaxSignatures / stretches
	stretchFrames  = ordinaryFrames + (makers+frame.MaxSignatures-1)/frame.MaxSignatures + 1
)

// The operator has accounts of its own, far enough apart to share little of their paths.
const (
	takers        = frame.MaxFrameWork / frame.TxWork
	makers        = takers * ((frame.TxWork - exchange.OrderWork) / exchange.FillWork)
	accountsApart = 64
)

// operator makes the frame that touches the most cells, in a market of its own.
type operator struct {
	workload.Script
	market uint16
}

func (o *operator) sell(id uint32, price uint64) frame.Op {
	return frame.Op{Kind: frame.PlaceOrder, Side: frame.Sell, Market: o.market, OrderID: id, Price: price, Lots: 1}
}

// bury puts each account's order 0 at the bottom of its tree, under orders that never trade.
func (o *operator) bury() (frames []frame.Placed) {
	const dear = 1<<32 - 1
	ops := []frame.Op{o.sell(2, dear), o.sell(3, dear), o.sell(6, dear), o.sell(7, dear)}
	for digit := range 16 {
		ops = append(ops, o.sell(1<<(2*digit), dear))
	}
	for n := range uint64(takers + makers) {
		frames = append(frames, o.Frame(frame.TxWork, o.Tx(n*accountsApart, ops...)))
	}
	return frames
}

// strike rests orders that are each alone at their price, and sweeps them in a last frame that is full of operations.
func (o *operator) strike() (frames []frame.Placed) {
	var txs [][]byte
	for n := range uint32(makers) {
		txs = append(txs, o.Tx(uint64(takers+n)*accountsApart, o.sell(0, uint64(bits.Reverse32(n+1)>>1))))
	}
	for some := range slices.Chunk(txs, frame.MaxSignatures) {
		frames = append(frames, o.Frame(frame.MaxFrameWork, some...))
	}
	txs = nil
	sweep := frame.Op{Kind: frame.PlaceOrder, Market: o.market, TimeInForce: frame.ImmediateOrCancel, Price: 1 << 31, Lots: frame.TxWork}
	for n := range uint64(takers) {
		txs = append(txs, o.Tx(n*accountsApart, sweep))
	}
	for padding := slices.Repeat([]frame.Op{{Kind: frame.CancelAll}}, frame.MaxOps); len(slices.Concat(txs...))+len(txs[len(txs)-1]) < frame.MaxFrameSize; {
		txs = append(txs, o.Tx(0, padding...))
	}
	return append(frames, o.Frame(frame.MaxFrameWork, txs...))
}

func fullWindow(t testing.TB, dir string) *replay.Engine {
	population, store, setup := workload.NewPopulation(1, fullAccounts), state.New(), workload.Setup()
	o := &operator{workload.Script{Population: population, Chain: testChain}, uint16(len(setup.Markets))}
	setup.Markets = append(setup.Markets, exchange.Market{Base: 6, Quote: 3, Lot: 1, Tick: 1})
	const reserved = (takers + makers) * accountsApart
	_, err := exchange.Open(store, setup, func(yield func(exchange.OpeningAccount) bool) {
		n := 0
		for account := range population.Opening() {
			if n < reserved && n%accountsApart == 0 {
				account.Holdings = []exchange.Holding{{Asset: 3, Amount: 1 << 50}, {Asset: 6, Amount: 1 << 50}}
			}
			n++
			yield(account)
		}
	})
	require.NoError(t, err)
	generator, err := population.NewGenerator(workload.Config{Chain: testChain, Mix: workload.Exchange, Reserved: reserved})
	require.NoError(t, err)
	engine, err := replay.Create(replay.Config{Dir: dir, Chain: testChain}, store, replay.Checkpoint{Root: store.Root()})
	require.NoError(t, err)
	height, frames := uint64(0), o.bury()
	for batch := uint64(1); batch <= fullBatches; batch++ {
		for range stretches {
			for range ordinaryFrames {
				frames = append(frames, frame.Placed{Bytes: generator.Frame(frame.MaxSignatures)})
			}
			frames = append(frames, o.strike()...)
			height, frames[0].First = height+1, true
			require.NoError(t, engine.Apply(engine.Prepare(height, frames), nil, nil))
			frames = nil
		}
		_, err := engine.Seal(batch)
		require.NoError(t, err)
		require.NoError(t, engine.Checkpoint(batch, nil))
	}
	return engine
}

// BenchmarkDuels is the costliest round for a verifier: 1,215 duels enter
// different frames all over a window of full batches, whose frame roots it has.
// In each it checks the rival's 64 hashes and makes 64 of its own.
//
// It takes five minutes and 6 GB of disk to set up. Run it with -benchtime 1x.
func BenchmarkDuels(b *testing.B) {
	engine := fullWindow(b, b.TempDir())
	defer engine.Close()
	benchmarkDuels(b, engine)
}

func benchmarkDuels(b *testing.B, engine *replay.Engine) {
	var frames [fullBatches + 1]int
	for batch := uint64(1); batch <= fullBatches; batch++ {
		count, _, err := engine.End(batch)
		require.NoError(b, err)
		frames[batch] = int(count)
	}
	// A duel's earlier moves have made the engine load its probe.
	_, err := engine.Witnesses(1, []uint32{0})
	require.NoError(b, err)
	for _, c := range []struct {
		name    string
		fromEnd func() int // of its stretch
		part    uint32     // of the first split, the costliest to split again
	}{
		{"ordinary", func() int { return stretchFrames - rand.IntN(ordinaryFrames) }, 1}, // it has the curve arithmetic
		{"heaviest", func() int { return 1 }, 20},                                        // most of the writes come before it
	} {
		b.Run(c.name, func(b *testing.B) {
			var last *Job
			before := cpuTime(b)
			for b.Loop() {
				trace := New(engine, testChain)
				var moves errgroup.Group
				for duel := range fullDuels {
					batch := 1 + duel%fullBatches
					index := frames[batch] - duel/fullBatches*stretchFrames - c.fromEnd()
					job := trace.inTurn()
					moves.Go(func() error { return enter(job, uint64(batch), uint32(index), c.part) })
					last = job
				}
				require.NoError(b, moves.Wait())
			}
			b.ReportMetric((cpuTime(b)-before).Seconds()/float64(b.N), "cpu-s/op")
			end, err := last.run.Result()
			require.NoError(b, err)
			b.ReportMetric(float64(end.Steps), "steps/frame")
			b.ReportMetric(float64(last.run.Bytes()>>10), "KiB/frame")
			b.ReportMetric(float64(usage(b).Maxrss>>10), "MiB/peak-memory") // on Linux
		})
	}
}

// enter makes a duel's first move inside a frame.
func enter(job *Job, batch uint64, index, part uint32) error {
	for _, split := range []struct{ start, width uint32 }{{0, 1 << 18}, {part << 18, 1 << 12}} {
		positions := make([]uint64, 64)
		for i := range uint32(64) {
			positions[i] = machine.Position(index, split.start+(i+1)*split.width)
		}
		hashes, err := job.Hashes(batch, positions)
		if err != nil {
			return err
		}
		// By then the machine has halted, with the root that replay found.
		root, _ := job.rootBefore(batch, index+1)
		if halted, _ := machine.PastEnd(root).Hashes([]uint32{1}); split.start == 0 && hashes[62] != halted[0] {
			return errDisagree
		}
	}
	return nil
}

func usage(b *testing.B) (usage syscall.Rusage) {
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage
}

func cpuTime(b *testing.B) time.Duration {
	u := usage(b)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

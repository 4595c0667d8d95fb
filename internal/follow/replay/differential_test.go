package replay

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/node/verifier/history"
)

var (
	chainCount = flag.Uint64("chains", 10, "how many hostile chains to judge")
	firstChain = flag.Uint64("first-chain", 0, "the seed of the first")
)

// tally is what the judges have seen.
type tally struct {
	outcomes                            map[exchange.Outcome]int
	frames, emulated, restarts, imports int
	modelled                            int // chains that the model followed to their end
	mostMoved                           int // orders
	mostSteps                           uint32
}

// The rules run in order must agree with the audit's model, a sequencer's preview, the engine
// on several cores, the guest of each edition, the ledger's step, and history. For more chains:
//
//	go test ./internal/follow/replay -v -run EveryJudge -chains 1000 -first-chain 5000 -timeout 0
func TestEveryJudgeAgreesOnHostileChains(t *testing.T) {
	t.Parallel()
	seen := &tally{outcomes: map[exchange.Outcome]int{}}
	for seed := *firstChain; seed < *firstChain+*chainCount; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			c := newHostileChain(t, seed)
			c.judgeHistory(c.judgeEngine(seen))
			if seen.mostMoved = max(seen.mostMoved, c.moved); !c.model.Lost {
				seen.modelled++
			}
		})
	}
	t.Logf("%+v", *seen)
	for _, outcome := range []exchange.Outcome{
		exchange.Expired, exchange.DuplicateReference, exchange.ReferenceConflict, exchange.SimilarReference,
		exchange.Reopening, exchange.CutShort, exchange.StateFull,
	} {
		require.NotZero(t, seen.outcomes[outcome], "no operation ended in %s", outcome)
	}
	require.NotZero(t, seen.modelled)
}

// The engine checks signatures blocks ahead, and the guest when it comes to them. A key's age must mean the same to both.
func TestEveryJudgeAgreesUnderTheLedgersClock(t *testing.T) {
	t.Parallel()
	for seed := *firstChain; seed < *firstChain+*chainCount/2; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			c := newHostileChainWith(t, 8*seed+3, true)
			c.judgeHistory(c.judgeEngine(&tally{outcomes: map[exchange.Outcome]int{}}))
		})
	}
}

// judgeEngine replays the chain through restarts, imports and disputes, and returns what each block did.
func (c *hostileChain) judgeEngine(seen *tally) []*exchange.Recorder {
	t := c.t
	cfg := Config{Dir: t.TempDir(), Chain: testChain, partWeight: 1 << (14 + c.rng.IntN(8)), imageBatches: 1 + c.rng.Uint64N(4)}
	cfg.stretchFrames, cfg.shelfBatches = pick[uint32](c.hostile, 0, 4), pick[uint64](c.hostile, 0, 2)
	cfg.deepBytes = int64(cfg.imageBatches % 2) // so half of the chains read past the page cache
	var current atomic.Pointer[Engine]
	var e *Engine
	use := func(next *Engine) {
		e = next
		current.Store(e)
	}
	stop := func() {
		check(t, e.Close())
	}
	use(must(Create(cfg, c.opening.Clone(), Checkpoint{Root: c.root(0)})))
	defer stop()
	defer c.readAllAlong(&current)()

	records := make([]*exchange.Recorder, len(c.blocks))
	for n, final := uint64(1), uint64(0); n < uint64(len(c.batches)); n++ {
		c.play(e, n, records)
		if e.Hold(c.oneIn(2)); c.oneIn(8) {
			stop()
			use(must(Open(cfg)))
			e.Finalize(final)
			n, seen.restarts = e.Resumed().Batch, seen.restarts+1
			continue
		}
		check(t, e.Checkpoint(n, nil))
		c.dispute(e, n, seen)
		if c.oneIn(3) {
			final += c.rng.Uint64N(n - final)
			e.Finalize(final)
		}
		if c.oneIn(3) {
			c.dispute(e, final+1+c.rng.Uint64N(n-final), seen)
		}
		if c.oneIn(10) {
			export := c.export(e, final)
			stop()
			cfg.Dir = t.TempDir()
			use(must(importInto(cfg, export, c.trust)))
			n, seen.imports = final, seen.imports+1
		}
	}
	for _, block := range c.blocks {
		seen.frames += len(block.frames)
		for _, outcome := range block.did.Outcomes {
			seen.outcomes[outcome]++
		}
	}
	return records
}

func (c *hostileChain) export(e *Engine, final uint64) *bytes.Buffer {
	e.Hold(false)
	eventually(c.t, "the final state", func() (reached bool) {
		check(c.t, e.ReadFinal(func(at Checkpoint, _ *state.Store) { reached = at.Batch == final }))
		return reached
	})
	var export bytes.Buffer
	check(c.t, e.Export(&export))
	return &export
}

func (c *hostileChain) trust(at Checkpoint) error {
	if at.Root != c.root(at.Batch) {
		return fmt.Errorf("the export of batch %d has the wrong root", at.Batch)
	}
	return nil
}

// readAllAlong checks that readers see only the ends of blocks, until it is stopped.
func (c *hostileChain) readAllAlong(current *atomic.Pointer[Engine]) (stop func()) {
	var over atomic.Bool
	var reading sync.WaitGroup
	reading.Go(func() {
		for ; !over.Load(); time.Sleep(time.Millisecond) {
			current.Load().Read(func(height uint64, store *state.Store) {
				if height > 0 && *store.Get(exchange.CountersCell) != c.blocks[height-1].counters {
					c.t.Errorf("readers see the wrong counters at block %d", height)
				}
			})
		}
	})
	return func() { over.Store(true); reading.Wait() }
}

// pretend runs the blocks that are prepared as a machine with that many cores would.
func (e *Engine) pretend(cores int) {
	c := e.cores
	c.change(func() { c.all, c.free, c.kept = cores, c.free+cores-c.all, 0 })
}

// play seals a batch, and requires the same root, outcomes and events as in order.
func (c *hostileChain) play(e *Engine, number uint64, records []*exchange.Recorder) {
	var prepared []*Block
	for _, block := range c.batches[number].blocks {
		prepared = append(prepared, e.Prepare(block.height, block.frames))
	}
	e.pretend(pick(c.hostile, 6, 8, 16))
	for _, b := range prepared {
		want, got := &c.blocks[b.Height-1].did, new(exchange.Recorder)
		check(c.t, e.Apply(b, got, nil))
		same := slices.Equal(want.Frames, got.Frames) && slices.Equal(want.Txs, got.Txs) && slices.Equal(want.Outcomes, got.Outcomes) &&
			slices.Equal(want.Events, got.Events) && slices.Equal(want.Withdrawals, got.Withdrawals) && slices.Equal(want.Keys, got.Keys)
		require.True(c.t, same, "the engine records something else in block %d", b.Height)
		records[b.Height-1] = got
	}
	require.Equal(c.t, c.root(number), must(e.Seal(number)), "batch %d", number)
}

// dispute runs some of a batch's frames in the machine, on the engine's witnesses, and has the ledger check a few steps of each.
func (c *hostileChain) dispute(e *Engine, number uint64, seen *tally) {
	t, b := c.t, c.batches[number]
	if c.oneIn(2) {
		require.Equal(t, b.roots, must(e.allRoots(number)), "batch %d", number)
	}
	frames := []uint32{0}
	for _, f := range c.rng.Perm(len(b.frames))[:min(5, len(b.frames))] {
		frames = append(frames, uint32(f))
	}
	for i, w := range must(e.Witnesses(number, frames)) {
		f, batch := frames[i], machine.Batch{Chain: testChain, Frames: w.Frames, Count: w.Count}
		run := must(machine.NewRun(machine.Frame{Batch: batch, Index: f, Placed: w.Frame, Path: w.Path, State: w.State}))
		end, err := run.Result()
		if err != nil || end.Void != "" || w.State.Root() != b.roots[f] || end.Root != b.roots[f+1] {
			t.Fatalf("batch %d, frame %d: the guest gives %+v, %v, and the rules %v: %x", number, f, end, err, b.roots[f+1], w.Frame.Bytes)
		}
		if w.Frame.Kind != frame.Upgrade {
			require.LessOrEqual(t, end.Steps, ceiling(len(w.Frame.Bytes), b.work[f], b.image), "batch %d, frame %d: %x", number, f, w.Frame.Bytes)
		}
		seen.emulated, seen.mostSteps = seen.emulated+1, max(seen.mostSteps, end.Steps)
		steps := []uint32{0, c.rng.Uint32N(end.Steps), end.Steps - 1, machine.FrameSteps - 1}
		if c.oneIn(4) {
			calls := must(run.Calls())
			steps = append(steps, calls[0].Step, pick(c.hostile, calls...).Step)
		}
		for _, step := range steps {
			hashes := must(run.Hashes([]uint32{step, step + 1}))
			after, err := b.image.Check(batch, machine.Position(f, step), hashes[0], must(run.Prove(step)))
			require.NoError(t, err, "batch %d, frame %d, step %d", number, f, step)
			require.Equal(t, hashes[1], after, "batch %d, frame %d, step %d", number, f, step)
		}
	}
}

// ceiling is the most steps that a frame may take, if the largest is to fit the machine.
func ceiling(size int, work uint32, image *machine.Image) uint32 {
	const fixed, perByte = 10_000, 220
	if !slices.Contains(machine.Editions()[:clockEdition], image) { // a plain transaction's counted steps are recorded at their prices
		return fixed + perByte*uint32(size) + exchange.PricedInstructions*work
	}
	return fixed + perByte*uint32(size) + exchange.UnitInstructions*work
}

// judgeHistory checks that its feed has no gap, and that each line of a statement follows from the last.
func (c *hostileChain) judgeHistory(records []*exchange.Recorder) {
	store := must(history.Open(c.t.TempDir(), testChain, 1<<30, history.Position{}))
	defer store.Close()
	var posted uint64
	for i, block := range c.blocks {
		summary := &api.BlockSummary{Height: block.height, FirstTransaction: posted}
		for _, p := range block.frames {
			summary.Transactions += uint32(history.Count(p))
		}
		check(c.t, store.Append(&history.Block{Summary: summary, Frames: block.frames, Results: records[i]}))
		posted += uint64(summary.Transactions)
	}
	for next := uint64(0); next < posted; {
		message := must(store.View().Transactions(next, nil))
		for _, tx := range message.Transactions {
			require.Equal(c.t, next, tx.Number)
			next++
		}
		require.Equal(c.t, next, message.Next)
	}
	for range 4 {
		c.judgeStatement(store.View(), c.near(c.AccountCount()))
	}
}

func (c *hostileChain) judgeStatement(v history.View, account uint64) {
	spread := func(amounts []*api.AssetAmount) []uint64 {
		all := make([]uint64, c.setup.Assets)
		for _, a := range amounts {
			all[a.Asset] = a.Amount
		}
		return all
	}
	now, running := history.Holdings{Account: account, At: v.End().Transactions, Amounts: spread(nil)}, spread(nil)
	for asset := range uint16(c.setup.Assets) {
		now.Amounts[asset], running[asset] = c.Balance(account, asset).Total(), exchange.NewView(c.opening).Balance(account, asset).Total()
	}
	earmarks := map[string]*api.Earmark{} // as their last lines left them
	for from, more := uint64(0), true; more; {
		page := must(v.Statement(now, from, 100+c.rng.IntN(2000)))
		require.Equal(c.t, running, spread(page.Opening), "account %d", account)
		for _, line := range page.Lines {
			if running[line.Asset] += line.Credit - line.Debit; running[line.Asset] != line.Balance {
				c.t.Fatalf("account %d: line %v does not follow", account, line)
			}
			if e := line.Earmark; e != nil {
				earmarks[fmt.Sprint(e.Payer, " ", e.Reference)] = e
			}
		}
		require.Equal(c.t, running, spread(page.Closing), "account %d", account)
		from, more = page.Next, page.More
	}
	require.Equal(c.t, now.Amounts, running, "account %d", account)
	for _, e := range c.Earmarks(account, 0) {
		if e != nil {
			require.Equal(c.t, history.DescribeEarmark(e, false).String(), earmarks[fmt.Sprint(e.Payer, " ", e.Reference)].String(), "account %d", account)
		}
	}
}

package trace

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/lab/workload"
)

var (
	_ player.Trace = (*Trace)(nil)

	testChain = frame.ChainID{7}
)

// rollup is an engine with some sealed batches, and what the ledger would know of them.
type rollup struct {
	*replay.Engine
	batches map[uint64]machine.Batch
	passes  atomic.Int64
	gate    func() error // called at the start of each pass, if set
}

func (r *rollup) Witnesses(batch uint64, frames []uint32) ([]replay.Witness, error) {
	r.passes.Add(1)
	if r.gate != nil {
		if err := r.gate(); err != nil {
			return nil, err
		}
	}
	return r.Engine.Witnesses(batch, frames)
}

func newRollup(t testing.TB, accounts, batches, frames, txsPerFrame int, options ...func(*replay.Engine)) *rollup {
	population, store := workload.NewPopulation(1, accounts), state.New()
	_, err := exchange.Open(store, workload.Setup(), population.Opening())
	require.NoError(t, err)
	generator, err := population.NewGenerator(workload.Config{Chain: testChain, Mix: workload.Exchange})
	require.NoError(t, err)
	engine, err := replay.Create(replay.Config{Dir: t.TempDir(), Chain: testChain}, store, replay.Checkpoint{Root: store.Root()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	for _, option := range options {
		option(engine)
	}
	r := &rollup{Engine: engine, batches: map[uint64]machine.Batch{}}
	for batch := uint64(1); batch <= uint64(batches); batch++ {
		placed, leaves := make([]frame.Placed, frames), make([]merkle.Hash, frames)
		for i := range placed {
			placed[i] = frame.Placed{First: i == 0, Bytes: generator.Frame(txsPerFrame)}
			leaves[i] = placed[i].Leaf()
		}
		require.NoError(t, engine.Apply(engine.Prepare(batch, placed), nil, nil))
		_, err := engine.Seal(batch)
		require.NoError(t, err)
		r.batches[batch] = machine.Batch{Chain: testChain, Frames: merkle.Root(leaves), Count: uint32(frames)}
	}
	return r
}

var errDisagree = errors.New("the ledger's step does not give the trace's hash")

// step checks the trace against the ledger's step at one position.
func (r *rollup) step(trace *Trace, batch, position uint64) error {
	hashes, err := trace.Hashes(batch, []uint64{position, position + 1})
	if err != nil {
		return err
	}
	proof, err := trace.Prove(batch, position)
	if err != nil {
		return err
	}
	post, err := machine.Guest().Check(r.batches[batch], position, hashes[0], proof)
	if err == nil && post != hashes[1] {
		return errDisagree
	}
	return err
}

// A later batch exists, and none of it may show in an earlier one's padding.
func TestTheLedgerAgreesAtEveryEdge(t *testing.T) { // faults G3, G10
	const frames = 3
	r := newRollup(t, 100, 3, frames, 5)
	trace := New(r, testChain)
	for batch := uint64(1); batch <= 2; batch++ {
		ends, err := trace.Hashes(batch, []uint64{0, machine.Position(frames, 0), machine.BatchSteps})
		require.NoError(t, err)
		parent, _ := r.Root(batch - 1)
		root, _ := r.Root(batch)
		require.Equal(t, []merkle.Hash{parent, root, root}, ends)

		for _, index := range []uint32{0, 1, frames - 1, frames, frames + 1, machine.MaxFrames - 1} {
			run, err := trace.Run(batch, index)
			require.NoError(t, err)
			end, err := run.Result()
			require.NoError(t, err)
			for _, step := range []uint32{0, 1, end.Steps / 2, end.Steps - 1, end.Steps, machine.FrameSteps - 2, machine.FrameSteps - 1} {
				require.NoError(t, r.step(trace, batch, machine.Position(index, step)), "batch %d, frame %d, step %d", batch, index, step)
			}
		}
	}
}

func TestEachBatchIsTracedUnderItsOwnSigningID(t *testing.T) {
	restored := testChain.Restored(1, merkle.Hash{})
	r := newRollup(t, 100, 1, 1, 5)
	generator, err := workload.NewPopulation(1, 100).NewGenerator(workload.Config{Chain: restored, Mix: workload.Exchange})
	require.NoError(t, err)
	placed, results := frame.Placed{First: true, Bytes: generator.Frame(50)}, new(exchange.Recorder)
	r.SignUnder(restored)
	require.NoError(t, r.Apply(r.Prepare(2, []frame.Placed{placed}), results, nil))
	require.Equal(t, exchange.Applied, results.Frames[0].Verdict)
	_, err = r.Seal(2)
	require.NoError(t, err)
	r.batches[2] = machine.Batch{Chain: restored, Frames: merkle.Root([]merkle.Hash{placed.Leaf()}), Count: 1}

	trace := New(r, testChain)
	for number, batch := range r.batches {
		trace.Sealed(number, batch.Chain)
	}
	for number := range r.batches {
		run, err := trace.Run(number, 0)
		require.NoError(t, err)
		end, err := run.Result()
		require.NoError(t, err)
		root, _ := r.Root(number)
		require.Equal(t, root, end.Root)
		require.NoError(t, r.step(trace, number, machine.Position(0, machine.FrameSteps-1)))
	}
}

func TestMovesInABatchThatHadNoSurvey(t *testing.T) {
	r := newRollup(t, 100, 2, 3, 5, held)
	trace, split := New(unreleased{r}, testChain), make([]uint64, 64)
	for i := range split {
		split[i] = machine.Position(1, 0) + uint64(i+1)*machine.FrameSteps/64
	}
	hashes, err := trace.Hashes(2, split)
	require.NoError(t, err)
	require.NoError(t, r.step(trace, 2, split[63]-1))
	require.NoError(t, r.step(trace, 1, machine.Position(2, 700)))
	require.NoError(t, r.step(trace, 1, machine.BatchSteps-1))

	surveyed, err := New(newRollup(t, 100, 2, 3, 5), testChain).Hashes(2, split)
	require.NoError(t, err)
	require.Equal(t, surveyed, hashes)
}

func held(e *replay.Engine) {
	e.Hold(true)
	e.SkipSurveysThrough(2)
}

// unreleased keeps a hold on.
type unreleased struct{ *rollup }

func (unreleased) Hold(bool) {}

func TestBadRequestsAreRefused(t *testing.T) {
	r := newRollup(t, 100, 1, 2, 5)
	trace := New(r, testChain)
	_, err := trace.Hashes(2, []uint64{1})
	require.ErrorIs(t, err, replay.ErrNotHeld)
	_, err = trace.Hashes(1, []uint64{machine.BatchSteps + 1})
	require.ErrorContains(t, err, "past a batch's")
	_, err = trace.Prove(1, machine.BatchSteps)
	require.ErrorContains(t, err, "past a batch's")

	// A failed pass is not remembered, and keeps no core.
	r.gate = func() error { return replay.ErrClosed }
	cores := trace.freeCores
	for range cores + 1 {
		require.ErrorIs(t, r.step(trace, 1, 100), replay.ErrClosed)
	}
	r.gate = nil
	require.NoError(t, r.step(trace, 1, 100))
	require.Equal(t, cores, trace.freeCores)
}

func (t *Trace) queued() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.waiting) + len(t.ready)
}

func TestWaitingRequestsShareAPass(t *testing.T) {
	const batches, frames = 3, maxFetch + 10
	r := newRollup(t, 100, batches, frames, 1)
	trace := New(r, testChain)
	began, release := make(chan struct{}), make(chan struct{})
	r.gate = sync.OnceValue(func() error {
		close(began)
		<-release
		return nil
	})
	var duels errgroup.Group
	duels.Go(func() error { return r.step(trace, 1, 100) })
	<-began
	for batch := range uint64(batches) {
		for index := range uint32(frames) {
			duels.Go(func() error { return r.step(trace, batch+1, machine.Position(index, 500)) })
		}
	}
	require.Eventually(t, func() bool { return trace.queued() == batches*frames }, time.Minute, time.Millisecond)
	close(release)
	require.NoError(t, duels.Wait())
	require.EqualValues(t, 1+2*batches, r.passes.Load())

	trace.Forget(2)
	require.Equal(t, frames, trace.runs.runs.Len())
	trace.Forget(3)
	require.Zero(t, trace.runs.bytes)
}

func TestAFullCacheCostsOnlyTime(t *testing.T) {
	const frames, limit = 40, 1 << 20
	r := newRollup(t, 100, 2, frames, 4)
	trace := New(r, testChain)
	trace.runs.limit = limit
	var duels errgroup.Group
	for seed := range uint64(200) {
		duels.Go(func() error {
			rng := rand.New(rand.NewPCG(seed, 0))
			if seed%20 == 0 {
				trace.Forget(1)
			}
			return r.step(trace, 1+rng.Uint64N(2), machine.Position(rng.Uint32N(frames+2), rng.Uint32N(20000)))
		})
	}
	require.NoError(t, duels.Wait())
	require.LessOrEqual(t, trace.runs.bytes, limit)
}

func TestADuelNeedsNoSecondPassForWantOfCache(t *testing.T) {
	r := newRollup(t, 100, 1, 3, 4)
	trace := New(r, testChain)
	trace.runs.limit = 1
	for index := range uint32(3) {
		require.NoError(t, r.step(trace, 1, machine.Position(index, 100)))
	}
	trace.mu.Lock()
	trace.fetching = true // so no pass can start
	trace.mu.Unlock()
	for move := range uint32(6) {
		require.NoError(t, r.step(trace, 1, machine.Position(move%3, 100)))
	}
}

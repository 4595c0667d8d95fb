// Package trace answers a dispute's questions: the machine's hash at any
// position of an undecided batch, and the proof of any step.
//
// A duel narrows 2^42 steps in seven splits. The first three cut only at frame
// boundaries, where the hash is a state root that native replay supplies. The
// rest fall inside one frame, which is emulated from a witness of the state.
//
// Fetching a witness costs a pass over the batch, however many frames are
// asked for. So callers should ask for all their duels at once, each from its
// own goroutine: requests that wait together share a pass, and the package
// limits the cores and the memory that they use.
package trace

import (
	"fmt"
	"strconv"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/machine"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/parallel"
	"github.com/tidewell/quayside/internal/replay"
)

// maxBatches is how many batches' frame roots are kept: as many as can be
// backed at once. A batch of 1.2 million transactions takes under 1 MB.
const maxBatches = 64

// Source is the part of [replay.Engine] that a trace needs.
type Source interface {
	FrameRoots(batch uint64) ([]merkle.Hash, error)
	Witnesses(batch uint64, frames []uint32) ([]replay.Witness, error)
}

// Trace is the true trace of every undecided batch. It is safe for concurrent use.
type Trace struct {
	source Source
	chain  frame.ChainID
	// cores holds a token for each emulation in progress. A quarter of the
	// cores are left free, or replay and the engine's passes would queue behind them.
	cores chan struct{}

	roots     *lru.Cache[uint64, []merkle.Hash]
	rootsOnce singleflight.Group

	handing sync.Mutex // held while a pass's callers wait for cores

	mu       sync.Mutex
	runs     *runCache
	waiting  map[uint64][]*request // by batch; bounded by the callers, who block
	fetching bool
}

// New returns the trace of the batches that source holds.
func New(source Source, chain frame.ChainID) *Trace {
	roots, _ := lru.New[uint64, []merkle.Hash](maxBatches) // fails only for a size below 1
	return &Trace{
		source: source, chain: chain, cores: make(chan struct{}, max(1, parallel.Cores()*3/4)),
		roots: roots, runs: newRunCache(maxCachedBytes), waiting: map[uint64][]*request{},
	}
}

// FrameRoots returns the root before each frame of a batch, and then the
// batch's own. The caller must not change them.
func (t *Trace) FrameRoots(batch uint64) ([]merkle.Hash, error) {
	roots, err, _ := t.rootsOnce.Do(strconv.FormatUint(batch, 10), func() (any, error) {
		if roots, ok := t.roots.Get(batch); ok {
			return roots, nil
		}
		roots, err := t.source.FrameRoots(batch)
		if err != nil {
			return nil, fmt.Errorf("frame roots of batch %d: %w", batch, err)
		}
		t.roots.Add(batch, roots)
		return roots, nil
	})
	if err != nil {
		return nil, err
	}
	return roots.([]merkle.Hash), nil
}

// Warm computes a batch's frame roots, so that its first move need not wait for them.
func (t *Trace) Warm(batch uint64) error {
	_, err := t.FrameRoots(batch)
	return err
}

// Forget frees what is cached of every batch up to and including the given one.
func (t *Trace) Forget(batch uint64) {
	for _, cached := range t.roots.Keys() {
		if cached <= batch {
			t.roots.Remove(cached)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.runs.forget(batch)
}

// Hashes returns the machine's hash at each position, from 0 to
// [machine.BatchSteps]. Neighbours in one frame share a run.
func (t *Trace) Hashes(batch uint64, positions []uint64) ([]merkle.Hash, error) {
	for _, position := range positions {
		if position > machine.BatchSteps {
			return nil, pastEnd(position)
		}
	}
	roots, err := t.FrameRoots(batch)
	if err != nil {
		return nil, err
	}
	hashes := make([]merkle.Hash, 0, len(positions))
	for len(positions) > 0 {
		index, step := machine.Split(positions[0])
		if step == 0 {
			hashes, positions = append(hashes, roots[min(int(index), len(roots)-1)]), positions[1:]
			continue
		}
		steps := stepsIn(index, positions)
		if err := t.withRun(batch, index, func(run *machine.Run) error {
			found, err := run.Hashes(steps)
			hashes = append(hashes, found...)
			return err
		}); err != nil {
			return nil, err
		}
		positions = positions[len(steps):]
	}
	return hashes, nil
}

// stepsIn returns the steps of the leading positions that are in the given frame.
func stepsIn(index uint32, positions []uint64) (steps []uint32) {
	for _, position := range positions {
		in, step := machine.Split(position)
		if in != index {
			break
		}
		steps = append(steps, step)
	}
	return steps
}

// Prove returns the proof of the step from position to position+1.
func (t *Trace) Prove(batch, position uint64) (proof []byte, err error) {
	if position >= machine.BatchSteps {
		return nil, pastEnd(position)
	}
	index, step := machine.Split(position)
	err = t.withRun(batch, index, func(run *machine.Run) error {
		proof, err = run.Prove(step)
		return err
	})
	return proof, err
}

// Run returns the trace of one frame, which may be past the batch's end.
func (t *Trace) Run(batch uint64, index uint32) (run *machine.Run, err error) {
	err = t.withRun(batch, index, func(found *machine.Run) error {
		run = found
		return nil
	})
	return run, err
}

func pastEnd(position uint64) error {
	return fmt.Errorf("position %d is past a batch's %d steps", position, uint64(machine.BatchSteps))
}

// withRun calls use with a frame's run, on one of the trace's cores.
func (t *Trace) withRun(batch uint64, index uint32, use func(*machine.Run) error) error {
	roots, err := t.FrameRoots(batch)
	if err != nil {
		return err
	}
	if last := len(roots) - 1; int(index) >= last {
		return use(machine.PastEnd(roots[last]))
	}
	run, err := t.acquire(runKey{batch, index})
	if err == nil {
		err = use(run)
		<-t.cores
	}
	if err != nil {
		return fmt.Errorf("batch %d, frame %d: %w", batch, index, err)
	}
	return nil
}

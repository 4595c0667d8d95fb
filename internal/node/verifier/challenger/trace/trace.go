// Package trace answers a dispute's questions: the machine's hash at any
// position of an undecided batch, and the proof of any step.
//
// A duel narrows 2^42 steps in seven splits. The first three cut only at frame
// boundaries, where the hash is a state root that native replay supplies: it has those
// of the first two at hand, and runs 64 frames again for the third. The
// rest fall inside one frame, which is emulated from a witness of the state.
//
// Fetching a witness, or the third split, costs a pass: a probe goes to the batch, and through it to
// each frame that is asked for. So callers should ask for all their duels at once, each through a
// [Job] of its own: requests that wait together share a pass, and the package
// limits the cores and the memory that they use.
//
// One clock that runs out loses every duel, so when work queues up, the job
// that is due first goes first. A job that needs only frame roots which are
// known already never queues.
package trace

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/follow/replay"
)

// Source is the part of [replay.Engine] that a trace needs.
type Source interface {
	End(batch uint64) (frames uint32, root merkle.Hash, err error)
	KnownRoot(batch uint64, frame uint32) (root merkle.Hash, ok bool)
	FrameRoots(batch uint64, frames []uint32) ([]merkle.Hash, error)
	Witnesses(batch uint64, frames []uint32) ([]replay.Witness, error)
	HasWitness(batch uint64, frame uint32) bool
	Hold(on bool)
	ExpectDuel()
}

// Trace is the true trace of every undecided batch. It is safe for concurrent use.
type Trace struct {
	source Source
	chain  frame.ChainID
	jobs   atomic.Uint64

	mu   sync.Mutex
	runs *runCache
	// restored has the signing id of each batch whose id is not the chain's.
	restored map[uint64]frame.ChainID
	// Requests wait for a pass, and are then ready for a core. Their callers block, which bounds them.
	waiting, ready []*request
	busy           int    // requests that have not finished
	fetching       bool   // a goroutine is making passes
	stay           stay   // empty unless the probe is waiting between two passes
	sweptTo        uint64 // the next pass is over this batch, or the first after it
	// freeCores counts the emulations that may still start. A quarter of the
	// cores are left out, or replay and the engine's passes would queue behind them.
	freeCores  int
	dispatched sync.Cond
}

// New returns the trace of the batches that source holds.
func New(source Source, chain frame.ChainID) *Trace {
	t := &Trace{source: source, chain: chain, restored: map[uint64]frame.ChainID{}, runs: newRunCache(maxCachedBytes), freeCores: max(1, parallel.Cores()*3/4)}
	t.dispatched.L = &t.mu
	return t
}

// Forget frees what is cached of every batch up to and including the given one.
func (t *Trace) Forget(batch uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.runs.forget(batch)
	maps.DeleteFunc(t.restored, func(number uint64, _ frame.ChainID) bool { return number <= batch })
}

// Sealed gives the signing id of a batch's frames. It must come before any question about a batch from after a restore.
func (t *Trace) Sealed(batch uint64, signingID frame.ChainID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if signingID != t.chain {
		t.restored[batch] = signingID
	}
}

func (t *Trace) signingID(batch uint64) frame.ChainID {
	t.mu.Lock()
	defer t.mu.Unlock()
	return cmp.Or(t.restored[batch], t.chain)
}

// A Job is the trace as one move sees it. It is for one goroutine.
type Job struct {
	trace  *Trace
	ctx    context.Context
	due    time.Time
	number uint64

	// The last run that it used, which a full cache must not take from it in mid-move.
	key runKey
	run *machine.Run
}

// By returns a job that should be done by a given time. That sets only its
// place in line: behind those due sooner, and those due with it and made
// before it. Once ctx has ended, it leaves the line with ctx's error.
func (t *Trace) By(ctx context.Context, due time.Time) *Job {
	return &Job{trace: t, ctx: ctx, due: due, number: t.jobs.Add(1)}
}

func (t *Trace) inTurn() *Job { return t.By(context.Background(), time.Time{}) }

// Hashes is [Job.Hashes] for a caller with no deadlines.
func (t *Trace) Hashes(batch uint64, positions []uint64) ([]merkle.Hash, error) {
	return t.inTurn().Hashes(batch, positions)
}

// Prove is [Job.Prove] for a caller with no deadlines.
func (t *Trace) Prove(batch, position uint64) ([]byte, error) {
	return t.inTurn().Prove(batch, position)
}

// rootBefore returns the root before a frame. One that is not known costs a pass,
// or even a survey, so it asks for that only if it has no other way.
func (j *Job) rootBefore(batch uint64, index uint32) (merkle.Hash, error) {
	t := j.trace
	frames, root, err := t.source.End(batch)
	if err != nil || index >= frames {
		return root, err
	}
	if root, ok := t.source.KnownRoot(batch, index); ok {
		return root, nil
	}
	if j.run != nil && j.key == (runKey{batch, index - 1}) {
		err := j.withRun(batch, index-1, func(run *machine.Run) error {
			end, err := run.Result()
			root = end.Root
			return err
		})
		return root, err
	}
	r := &request{job: j, key: runKey{batch, index}, wantsRoot: true}
	if err := t.await(r); err != nil {
		return root, err
	}
	t.finish(0)
	return r.root, nil
}

// Hashes returns the machine's hash at each position, from 0 to
// [machine.BatchSteps]. Neighbours in one frame share a run.
func (j *Job) Hashes(batch uint64, positions []uint64) ([]merkle.Hash, error) {
	for _, position := range positions {
		if position > machine.BatchSteps {
			return nil, pastEnd(position)
		}
	}
	j.trace.source.ExpectDuel() // a duel's first moves come blocks before it needs a witness
	hashes := make([]merkle.Hash, 0, len(positions))
	for len(positions) > 0 {
		index, step := machine.Split(positions[0])
		if step == 0 {
			root, err := j.rootBefore(batch, index)
			if err != nil {
				return nil, fmt.Errorf("batch %d, before frame %d: %w", batch, index, err)
			}
			hashes, positions = append(hashes, root), positions[1:]
			continue
		}
		steps := stepsIn(index, positions)
		if err := j.withRun(batch, index, func(run *machine.Run) error {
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
func (j *Job) Prove(batch, position uint64) (proof []byte, err error) {
	if position >= machine.BatchSteps {
		return nil, pastEnd(position)
	}
	index, step := machine.Split(position)
	err = j.withRun(batch, index, func(run *machine.Run) error {
		proof, err = run.Prove(step)
		return err
	})
	return proof, err
}

// Run returns the trace of one frame, which may be past the batch's end.
func (t *Trace) Run(batch uint64, index uint32) (run *machine.Run, err error) {
	err = t.inTurn().withRun(batch, index, func(found *machine.Run) error {
		run = found
		return nil
	})
	return run, err
}

func pastEnd(position uint64) error {
	return fmt.Errorf("position %d is past a batch's %d steps", position, uint64(machine.BatchSteps))
}

// withRun calls use with a frame's run, on one of the trace's cores.
func (j *Job) withRun(batch uint64, index uint32, use func(*machine.Run) error) (err error) {
	t, r := j.trace, &request{job: j, key: runKey{batch, index}}
	if frames, root, err := t.source.End(batch); err != nil {
		return err
	} else if index >= frames {
		return use(machine.PastEnd(root))
	}
	if j.key == r.key {
		r.run = j.run
	}
	if err = t.await(r); err == nil {
		if r.run == nil { // the source has saved its witness
			err = t.load(batch, []*request{r})
		}
		if err == nil {
			j.key, j.run = r.key, r.run
			err = use(r.run)
		}
		t.finish(1)
	}
	if err != nil {
		return fmt.Errorf("batch %d, frame %d: %w", batch, index, err)
	}
	return nil
}

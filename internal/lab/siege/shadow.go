package siege

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// A Shadow runs the rules on one state, with no signature check, journal or file. It shares
// nothing with a verifier's store, so its roots also check the verifier's.
type Shadow struct {
	// Declared and Used are the work of all frames so far. An attack whose operations failed would leave much unused.
	Declared, Used uint64

	store    *state.Store
	executor *execute.Executor
	recorder exchange.Recorder
	work     []uint64 // of each frame of the batch so far: what it declared or used, whichever is more
	forged   func([]byte) bool
	rng      *rand.Rand
	last     Batch
}

// NewShadow takes over the opening state. Forged says whether a frame's signatures are false.
func NewShadow(opening *state.Store, forged func([]byte) bool, seed uint64) *Shadow {
	s := &Shadow{
		store: opening, executor: execute.NewMarking(opening), recorder: exchange.Recorder{NoEvents: true},
		forged: forged, rng: rand.New(rand.NewPCG(seed, 1)),
	}
	s.last.Root = opening.Root()
	return s
}

// Replay runs the next batch, and finds that many targets in it. A liar needs true hashes only for its own
// splits, which are the second of three unless it splits first. The others take far more hashing.
func (s *Shadow) Replay(ctx context.Context, frames []frame.Placed, targets int, splitsFirst bool) (*Batch, error) {
	b := &Batch{Number: s.last.Number + 1, Parent: s.last.Root, roots: map[uint32]merkle.Hash{}}
	var stops []uint32
	chosen := heaviest(s.rng, Works(frames), targets, splitsFirst)
	s.work = s.work[:0]
	for _, target := range chosen {
		stops = appendCuts(stops, target, stretchFrames)
		if splitsFirst {
			stops = appendCuts(appendCuts(stops, target, groupFrames), target, 1)
		}
	}
	slices.Sort(stops)
	var at uint32
	for _, stop := range slices.Compact(stops) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		s.run(frames[at:stop])
		b.roots[stop] = s.store.Root()
		at = stop
	}
	s.run(frames[at:])
	b.Root = s.store.Root()
	for _, target := range chosen {
		b.aim(s.rng, target, s.work[target])
	}
	s.last = *b
	return b, nil
}

func (s *Shadow) run(frames []frame.Placed) {
	var authentic [stretchFrames]bool
	for some := range slices.Chunk(frames, stretchFrames) {
		for i := range some {
			authentic[i] = !s.forged(some[i].Bytes)
		}
		s.recorder.Reset()
		for _, change := range s.executor.Run(some, authentic[:len(some)], &s.recorder) {
			change.Discard()
		}
		for i, work := range Works(some) {
			declared, used := uint64(work), uint64(0)
			for _, tx := range s.recorder.TxsOf(s.recorder.Frames[i]) {
				used += uint64(tx.Work)
			}
			s.Declared, s.Used, s.work = s.Declared+declared, s.Used+used, append(s.work, max(declared, used))
		}
	}
}

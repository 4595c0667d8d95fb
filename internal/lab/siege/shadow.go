package siege

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

const (
	// A duel's first split cuts a batch into groups, its second a group into stretches, and its third a stretch into frames.
	stretchFrames = 64
	groupFrames   = stretchFrames * stretchFrames
	// stepsPerWork is under what the machine takes for any attack's unit of work, so that a lie falls on a real step.
	stepsPerWork = 200
)

// Batch is all that the liars know of one.
type Batch struct {
	Number       uint64
	Parent, Root merkle.Hash

	targets []uint64               // positions in its heaviest frames
	roots   map[uint32]merkle.Hash // before some frames: those that lead a duel to a target
}

// A Shadow runs the rules on one state, with no signature check, journal or file. It shares
// nothing with a verifier's store, so its roots also check the verifier's.
type Shadow struct {
	// Declared and Used are the work of all frames so far. An attack whose operations failed would leave much unused.
	Declared, Used uint64

	store    *state.Store
	executor *execute.Executor
	recorder exchange.Recorder
	forged   func([]byte) bool
	rng      *rand.Rand
	last     Batch
}

// NewShadow takes over the opening state. Forged says whether a frame's signatures are false.
func NewShadow(opening *state.Store, forged func([]byte) bool, seed uint64) *Shadow {
	s := &Shadow{
		store: opening, executor: execute.New(opening), recorder: exchange.Recorder{NoEvents: true},
		forged: forged, rng: rand.New(rand.NewPCG(seed, 1)), last: Batch{Root: opening.Root()},
	}
	s.executor.Cores = 2
	return s
}

// Replay runs the next batch, and finds that many targets in it. A liar needs true hashes only for its own
// splits, which are the second of three unless it splits first. The others take far more hashing.
func (s *Shadow) Replay(ctx context.Context, frames []frame.Placed, targets int, splitsFirst bool) (*Batch, error) {
	b := &Batch{Number: s.last.Number + 1, Parent: s.last.Root, roots: map[uint32]merkle.Hash{}}
	var stops []uint32
	for _, target := range s.heaviest(frames, targets) {
		steps := uint64(workOf(frames[target:target+1])) * stepsPerWork
		b.targets = append(b.targets, uint64(target)*machine.FrameSteps+steps-s.rng.Uint64N(steps/8+1))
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
	s.last = *b
	return b, nil
}

// appendCuts appends the cuts, every span frames, that come before target in the split which has it.
func appendCuts(cuts []uint32, target, span uint32) []uint32 {
	for cut := target - target%(span*stretchFrames) + span; cut <= target; cut += span {
		cuts = append(cuts, cut)
	}
	return cuts
}

func workOf(frames []frame.Placed) (sum int) {
	for i := range frames {
		_, work := frame.Cost(frames[i].Kind, frames[i].Bytes)
		sum += int(work)
	}
	return sum
}

// heaviest returns up to count frames, all different. It deals them from the stretches with nearly the most work,
// and takes the last heavy frames of each, which have the most to run before them.
func (s *Shadow) heaviest(frames []frame.Placed, count int) (chosen []uint32) {
	type stretch struct {
		work  int
		heavy []uint32
	}
	most := 0
	for i := range frames {
		most = max(most, workOf(frames[i:i+1]))
	}
	stretches := make([]stretch, (len(frames)+stretchFrames-1)/stretchFrames)
	for i := range slices.Backward(frames) {
		if in, work := &stretches[i/stretchFrames], workOf(frames[i:i+1]); 2*work >= most {
			in.work += work
			in.heavy = append(in.heavy, uint32(i))
		}
	}
	s.rng.Shuffle(len(stretches), func(i, j int) { stretches[i], stretches[j] = stretches[j], stretches[i] })
	const grain = stretchFrames * frame.MaxFrameWork / 4
	slices.SortStableFunc(stretches, func(a, b stretch) int { return cmp.Compare((b.work-1)/grain, (a.work-1)/grain) })
	for round := range stretchFrames {
		for _, in := range stretches {
			if round < len(in.heavy) && len(chosen) < count {
				chosen = append(chosen, in.heavy[round])
			}
		}
	}
	return chosen
}

func (s *Shadow) run(frames []frame.Placed) {
	var authentic [stretchFrames]bool
	for some := range slices.Chunk(frames, stretchFrames) {
		for i := range some {
			authentic[i] = !s.forged(some[i].Bytes)
		}
		s.recorder.Reset()
		s.executor.Run(some, authentic[:len(some)], &s.recorder)
		s.Declared += uint64(workOf(some))
		for i := range s.recorder.Txs {
			s.Used += uint64(s.recorder.Txs[i].Work)
		}
	}
}

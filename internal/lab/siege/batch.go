package siege

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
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

// Works returns what each frame declares.
func Works(frames []frame.Placed) (works []int) {
	for i := range frames {
		_, work := frame.Cost(frames[i].Kind, frames[i].Bytes)
		works = append(works, int(work))
	}
	return works
}

// Steal is [Shadow.Replay] for liars that split second, and have seen the root before each stretch. Frames use so many times the work that they declare.
func Steal(backed game.Entry, roots []merkle.Hash, works []int, times float64, targets int) *Batch {
	b := &Batch{Number: backed.Batch, Parent: backed.Parent, Root: backed.Root, roots: map[uint32]merkle.Hash{}}
	for i, root := range roots {
		b.roots[uint32(i*stretchFrames)] = root
	}
	rng := rand.New(rand.NewChaCha8(b.Root))
	for _, target := range heaviest(rng, works, targets, false) {
		b.aim(rng, target, uint64(min(float64(works[target])*times, frame.MaxFrameWork)))
	}
	return b
}

// aim adds a target near the end of a frame with that much work.
func (b *Batch) aim(rng *rand.Rand, index uint32, work uint64) {
	steps := work * stepsPerWork
	b.targets = append(b.targets, uint64(index)*machine.FrameSteps+steps-rng.Uint64N(steps/8+1))
}

// appendCuts appends the cuts, every span frames, that come before target in the split which has it.
func appendCuts(cuts []uint32, target, span uint32) []uint32 {
	for cut := target - target%(span*stretchFrames) + span; cut <= target; cut += span {
		cuts = append(cuts, cut)
	}
	return cuts
}

// typical returns the most that frames with half of all the work declare. An attack may begin with a few far larger ones.
func typical(works []int) int {
	left := 0
	for _, work := range works {
		left += work
	}
	for _, work := range slices.Backward(slices.Sorted(slices.Values(works))) {
		left -= 2 * work
		if left <= 0 {
			return work
		}
	}
	return 0
}

// heaviest returns up to count frames, all different. It deals them from the stretches with nearly the most work, a group at a time, so that they lie far apart.
// A verifier surveys the whole stretch whichever frame is disputed. Liars that must post the roots before their frames take the first, and then
// halve the gaps, so that no two witnesses share their hashing. Others take the last.
func heaviest(rng *rand.Rand, works []int, count int, splitsFirst bool) (chosen []uint32) {
	type stretch struct {
		work, rank int // among those of its group with as much work
		heavy      []uint32
	}
	most := typical(works)
	stretches := make([]stretch, (len(works)+stretchFrames-1)/stretchFrames)
	for i, work := range slices.Backward(works) {
		if in := &stretches[i/stretchFrames]; 2*work >= most {
			in.work += work
			in.heavy = append(in.heavy, uint32(i))
		}
	}
	var ranks [stretchFrames]int
	for i := range stretches {
		if i%stretchFrames == 0 {
			clear(ranks[:])
		}
		in := &stretches[i]
		quarter := max(1, stretchFrames*most/4)
		in.work = min((in.work+quarter-1)/quarter, 4)
		in.rank = ranks[in.work]
		ranks[in.work]++
		if splitsFirst {
			slices.SortFunc(in.heavy, func(a, b uint32) int { return cmp.Compare(bits.Reverse32(a), bits.Reverse32(b)) })
		}
	}
	rng.Shuffle(len(stretches), func(i, j int) { stretches[i], stretches[j] = stretches[j], stretches[i] })
	slices.SortStableFunc(stretches, func(a, b stretch) int { return cmp.Or(cmp.Compare(b.work, a.work), cmp.Compare(a.rank, b.rank)) })
	for round := range stretchFrames {
		for _, in := range stretches {
			if round < len(in.heavy) && len(chosen) < count {
				chosen = append(chosen, in.heavy[round])
			}
		}
	}
	return chosen
}

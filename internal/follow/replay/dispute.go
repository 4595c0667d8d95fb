package replay

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/core/state"
)

// Witness is all that the machine needs to run one frame.
type Witness struct {
	// State is the state before the frame. It holds the signers' keys, and every
	// cell that the frame touches whether or not its signatures are valid.
	State *state.Partial
	Frame frame.Placed
	// Path proves the frame's place among the Count frames under Frames.
	Path   []merkle.Hash
	Frames merkle.Hash
	Count  uint32
}

func notHeld(batch uint64) error { return fmt.Errorf("%w: %d", ErrNotHeld, batch) }

// undecided returns a batch that is sealed and not final.
func (e *Engine) undecided(number uint64) (*batch, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if b := e.batches[number]; b != nil && number > e.decided {
		return b, nil
	}
	return nil, notHeld(number)
}

// undecidedBytes is the size of the sealed batches that are not final.
func (e *Engine) undecidedBytes() (bytes int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for n := e.decided + 1; e.batches[n] != nil; n++ {
		bytes += e.batches[n].bytes()
	}
	return bytes
}

// WitnessRoom returns how much more memory than usual is worth spending so as not to ask for a witness
// twice. That would cost a pass, so it grows with the undecided batches, until every duel's witness fits.
func (e *Engine) WitnessRoom() int {
	const quickPassBytes, mostBytes = 8 << 30, 5 << 30
	return min(max(0, e.undecidedBytes()-quickPassBytes)/4, mostBytes)
}

// End returns how many frames an undecided batch has, and the root after them.
func (e *Engine) End(number uint64) (frames uint32, root merkle.Hash, err error) {
	b, err := e.undecided(number)
	if err != nil {
		return 0, root, err
	}
	return uint32(b.frames()), b.Root, nil
}

// KnownRoot returns the root before a frame of an undecided batch, if that needs no work.
func (e *Engine) KnownRoot(number uint64, frame uint32) (root merkle.Hash, ok bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if b := e.batches[number]; b != nil && e.Err() == nil {
		root, ok = b.roots[frame]
	}
	return root, ok
}

// FrameRoots returns the root before each of the given frames of an undecided batch,
// or for the number of its frames the batch's own. Those at the start of a stretch are
// usually known. The others cost as much as [Engine.Witnesses], and the rest of their stretch is then known too.
func (e *Engine) FrameRoots(number uint64, frames []uint32) ([]merkle.Hash, error) {
	b, err := e.holding(number, frames, 1)
	if err == nil && len(e.unknown(b, frames)) > 0 {
		err = e.inquire(b, func(a *archivist) error { return a.frameRoots(b, frames) })
	}
	if err != nil {
		return nil, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	roots := make([]merkle.Hash, len(frames))
	for i, f := range frames {
		roots[i] = b.roots[f]
	}
	return roots, nil
}

// holding returns an undecided batch that would have all of some frames, if it had a few more.
func (e *Engine) holding(number uint64, frames []uint32, more int) (*batch, error) {
	b, err := e.undecided(number)
	if err == nil && b.lean {
		return nil, lean(b)
	}
	if err == nil && len(frames) > 0 && int(slices.Max(frames)) >= b.frames()+more {
		err = fmt.Errorf("batch %d has %d frames, so there is no frame %d", number, b.frames(), slices.Max(frames))
	}
	return b, err
}

func (e *Engine) unknown(b *batch, frames []uint32) []uint32 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(frames), func(f uint32) bool {
		_, known := b.roots[f]
		return known
	})
}

func (a *archivist) frameRoots(b *batch, frames []uint32) error {
	stretch := uint32(a.disk.stretch())
	needsSurvey := slices.ContainsFunc(a.unknown(b, frames), func(f uint32) bool { return f%stretch == 0 })
	for needsSurvey && len(b.gaps) > 0 {
		if err := a.survey(b, len(b.parts)); err != nil {
			return err
		}
	}
	var wanted []uint32
	for _, f := range slices.Sorted(slices.Values(a.unknown(b, frames))) {
		if len(wanted) > 0 && f <= wanted[len(wanted)-1] {
			continue
		}
		for n := f - f%stretch; n < min(f-f%stretch+stretch, uint32(b.frames())); n++ {
			wanted = append(wanted, n)
		}
	}
	if wanted = a.unknown(b, wanted); len(wanted) == 0 {
		return nil
	}
	return a.findRoots(b, wanted)
}

// Witnesses returns a witness for each of the given frames of an undecided
// batch. It moves a state through the journal to each in turn, from where the
// last call left it, so calls are best made in rising order. It needs no survey.
func (e *Engine) Witnesses(number uint64, frames []uint32) ([]Witness, error) {
	b, err := e.holding(number, frames, 0)
	if err != nil {
		return nil, err
	}
	witnesses := make([]Witness, len(frames))
	if err := e.inquire(b, func(a *archivist) error { return a.witnesses(b, frames, witnesses) }); err != nil {
		return nil, err
	}
	return witnesses, nil
}

func (a *archivist) witnesses(b *batch, frames []uint32, witnesses []Witness) error {
	order := make([]int, len(frames))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return cmp.Compare(frames[i], frames[j]) })
	if err := a.list(b); err != nil || len(frames) == 0 {
		return err
	}
	err := a.findWitnesses(b, slices.Sorted(slices.Values(frames)), func(f frame.Placed, before *state.Partial) {
		witnesses[order[0]], order = Witness{State: before, Frame: f}, order[1:]
	})
	if err != nil {
		return err
	}
	if b.tree == nil {
		b.tree = merkle.NewTree(b.leaves)
	}
	for i, f := range frames {
		witnesses[i].Path, witnesses[i].Frames, witnesses[i].Count = b.tree.Prove(int(f)), b.tree.Root(), uint32(b.tree.Len())
	}
	return nil
}

// list finds the leaves of a batch's frames, if they were not kept.
func (a *archivist) list(b *batch) error {
	if len(b.leaves) == b.frames() {
		return nil
	}
	return a.visit(a.spans(startOf(b.Batch), startOf(b.Batch+1)), func(_ span, p *part) error {
		parallel.For(len(p.waves), func(i int) { p.waves[i].hashFrames() })
		for _, w := range p.waves {
			b.leaves = append(b.leaves, w.leaves...)
		}
		return nil
	})
}

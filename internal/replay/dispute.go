package replay

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/parallel"
	"github.com/tidewell/quayside/internal/state"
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

// End returns how many frames an undecided batch has, and the root after them.
func (e *Engine) End(number uint64) (frames uint32, root merkle.Hash, err error) {
	b, err := e.undecided(number)
	if err != nil {
		return 0, root, err
	}
	return uint32(b.frames()), b.Root, nil
}

// FrameRoots returns the root before each frame of an undecided batch, and then
// the batch's own, which the caller must not change. They are usually ready. If
// not, calls for many batches are best made in rising order.
func (e *Engine) FrameRoots(number uint64) ([]merkle.Hash, error) {
	b, err := e.undecided(number)
	if err == nil && !e.isSurveyed(b) {
		err = e.inquire(b, func(a *archivist) error { return a.survey(b, len(b.parts)) })
	}
	if err != nil {
		return nil, err
	}
	return b.roots, nil
}

// Witnesses returns a witness for each of the given frames of an undecided
// batch. It moves a state through the journal to each in turn, from where the
// last call left it, so calls are best made in rising order. It needs no survey.
func (e *Engine) Witnesses(number uint64, frames []uint32) ([]Witness, error) {
	b, err := e.undecided(number)
	if err != nil {
		return nil, err
	}
	for _, f := range frames {
		if int(f) >= b.frames() {
			return nil, fmt.Errorf("batch %d has %d frames, so there is no frame %d", number, b.frames(), f)
		}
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
	err := a.sweep(b, slices.Sorted(slices.Values(frames)), func(f frame.Placed, before *state.Partial) {
		witnesses[order[0]], order = Witness{State: before, Frame: f}, order[1:]
	})
	if err != nil {
		return err
	}
	for i, f := range frames {
		if root := witnesses[i].State.Root(); b.surveyed && root != b.roots[f] {
			return fmt.Errorf("%w: before frame %d of batch %d it is %v, and should be %v", ErrWrongRoot, f, b.Batch, root, b.roots[f])
		}
		witnesses[i].Path, witnesses[i].Frames, witnesses[i].Count = b.tree.Prove(int(f)), b.tree.Root(), uint32(b.tree.Len())
	}
	return nil
}

// list makes the tree of a batch's frames, if a survey has not.
func (a *archivist) list(b *batch) error {
	if b.tree != nil {
		return nil
	}
	leaves := make([]merkle.Hash, b.frames())
	err := a.visit(a.spans(startOf(b.Batch), startOf(b.Batch+1)), func(s span, p *part) error {
		parallel.For(s.end, func(i int) { leaves[s.offset+i] = p.frames[i].Leaf() })
		return nil
	})
	if err == nil {
		b.tree = merkle.NewTree(leaves)
	}
	return err
}

package replay

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/parallel"
	"github.com/tidewell/quayside/internal/rules"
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

// FrameRoots returns the root before each frame of an undecided batch, and
// then the batch's own. Calls for many batches are best made at the same time.
func (e *Engine) FrameRoots(number uint64) ([]merkle.Hash, error) {
	b := e.batch(number)
	if b == nil {
		return nil, notHeld(number)
	}
	var roots []merkle.Hash
	if err := e.inquire(b, func(a *archivist) (err error) {
		roots, err = a.frameRoots(b)
		return err
	}); err != nil {
		return nil, err
	}
	return roots, nil
}

func (a *archivist) frameRoots(b *batch) ([]merkle.Hash, error) {
	roots := append(make([]merkle.Hash, 0, b.frames()+1), a.cursor.store.Root())
	err := a.cross(b, func(_ span, p *part) error {
		journals := make([]state.Journal, len(p.frames))
		for i := range journals {
			journals[i] = p.changes(i, i+1)
		}
		after, err := a.cursor.store.PatchRoots(journals)
		roots = append(roots, after...)
		return err
	})
	return roots, err
}

// cross takes the cursor from the start of b to its end, with patch applying
// each part. It checks the root there, which vouches for all that patch saw.
func (a *archivist) cross(b *batch, patch func(span, *part) error) error {
	var leaves []merkle.Hash
	end := startOf(b.Batch + 1)
	err := a.visit(a.spans(a.cursor.at, end), func(s span, p *part) error {
		if b.tree == nil {
			leaves = append(leaves, make([]merkle.Hash, len(p.frames))...)
			parallel.For(len(p.frames), func(i int) { leaves[s.offset+i] = p.frames[i].Leaf() })
		}
		return patch(s, p)
	})
	if err != nil {
		return err
	}
	if b.tree == nil {
		b.tree = merkle.NewTree(leaves)
	}
	a.cursor.at = end
	return a.moveToEnd(&a.cursor, b.Batch)
}

// Witnesses returns a witness for each of the given frames of an undecided
// batch. One call costs a pass over the batch, however many frames it names.
func (e *Engine) Witnesses(number uint64, frames []uint32) ([]Witness, error) {
	b := e.batch(number)
	if b == nil {
		return nil, notHeld(number)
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
	err := a.cross(b, func(s span, p *part) (err error) {
		at := 0
		for ; len(order) > 0 && int(frames[order[0]]) < s.offset+s.end; order = order[1:] {
			w, next := &witnesses[order[0]], int(frames[order[0]])-s.offset
			if err := a.cursor.store.Patch(p.changes(at, next)); err != nil {
				return err
			}
			at, w.Frame = next, p.frames[next]
			w.Frame.Bytes = slices.Clone(w.Frame.Bytes)
			if w.State, err = witnessOf(a.cursor.store, &w.Frame); err != nil {
				return err
			}
		}
		return a.cursor.store.Patch(p.changes(at, s.end))
	})
	if err != nil {
		return err
	}
	for i, f := range frames {
		witnesses[i].Path, witnesses[i].Frames, witnesses[i].Count = b.tree.Prove(int(f)), b.tree.Root(), uint32(b.tree.Len())
	}
	return nil
}

// witnessOf learns which cells a frame touches by running it and undoing it. It
// runs as if authentic, which touches all that a skipped frame would.
func witnessOf(store *state.Store, f *frame.Placed) (*state.Partial, error) {
	var (
		touched []state.Index
		undo    state.Journal
		key     [32]byte
		host    = rules.NewHost(store)
	)
	store.Watch(func(i state.Index) { touched = append(touched, i) })
	store.Record(&undo)
	reader := frame.NewReader(f.Kind, f.Bytes)
	for tx := (frame.Entry{}); reader.Next(&tx); {
		rules.SignerKey(host, f.First, tx.Key, &key)
	}
	host.Apply(*f, true)
	store.Watch(nil)
	store.Record(nil)
	if err := store.Patch(undo); err != nil {
		return nil, err
	}
	return store.Witness(touched), nil
}

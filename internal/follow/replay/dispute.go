package replay

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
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
func (e *Engine) undecided(number uint64) (batch, error) {
	b, listed := e.catalog.batch(number)
	if !listed || number <= e.catalog.marks().decided {
		return batch{}, notHeld(number)
	}
	return b, nil
}

// holding returns an undecided batch that would have all of some frames, if it had a few more.
func (e *Engine) holding(number uint64, frames []uint32, more uint32) (batch, error) {
	b, err := e.undecided(number)
	if err == nil && len(frames) > 0 && slices.Max(frames) >= b.Frames+more {
		err = fmt.Errorf("batch %d has %d frames, so there is no frame %d", number, b.Frames, slices.Max(frames))
	}
	return b, cmp.Or(e.Err(), err)
}

// End returns how many frames an undecided batch has, and the root after them.
func (e *Engine) End(number uint64) (frames uint32, root merkle.Hash, err error) {
	b, err := e.undecided(number)
	return b.Frames, b.Root, err
}

// KnownRoot returns the root before a frame of an undecided batch, if that needs no probe.
func (e *Engine) KnownRoot(number uint64, frame uint32) (root merkle.Hash, ok bool) {
	b, listed := e.catalog.batch(number)
	switch stretch := e.disk.stretch(); {
	case !listed || frame > b.Frames || e.Err() != nil:
	case frame == b.Frames:
		return b.Root, true
	case frame == 0:
		return e.Root(number - 1)
	case frame%stretch == 0:
		if s, err := e.surveyOf(b); err == nil {
			return s[frame/stretch].root, true
		}
	default:
		if roots := e.answers.rootsFrom(number, frame-frame%stretch); int(frame%stretch) < len(roots) {
			return roots[frame%stretch], true
		}
	}
	return root, false
}

// FrameRoots returns the root before each of the given frames of an undecided batch,
// or for the number of its frames the batch's own. Those at the start of a stretch are
// usually known. The others cost as much as [Engine.Witnesses], and the rest of their stretch is then known too.
func (e *Engine) FrameRoots(number uint64, frames []uint32) ([]merkle.Hash, error) {
	b, err := e.holding(number, frames, 1)
	if err != nil {
		return nil, err
	}
	known := func(f uint32) (merkle.Hash, bool) { return e.KnownRoot(number, f) }
	return answerEach(e, b, frames, known, (*visit).rootBefore)
}

// HasWitness reports whether [Engine.Witnesses] would need no probe for a frame.
func (e *Engine) HasWitness(number uint64, frame uint32) bool {
	return e.answers.has(answerKey{number, frame, witnessKind})
}

// Witnesses returns a witness for each of the given frames of an undecided batch. Those
// that it has not saved take a probe, which goes to each in turn and rehashes what has changed on the way.
func (e *Engine) Witnesses(number uint64, frames []uint32) ([]Witness, error) {
	b, err := e.holding(number, frames, 0)
	if err != nil {
		return nil, err
	}
	saved := func(f uint32) (*Witness, bool) {
		w, ok := e.answers.witnessOf(number, f)
		root, _ := e.KnownRoot(number, f)
		return &w, ok && w.State.Root() == root
	}
	found, err := answerEach(e, b, frames, saved, (*visit).witness)
	var witnesses []Witness
	for _, w := range found {
		witnesses = append(witnesses, *w)
	}
	return witnesses, err
}

// answerEach has the probe find, in rising order, the answers for some frames that are not known.
func answerEach[T any](e *Engine, b batch, frames []uint32, known func(uint32) (T, bool), find func(*visit, uint32) (T, error)) ([]T, error) {
	answers := make([]T, len(frames))
	var open []int
	for i, f := range frames {
		var ok bool
		if answers[i], ok = known(f); !ok {
			open = append(open, i)
		}
	}
	if len(open) == 0 {
		return answers, nil
	}
	slices.SortFunc(open, func(i, j int) int { return cmp.Compare(frames[i], frames[j]) })
	v := &visit{Engine: e, batch: b}
	for _, buffer := range []**[]byte{&v.frameBuffer, &v.journalBuffer, &v.changeBuffer} {
		*buffer = fileBuffers.Get().(*[]byte)
		defer fileBuffers.Put(*buffer)
	}
	err := e.withProbe(func(probe *cursor) error {
		v.probe = probe
		return e.mending(probe, func() (err error) {
			v.survey, err = e.surveyOf(b)
			for len(open) > 0 && err == nil {
				if answers[open[0]], err = find(v, frames[open[0]]); err == nil {
					open = open[1:]
				}
			}
			err = cmp.Or(err, v.leave())
			if _, decided := e.undecided(b.number); err != nil && decided != nil { // and so its files may have gone
				return decided
			}
			return err
		})
	})
	if err := cmp.Or(err, v.decoding.Wait()); err != nil {
		return nil, err
	}
	return answers, nil
}

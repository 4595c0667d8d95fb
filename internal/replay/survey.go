package replay

import (
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/parallel"
)

// To survey a batch is to work out the root after each of its frames, which the
// first moves of any duel need. That costs about as much as checking the batch's
// signatures, and an attacker can dispute a whole window of batches at once. So
// it is done ahead of need, but only while no block is waiting to be replayed and
// no move to be worked out. It goes on between the moves of a dispute, or else a
// trickle of them would leave every new batch unsurveyed for a larger attack.

// NeedsSurvey reports whether [Engine.FrameRoots] would have to work the roots out.
func (e *Engine) NeedsSurvey(number uint64) bool {
	b, err := e.undecided(number)
	return err == nil && !e.isSurveyed(b)
}

// nextToSurvey returns the oldest undecided batch that is not surveyed, if there is time for it.
func (a *archivist) nextToSurvey() *batch {
	if a.disk.Watcher || a.final.store == nil || a.unapplied.Load() != nil || a.pace.held.Load() {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for n := a.decided + 1; a.batches[n] != nil && a.batches[n].isWritten(); n++ {
		if !a.batches[n].surveyed {
			return a.batches[n]
		}
	}
	return nil
}

// surveyAhead does a small piece of a survey, so that an inquiry never waits
// long for it. The cursor may first have to cross a window of batches, one at a time.
func (a *archivist) surveyAhead(b *batch) error {
	if next := max(a.cursor.at.batch, a.final.at.Batch) + 1; next < b.Batch {
		return a.goTo(startOf(next))
	}
	return a.survey(b, 1)
}

func (e *Engine) isSurveyed(b *batch) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return b.surveyed
}

// survey goes on with a batch for up to that many parts. At the batch's end it
// checks the root, which vouches for all those before it.
func (a *archivist) survey(b *batch, parts int) error {
	if b.surveyed {
		return nil
	}
	if err := a.goTo(position{b.Batch, len(b.leaves)}); err != nil {
		return err
	}
	if b.roots == nil {
		b.roots = append(make([]merkle.Hash, 0, b.frames()+1), a.cursor.store.Root())
		b.leaves = make([]merkle.Hash, 0, b.frames())
	}
	spans := a.spans(a.cursor.at, startOf(b.Batch+1))
	err := a.visit(spans[:min(parts, len(spans))], func(s span, p *part) error {
		b.leaves = b.leaves[:s.offset+s.end]
		parallel.ForOn(a.pace.cores(), s.end, func(i int) { b.leaves[s.offset+i] = p.frames[i].Leaf() })
		roots, err := a.cursor.store.PatchRoots(p.changes(0, s.end))
		b.roots, a.cursor.at.frame = append(b.roots, roots...), len(b.leaves)
		return err
	})
	if err != nil || parts < len(spans) {
		return err
	}
	if err := a.moveToEnd(&a.cursor, b.Batch); err != nil {
		return err
	}
	if err := a.disk.writeSurvey(b); err != nil {
		return err
	}
	b.tree = merkle.NewTree(b.leaves)
	a.mu.Lock()
	defer a.mu.Unlock()
	b.surveyed = true
	return nil
}

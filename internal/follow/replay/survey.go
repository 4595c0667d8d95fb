package replay

import (
	"fmt"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// To survey a batch is to work out the root after each of its waves, which the first
// two splits of any duel need. That costs about as much as checking its signatures,
// and an attacker can dispute a whole window of batches at once. So it is done ahead of need.
//
// The mirror surveys each block as it takes it, however many are waiting. So replay's lag counts
// that work, and a verifier that keeps pace owes none. Gaps are left only by a watcher, by the loss of
// a survey's file, and in batches that are final already. The cursor fills them from the files.
// That goes on between the moves of a dispute, or else a trickle of them would leave
// those batches unsurveyed for a larger attack.

// gap is the frames of a batch from first up to end, which no survey has covered.
type gap struct{ first, end int }

// SkipSurveysThrough says that the ledger has made every batch up to number final, though
// replay may not have got there. No duel can need those, so catching up need not survey them.
func (e *Engine) SkipSurveysThrough(number uint64) { e.unsurveyedThrough.Store(number) }

func (e *Engine) surveys(batch uint64) bool {
	return !e.disk.Watcher && batch > e.unsurveyedThrough.Load()
}

// skip is for the open batch.
func (b *batch) skip(first, end int) {
	if n := len(b.gaps); n > 0 && b.gaps[n-1].end == first {
		b.gaps[n-1].end = end
	} else {
		b.gaps = append(b.gaps, gap{first, end})
	}
}

func (e *Engine) learnRoot(b *batch, frame int, root merkle.Hash) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if known, ok := b.roots[uint32(frame)]; ok && known != root {
		e.stop(fmt.Errorf("%s: %w: before frame %d of batch %d it is %v, and should be %v", e.disk.Dir, ErrWrongRoot, frame, b.Batch, root, known))
	} else {
		b.roots[uint32(frame)] = root
	}
}

// learnRoots takes the root after each of some waves, which start at a frame.
func (e *Engine) learnRoots(b *batch, frame int, waves []*wave, roots []merkle.Hash) {
	for i, root := range roots {
		frame += len(waves[i].frames)
		e.learnRoot(b, frame, root)
	}
}

// offerCursor makes a cursor at the end of a batch that has a gap. One made from the final state would have a window to cross.
func (e *Engine) offerCursor(b *batch) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.hasCursor || len(b.gaps) == 0 || e.disk.Watcher || e.unapplied.Load() != nil {
		return
	}
	e.offering.Store(true)
	// The mirror is hashed and rebased, and stays so until this is done. So branching writes nothing that a reader sees.
	e.mirror.following.Go(func() {
		store := e.mirror.store.Branch()
		e.mu.Lock()
		defer e.mu.Unlock()
		e.offered.release()
		e.hasCursor, e.offered = true, cursor{store, startOf(b.Batch + 1)}
		e.offering.Store(false)
		e.wakeArchivist()
	})
}

// takeCursor takes one that is offered, once the batch before it can be read.
func (a *archivist) takeCursor() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if b := a.batches[a.offered.at.batch-1]; a.cursor.store != nil {
		a.offered.release()
	} else if b != nil {
		a.cursor, a.offered = a.offered, cursor{}
	}
	a.hasCursor = a.cursor.store != nil || a.offered.store != nil
}

// NeedsSurvey reports whether an undecided batch has frames that no survey has covered.
func (e *Engine) NeedsSurvey(number uint64) bool {
	b, err := e.undecided(number)
	return err == nil && !e.isSurveyed(b)
}

// nextToSurvey returns the oldest undecided batch that is not surveyed, if there is time for it.
func (a *archivist) nextToSurvey() *batch {
	if a.final.store == nil || a.unapplied.Load() != nil || a.pace.held.Load() || a.offering.Load() {
		return nil
	}
	return a.oldestWithGaps()
}

// oldestWithGaps returns nil if the cursor has nothing to do until it is asked.
func (a *archivist) oldestWithGaps() *batch {
	a.mu.Lock()
	defer a.mu.Unlock()
	for n := a.decided + 1; a.batches[n] != nil; n++ {
		if len(a.batches[n].gaps) > 0 && !a.disk.Watcher {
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
	return len(b.gaps) == 0
}

// survey goes on with a batch's first gap, for up to that many parts. The root at the
// gap's end is known already, and vouches for all those before it.
func (a *archivist) survey(b *batch, parts int) error {
	left := b.gaps[0]
	if err := a.goTo(position{b.Batch, left.first}); err != nil {
		return err
	}
	a.learnRoot(b, left.first, a.cursor.store.Root())
	spans := a.spans(a.cursor.at, position{b.Batch, left.end})
	err := a.visit(spans[:min(parts, len(spans))], func(s span, p *part) error {
		waves := p.between(s.first, s.end)
		roots, err := a.cursor.store.PatchRoots(journalsOf(waves))
		a.learnRoots(b, s.offset+s.first, waves, roots)
		a.cursor.at.frame = s.offset + s.end
		return err
	})
	if left.first = a.cursor.at.frame; err == nil {
		err = a.Err()
	}
	if err == nil && left.first == left.end && len(b.gaps) == 1 {
		if err = a.list(b); err == nil {
			a.saveSurvey(b)
		}
	}
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if b.gaps[0] = left; left.first == left.end {
		b.gaps = b.gaps[1:]
	}
	return nil
}

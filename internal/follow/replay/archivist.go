package replay

import (
	"cmp"
	"io"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// duelPause is how long after an inquiry another is expected. Until then the
	// engine does not yield, and keeps its cursor.
	duelPause = 30 * time.Second
	// copyCostInParts is about how many parts the cursor can cross in the time of one copy of the state.
	copyCostInParts = 16
	// maxWholeBytes is the largest state of which the cursor and the probe are whole copies. Those of
	// a larger one are branches, which are slower, but do not make a node's first dispute double its memory.
	maxWholeBytes = 1 << 30
)

func (d folder) wholeBytes() int { return cmp.Or(d.maxWholeBytes, maxWholeBytes) }

// archivist is the one goroutine that reads batches on disk, or has them deleted. It
// moves the final state and answers inquiries, so neither holds up the head.
type archivist struct {
	*Engine
	cursor cursor
	probe  probe
	oldest uint64 // batches before it have been deleted

	finalRested time.Time // see [finalRestFactor]
}

// inquiry is a question about one batch, which is answered by moving the cursor or the probe through it.
type inquiry struct {
	batch  *batch
	answer func(*archivist) error
	done   chan error
}

// inquire waits for the archivist to run answer.
func (e *Engine) inquire(b *batch, answer func(*archivist) error) error {
	q := &inquiry{batch: b, answer: answer, done: make(chan error, 1)}
	e.mu.Lock()
	e.inquiries = append(e.inquiries, q) // each has a waiting caller, which bounds them
	e.mu.Unlock()
	e.wakeArchivist()
	select {
	case err := <-q.done:
		return err
	case <-e.Done():
		return e.Err()
	}
}

func (a *archivist) run() error {
	defer a.probe.release()
	var pause <-chan time.Time // not nil during a dispute
	a.finalRested = time.Now().Add(a.disk.finalRest)
	for {
		if err := a.Err(); err != nil {
			return err
		}
		a.prune()
		a.takeCursor()
		var err error
		if wait, due := a.finalWait(); due && wait == 0 {
			err = a.stepFinal()
		} else if q := a.nextInquiry(); q != nil {
			a.pace.urgent.Store(true)
			err, pause = a.serve(q), time.After(duelPause)
		} else if a.pace.expected.Swap(false) {
			a.readyProbe()
		} else if b := a.nextToSurvey(); b != nil {
			a.pace.urgent.Store(pause != nil || a.batch(b.Batch+1) != nil)
			err = a.surveyAhead(b)
		} else {
			a.pace.urgent.Store(pause != nil)
			if a.final.store != nil && pause == nil && a.oldestWithGaps() == nil {
				a.cursor.release()
				a.takeCursor()
			}
			var rested <-chan time.Time
			if due {
				rested = time.After(wait)
			}
			select {
			case <-a.wake:
			case <-rested:
			case <-a.Done():
			case <-a.probe.expired:
				a.probe.release()
			case <-pause:
				pause = nil
			}
		}
		if err != nil {
			return err
		}
	}
}

// nextInquiry takes the oldest. It is for the caller to
// put them in a good order, since only it knows when each is due.
func (a *archivist) nextInquiry() *inquiry {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.inquiries) == 0 {
		return nil
	}
	q := a.inquiries[0]
	a.inquiries = slices.Delete(a.inquiries, 0, 1)
	return q
}

func (a *archivist) serve(q *inquiry) error {
	if q.batch.Batch <= a.final.at.Batch {
		q.done <- notHeld(q.batch.Batch)
		return nil
	}
	if err := cmp.Or(q.answer(a), a.Err()); err != nil {
		return err
	}
	q.done <- nil
	return nil
}

// base returns the state that others start afresh from: the final one, or
// after a restart, until that has been rebuilt, the cursor.
func (a *archivist) base() cursor {
	if a.final.store == nil {
		return a.cursor
	}
	return cursor{a.final.store, startOf(a.final.at.Batch + 1)}
}

// goTo puts the cursor at a position after the final state.
func (a *archivist) goTo(to position) error {
	a.shortcut(&a.cursor, to)
	return a.move(&a.cursor, to)
}

// shortcut starts a state afresh, if it has none, or if that is much the shorter way to a position.
func (a *archivist) shortcut(c *cursor, to position) {
	base := a.base()
	if c.store != nil && len(a.spans(base.at, to))+copyCostInParts >= len(a.spans(c.at, to)) {
		return
	}
	if c.release(); base.store.Bytes() <= a.disk.wholeBytes() {
		*c = cursor{base.store.Copy(), base.at}
	} else {
		*c = cursor{base.store.Branch(), base.at}
	}
}

// prune deletes the batches that neither a restart nor a dispute can need.
func (a *archivist) prune() {
	a.mu.Lock()
	oldest := min(a.saved.final, a.onDisk, a.final.at.Batch)
	if a.offered.at.batch <= oldest {
		a.offered.release()
	}
	maps.DeleteFunc(a.batches, func(n uint64, _ *batch) bool { return n < oldest })
	a.mu.Unlock()
	if oldest == a.oldest {
		return
	}
	if a.oldest = oldest; a.cursor.at.batch <= oldest {
		a.cursor.release()
	}
	if a.probe.at.batch <= oldest {
		a.probe.cursor.release()
	}
	a.scribe.queue(func() error {
		// Otherwise only the latest checkpoint might say so, and with that damaged no state could be salvaged.
		err := finalFormat.Write(a.disk.finalPath(oldest), func(w io.Writer) error { return put(w, label{Chain: a.disk.Chain, Batch: oldest}) })
		if err != nil {
			return err
		}
		return a.disk.keepOnly(oldest, math.MaxUint64)
	})
}

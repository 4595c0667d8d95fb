package replay

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// cursorIdle is how long the cursor's memory is kept after the last inquiry.
// Moves in a duel come a few blocks apart.
const cursorIdle = time.Minute

// archivist is the one goroutine that reads or deletes batches on disk. It
// moves the final state and answers inquiries, so neither holds up the head.
type archivist struct {
	*Engine
	cursor cursor
	oldest uint64 // batches before it have been deleted
}

// inquiry is a question about one batch, which is answered by moving the cursor through it.
type inquiry struct {
	batch  *batch
	answer func(*archivist) error
	done   chan error
}

// inquire waits for the archivist to run answer, with the cursor at the start of b.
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
	if a.cursor.store != nil {
		if err := a.rebuildFinal(); err != nil {
			return err
		}
	}
	idle := time.NewTimer(cursorIdle)
	for {
		if err := cmp.Or(a.advanceFinal(), a.Err()); err != nil {
			return err
		}
		if err := a.prune(); err != nil {
			return err
		}
		if q := a.nextInquiry(); q != nil {
			if err := a.serve(q); err != nil {
				return err
			}
			idle.Reset(cursorIdle)
			continue
		}
		select {
		case <-a.wake:
		case <-a.Done():
		case <-idle.C:
			a.dropCursor()
		}
	}
}

// nextInquiry takes the first one at or after the cursor, or else the earliest.
// So inquiries about twenty batches cost one pass over them, in whatever order
// they came, and none waits for more than one pass.
func (a *archivist) nextInquiry() *inquiry {
	a.mu.Lock()
	defer a.mu.Unlock()
	best, least := -1, uint64(0)
	for i, q := range a.inquiries {
		// For a batch behind the cursor, this wraps around to a large distance.
		if distance := q.batch.Batch - a.cursor.at.batch; q.batch.isWritten() && (best < 0 || distance < least) {
			best, least = i, distance
		}
	}
	if best < 0 {
		return nil
	}
	q := a.inquiries[best]
	a.inquiries = slices.Delete(a.inquiries, best, best+1)
	return q
}

func (a *archivist) serve(q *inquiry) error {
	start, afterFinal := startOf(q.batch.Batch), startOf(a.final.at.Batch+1)
	if start.compare(afterFinal) < 0 {
		q.done <- notHeld(q.batch.Batch)
		return nil
	}
	if a.cursor.store == nil || len(a.spans(afterFinal, start)) < len(a.spans(a.cursor.at, start))/2 {
		a.dropCursor()
		a.cursor = cursor{store: a.final.store.Clone(), at: afterFinal}
	}
	if err := a.moveToEnd(&a.cursor, q.batch.Batch-1); err != nil {
		return err
	}
	if err := q.answer(a); err != nil {
		return err
	}
	q.done <- nil
	return nil
}

func (a *archivist) dropCursor() {
	if a.cursor.store != nil {
		a.cursor.store.Release()
	}
	a.cursor = cursor{}
}

// prune deletes the batches that neither a restart nor a dispute can need.
func (a *archivist) prune() error {
	a.mu.Lock()
	oldest := min(a.saved.final, a.onDisk, a.final.at.Batch)
	maps.DeleteFunc(a.batches, func(n uint64, _ *batch) bool { return n < oldest })
	a.mu.Unlock()
	if oldest == a.oldest {
		return nil
	}
	if a.oldest = oldest; a.cursor.at.batch <= oldest {
		a.dropCursor()
	}
	return a.disk.remove(func(n uint64) bool { return n < oldest })
}

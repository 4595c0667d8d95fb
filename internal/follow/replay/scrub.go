package replay

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// scrubBytesPerSecond reads a week at 40,000 transactions a second within a day. More than that is read faster, to take no longer.
	scrubBytesPerSecond = 32 << 20
	// scrubInterval is the rest between two readings of all the files.
	scrubInterval = 24 * time.Hour
	// heldPoll is how often work that is held looks whether it still is.
	heldPoll = 20 * time.Millisecond
)

// scrub is a challenger's slow reading of its undecided batches, so that damage is mended before a duel meets it.
// Those that lack a survey come first.
func (e *Engine) scrub() {
	for e.Err() == nil {
		m := e.catalog.marks()
		rate := max(scrubBytesPerSecond, float64(e.catalog.bytes())/scrubInterval.Seconds())
		e.scrubEach(m, func(b batch) bool { return b.Lean })
		e.scrubEach(m, func(b batch) bool {
			image, _ := e.catalog.imageBy(b.number)
			bytes := batchCost + b.JournalBytes + b.FrameBytes
			if image.batch == b.number {
				bytes += image.bytes
			}
			return clock.Sleep(e.stopped, time.Duration(float64(bytes)/rate*float64(time.Second)))
		})
		select {
		case <-time.After(scrubInterval):
		case <-e.recheck:
		case <-e.Done():
		}
	}
}

func (e *Engine) scrubEach(m marks, wanted func(batch) bool) {
	for n := m.first; n <= m.saved && e.Err() == nil; n++ {
		b, listed := e.catalog.batch(n)
		if !listed || !wanted(b) {
			continue
		}
		for e.pace.held.Load() {
			if !clock.Sleep(e.stopped, heldPoll) {
				return
			}
		}
		if err := e.scrubBatch(b); errors.Is(err, ErrWrongRoot) {
			e.stop(err)
		} else if err != nil && e.Err() == nil && e.mayDuel(n) {
			e.disk.Log.Error("this node could not defend a batch", "batch", n, "error", err)
		}
	}
}

func (e *Engine) mayDuel(number uint64) bool {
	return number > max(e.catalog.marks().decided, e.unsurveyedThrough.Load())
}

func (e *Engine) scrubBatch(b batch) error {
	// The sealing of a later batch, or else the final state, makes the other images that are due.
	lacksImage := func() bool {
		latest, _ := e.catalog.imageBy(e.catalog.marks().sealed)
		return e.mayDuel(b.number) && b.number < latest.batch && e.imageIsDue(b.number)
	}
	if e.checkBatch(b) == nil && !lacksImage() {
		return nil
	}
	c, giveBack := e.takeProbe()
	defer giveBack()
	if err := e.mending(c, func() error { return e.checkBatch(b) }); err != nil || !lacksImage() || e.imaging.Load() {
		return err
	}
	if err := e.stateAfter(c, b.number); err != nil {
		return err
	}
	e.takeImage(b.number, c.store)
	return nil
}

// checkBatch reads a batch's image, if it has one, and all its other files unless it is final.
func (e *Engine) checkBatch(b batch) error {
	if m, ok := e.catalog.imageBy(b.number); ok && m.batch == b.number {
		if err := e.check(e.disk.imageFile(b.number)); err != nil {
			return err
		}
	}
	if !e.mayDuel(b.number) {
		return nil
	}
	err := e.check(e.disk.surveyFile(b.number))
	if err == nil {
		e.noteSurveyed(b.number)
		err = cmp.Or(e.checkParts(b, e.disk.framesFile), e.checkParts(b, e.disk.journalFile), e.checkCheckpoint(b.number))
	}
	if !e.mayDuel(b.number) { // and so its files may have gone
		return nil
	}
	return err
}

func (e *Engine) checkParts(b batch, fileOf func(uint64, uint32) file) (err error) {
	for part := uint32(0); part < b.Parts && err == nil; part++ {
		err = cmp.Or(e.Err(), e.check(fileOf(b.number, part)))
	}
	return err
}

func (e *Engine) checkCheckpoint(number uint64) error {
	_, stored, err := e.disk.readBatch(number)
	if err != nil || stored.base != number {
		return err
	}
	return e.check(e.disk.baseFile(number))
}

// check tests a file's checksum and label, with little memory.
func (e *Engine) check(f file) error {
	if e.scribe.holds(f) {
		return nil
	}
	label := make([]byte, labelBytes)
	err := f.format.Read(f.path, func(r *bufio.Reader) error {
		n, _ := io.ReadFull(r, label) // what is cut short fails next
		label = label[:n]
		return nil
	})
	if err == nil {
		_, err = f.checkLabel(label)
	}
	return f.blame(err)
}

package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Refetch gives run the frames of each ledger block after a checkpoint, through a height, and returns the blob there.
type Refetch func(ctx context.Context, after Checkpoint, through uint64, run func(signingID frame.ChainID, frames []frame.Placed) error) ([]byte, error)

// mending runs work, and again after making each file anew that it finds damaged or missing. That may move the cursor.
func (e *Engine) mending(c *cursor, work func() error) error {
	for mended := map[file]bool{}; ; {
		err := work()
		damage, ok := errors.AsType[*damageError](err)
		if !ok {
			return err
		} else if mended[damage.file] {
			return damage.error
		}
		mended[damage.file], c.ahead = true, nil // which may have met the same damage
		err = e.mend(c, damage)
		if errors.Is(err, context.Canceled) {
			return err
		} else if _, listed := e.catalog.batch(damage.file.Batch - 1); err != nil && listed { // or else it has just been pruned
			return fmt.Errorf("%w, and cannot be made again: %s", damage.error, err.Error())
		}
	}
}

func (e *Engine) mend(c *cursor, damage *damageError) error {
	b, listed := e.catalog.batch(damage.file.Batch)
	if !listed {
		return nil
	}
	if damage.file.format == imageFormat {
		if len(e.catalog.dropImages(b.number, b.number+1)) > 0 {
			e.disk.Log.Warn("a file is damaged; doing without it until it is made again", "error", damage)
			signal(e.final.wake)
			signal(e.recheck)
		}
		return nil
	}
	if b.number == e.catalog.marks().first {
		return notHeld(b.number)
	}
	_, err, _ := e.remaking.Do(strconv.FormatUint(b.number, 10), func() (any, error) {
		if e.check(damage.file) == nil && damage.file.format != baseFormat { // another cursor was quicker
			return struct{}{}, nil
		}
		if !b.Lean {
			e.disk.Log.Warn("a file is damaged; running its batch again", "error", damage)
		}
		return struct{}{}, e.remake(c, b)
	})
	return err
}

// remake runs a batch again, from the image before it, and writes its files anew. It leaves the cursor at its end.
func (e *Engine) remake(c *cursor, b batch) error {
	source := e.ownFrames
	lostCheckpoint := b.number <= e.catalog.marks().saved && second(e.disk.readCheckpoint(b.number)) != nil
	if lostCheckpoint || e.checkParts(b, e.disk.framesFile) != nil {
		var err error
		if source, err = e.ledgerFrames(c, b.number, lostCheckpoint); err != nil {
			return err
		}
	}
	// Only earlier batches are mended on the way, so no two cursors wait for each other.
	err := e.mending(c, func() error { return e.seek(c, endOf(b.number-1), true) })
	if errors.Is(err, disk.ErrDamaged) {
		err = e.seek(c, endOf(b.number-1), false)
	}
	if err != nil {
		return err
	}
	c.at = position{}
	again := &rerun{c, e.newFiling(b.number)}
	if err := source(b, again); err != nil {
		return err
	}
	if err := e.expectRoot(c.store.Root(), b.Root, b.number, again.Frames); err != nil {
		return err
	}
	if err := again.end(); err != nil {
		return err
	}
	if again.Frames != b.Frames || again.Parts != b.Parts {
		return fmt.Errorf("%s: %w: batch %d had %d frames in %d parts, and now has %d in %d",
			e.disk.Dir, disk.ErrDamaged, b.number, b.Frames, b.Parts, again.Frames, again.Parts)
	}
	c.at = endOf(b.number)
	e.noteSurveyed(b.number)
	if e.imageIsDue(b.number) {
		e.takeImage(b.number, c.store)
	}
	return nil
}

func second[T any](_ T, err error) error { return err }

// noteSurveyed waits its turn behind the batch's files. An index saves the note, and after a crash it would hide that they are missing.
func (e *Engine) noteSurveyed(number uint64) {
	e.scribe.queue(func() error {
		e.catalog.with(func() {
			if b := e.catalog.find(number); b != nil {
				b.Lean = false
			}
		})
		return nil
	})
}

// rerun takes a cursor through a batch's frames, and files them.
type rerun struct {
	*cursor
	*filing
}

// run takes the next frames, however many.
func (r *rerun) run(frames *wave) error {
	stretch := r.disk.stretch()
	for first, count := uint32(0), uint32(len(frames.frames)); first < count; {
		if r.Frames%stretch == 0 {
			r.roots = append(r.roots, r.store.Root())
		}
		w := frames.cut(first, min(count, first+stretch-r.Frames%stretch))
		w.apart = r.cursor.run(w)
		w.journal, first = slices.Concat(w.apart...), first+uint32(len(w.frames))
		w.hashFrames()
		if err := r.add(w); err != nil {
			return err
		}
	}
	return nil
}

// ownFrames runs a batch from its own files.
func (e *Engine) ownFrames(b batch, again *rerun) error {
	for part := range b.Parts {
		var frames *wave
		err := e.scribe.read(e.disk.framesFile(b.number, part), nil, func(body []byte) (ok bool) {
			frames, _, ok = decodeFrames(body)
			return ok
		})
		if err == nil {
			err = again.run(frames)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ledgerFrames returns what runs a batch from the ledger's blocks, and writes its checkpoint again if that is lost.
func (e *Engine) ledgerFrames(c *cursor, number uint64, lostCheckpoint bool) (func(batch, *rerun) error, error) {
	if e.disk.Refetch == nil {
		return nil, errors.New("only the ledger has its blocks")
	}
	if number-1 > e.catalog.marks().saved {
		return nil, fmt.Errorf("batch %d is not saved yet", number-1)
	}
	var from Checkpoint
	err := e.mending(c, func() (err error) {
		from, err = e.disk.readCheckpoint(number - 1)
		return err
	})
	return func(b batch, again *rerun) error {
		blob, err := e.disk.Refetch(e.stopped, from, b.Height, func(signingID frame.ChainID, frames []frame.Placed) error {
			for _, span := range frame.Spans(frames) {
				if err := again.run(&wave{frames: span, authentic: Authenticate(signingID, c.store, span)}); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil || !lostCheckpoint {
			return err
		}
		return e.disk.rewriteCheckpoint(b, blob)
	}, err
}

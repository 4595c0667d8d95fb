package replay

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// An image is due once crossing the batches since the last costs imageGap times its size, and at
// least minImageGap. So any state is a few images' worth of work away, whatever the window or the rate.
const imageGap, minImageGap = 3, 16 << 20

// takenImage is one that has yet to be written.
type takenImage struct {
	batch uint64
	*state.Image
}

// imageIsDue is for the end of a batch. One that has no image before it is due too.
func (e *Engine) imageIsDue(number uint64) (due bool) {
	c := &e.catalog
	c.with(func() {
		b, n := c.find(number), c.imagesThrough(number)
		if b == nil || n == 0 {
			due = b != nil
			return
		}
		last := c.images[n-1]
		since := c.find(last.batch)
		due = b.cost-since.cost >= max(imageGap*last.bytes, minImageGap) ||
			e.disk.Watcher && since.inside && !b.inside || // the whole period's journal can then go
			e.disk.imageBatches > 0 && number-last.batch >= e.disk.imageBatches
	})
	return due
}

// takeImage is given the state at the end of a batch, and does nothing while the last image is
// still being written. It waits for the disk only if there is no memory for a copy.
func (e *Engine) takeImage(number uint64, store *state.Store) {
	if !e.imaging.CompareAndSwap(false, true) {
		return
	}
	if e.mayCopyState() {
		e.images <- takenImage{number, store.Image().Detach()}
	} else if err := e.writeImage(takenImage{number, store.Image()}); err != nil {
		e.stop(err)
	}
}

func (e *Engine) writeImage(m takenImage) error {
	f := e.disk.imageFile(m.batch)
	if err := f.writeWith(m.Drain); err != nil {
		return err
	}
	info, err := os.Stat(f.path)
	if err != nil {
		return err
	}
	e.catalog.addImage(image{m.batch, info.Size()})
	e.imaging.Store(false)
	signal(e.final.wake)
	return nil
}

// loadImage makes a store the state at the end of a batch.
func (e *Engine) loadImage(store *state.Store, number uint64) error {
	f := e.disk.imageFile(number)
	err := f.format.ReadParts(f.path, func(body *io.SectionReader) error {
		err := store.LoadImage(io.NewSectionReader(body, int64(labelBytes), max(0, body.Size()-int64(labelBytes))))
		if b, _ := e.catalog.batch(number); err == nil && store.Root() != b.Root {
			return fmt.Errorf("%w: it has the root %v, and should have %v", disk.ErrDamaged, store.Root(), b.Root)
		} else if errors.Is(err, state.ErrImage) {
			return fmt.Errorf("%w: %w", disk.ErrDamaged, err)
		}
		return err
	})
	return f.blame(err)
}

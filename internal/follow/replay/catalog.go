package replay

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// batchCost is what crossing a batch costs beside its journal, in bytes of journal: a file to find and open.
const batchCost = 256 << 10

// record describes a sealed batch.
type record struct {
	Height uint64
	Final  uint64 // the last batch known to be final when this one was saved
	Root   merkle.Hash

	JournalBytes, FrameBytes int64 // in its files
	Frames, Parts            uint32
	// Lean says that it was replayed with no survey, and perhaps without keeping its frames.
	Lean bool
}

// batch is all that stays in memory of a sealed batch.
type batch struct {
	record
	number uint64
	// These are summed from the engine's start, through this batch.
	cost, frameBytes int64
	inside           bool // see [Engine.SealInside]
}

// image names a file with the whole state at the end of a batch.
type image struct {
	batch uint64
	bytes int64
}

// catalog lists what the folder holds, or soon will. It is safe for concurrent use.
type catalog struct {
	mu      sync.Mutex
	batches []batch // in a row. The first is final, and only its end is kept
	images  []image // rising
	saved   uint64  // the latest checkpoint
	decided uint64  // the latest batch given to Finalize
}

// with runs use under the lock, which the methods that say so need.
func (c *catalog) with(use func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	use()
}

// find needs the lock. It returns nil for a batch that is not listed.
func (c *catalog) find(number uint64) *batch {
	if i := number - c.batches[0].number; i < uint64(len(c.batches)) {
		return &c.batches[i]
	}
	return nil
}

func (c *catalog) batch(number uint64) (b batch, ok bool) {
	c.with(func() {
		if found := c.find(number); found != nil {
			b, ok = *found, true
		}
	})
	return b, ok
}

// marks are the ends of a catalog's ranges.
type marks struct{ first, decided, saved, sealed uint64 }

func (c *catalog) marks() marks {
	c.mu.Lock()
	defer c.mu.Unlock()
	return marks{c.batches[0].number, c.decided, c.saved, c.batches[len(c.batches)-1].number}
}

// cost returns that of crossing all the batches.
func (c *catalog) cost() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.batches[len(c.batches)-1].cost - c.batches[0].cost
}

// bytes returns about how many the files of all the batches have.
func (c *catalog) bytes() (bytes int64) {
	c.with(func() {
		first, last := c.batches[0], c.batches[len(c.batches)-1]
		bytes = last.cost + last.frameBytes - first.cost - first.frameBytes
		for _, m := range c.images {
			bytes += m.bytes
		}
	})
	return bytes
}

func (c *catalog) add(number uint64, r record, inside bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var last batch
	if len(c.batches) > 0 {
		last = c.batches[len(c.batches)-1]
	}
	c.batches = append(c.batches, batch{r, number, last.cost + r.JournalBytes + batchCost, last.frameBytes + r.FrameBytes, inside})
}

// imagesThrough needs the lock. It counts the images of that batch and earlier ones.
func (c *catalog) imagesThrough(number uint64) int {
	n, _ := slices.BinarySearchFunc(c.images, number+1, func(m image, batch uint64) int { return cmp.Compare(m.batch, batch) })
	return n
}

// imageBy returns the last image of that batch or an earlier one.
func (c *catalog) imageBy(number uint64) (m image, ok bool) {
	c.with(func() {
		if n := c.imagesThrough(number); n > 0 {
			m, ok = c.images[n-1], true
		}
	})
	return m, ok
}

func (c *catalog) addImage(m image) {
	c.dropImages(m.batch, m.batch+1)
	c.with(func() {
		if c.find(m.batch) != nil {
			c.images = slices.Insert(c.images, c.imagesThrough(m.batch), m)
		}
	})
}

// dropImages unlists those of the batches from first up to end, and returns them.
func (c *catalog) dropImages(first, end uint64) (dropped []image) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.images = slices.DeleteFunc(c.images, func(m image) bool {
		goes := first <= m.batch && m.batch < end
		if goes {
			dropped = append(dropped, m)
		}
		return goes
	})
	return dropped
}

// startAt unlists all that comes before the end of a listed batch.
func (c *catalog) startAt(first uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.batches, c.images = c.batches[first-c.batches[0].number:], c.images[c.imagesThrough(first-1):]
}

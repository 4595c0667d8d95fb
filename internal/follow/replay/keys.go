package replay

import (
	"sync"

	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
)

// keyTable holds the keys by index, expanded, in pages so that growing copies none. It only
// grows, so a run can keep a copy of this struct.
type keyTable struct {
	pages [][]sig.Key
	count uint64
}

const (
	keysPerPage = 1 << 16
	// largeKeyCount is worth huge pages, which take their memory all at once.
	largeKeyCount = 8 * keysPerPage
	// keysPerTask take about a millisecond to expand.
	keysPerTask = 1 << 11
)

// skippedKeys stands for every page of numbers that the rules have skipped, of which there can be millions.
// The rules refuse a frame that names one, whatever its verdict.
var skippedKeys [keysPerPage]sig.Key

var skippedPage = sync.OnceValue(func() []sig.Key {
	sig.Expand(skippedKeys[:])
	return skippedKeys[:]
})

func allSkipped(first uint64, read func(index uint64) *[32]byte) bool {
	for index := first; index < first+keysPerPage; index++ {
		if *read(index) != [32]byte{} {
			return false
		}
	}
	return true
}

// read copies out some keys. In a loop of their own, the cache misses overlap.
func (t keyTable) read(indexes []uint64, to []sig.Key) {
	for n, index := range indexes {
		to[n] = t.pages[index/keysPerPage][index%keysPerPage]
	}
}

// grown returns the table with that many keys. It calls read on all cores.
func (t keyTable) grown(count uint64, read func(index uint64) *[32]byte) keyTable {
	for uint64(len(t.pages))*keysPerPage < count {
		if first := uint64(len(t.pages)) * keysPerPage; first+keysPerPage <= count && allSkipped(first, read) {
			t.pages = append(t.pages, skippedPage())
			continue
		}
		page := make([]sig.Key, keysPerPage)
		if t.pages = append(t.pages, page); count >= largeKeyCount {
			state.UseHugePages(page)
		}
	}
	firstTask, tasks := t.count/keysPerTask, (count+keysPerTask-1)/keysPerTask
	parallel.For(int(tasks-firstTask), func(n int) {
		start := (firstTask + uint64(n)) * keysPerTask
		first, end := max(start, t.count), min(start+keysPerTask, count)
		page := t.pages[start/keysPerPage]
		if &page[0] == &skippedKeys[0] {
			return
		}
		keys := page[first%keysPerPage:][:end-first]
		for i := range keys {
			keys[i].Public = *read(first + uint64(i))
		}
		sig.Expand(keys)
	})
	t.count = count
	return t
}

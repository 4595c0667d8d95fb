// Package keytable keeps every public key ready for checking signatures, outside the state and its locks.
package keytable

import (
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
)

// Table holds the keys by index, expanded, in pages so that growing copies none. It only
// grows, so a reader can keep a copy of this struct.
type Table struct {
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

// Len returns how many keys it has.
func (t Table) Len() uint64 { return t.count }

// Read copies out some keys. In a loop of their own, the cache misses overlap.
func (t Table) Read(indexes []uint64, to []sig.Key) {
	for n, index := range indexes {
		to[n] = t.pages[index/keysPerPage][index%keysPerPage]
	}
}

// Grown returns the table with that many keys. It calls read on all cores.
func (t Table) Grown(count uint64, read func(index uint64) *[32]byte) Table {
	for uint64(len(t.pages))*keysPerPage < count {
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
		keys := page[first%keysPerPage:][:end-first]
		for i := range keys {
			keys[i].Public = *read(first + uint64(i))
		}
		sig.Expand(keys)
	})
	t.count = count
	return t
}

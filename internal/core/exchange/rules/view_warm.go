//go:build !guest

package rules

import "github.com/tidewell/quayside/internal/core/state"

// WarmKeys brings count keys into the cache, for a caller that is about to read
// them. The misses then overlap. A key that does not exist is passed over.
func (v View) WarmKeys(count int, index func(i int) uint64) {
	var room [32]*state.Cell
	cells, keys := room[:0], v.KeyCount()
	for i := range count {
		if key := index(i); key < keys {
			cells = append(cells, v.store.Get(state.Index(keyRegion|key)))
		}
		if len(cells) == len(room) || i == count-1 {
			state.Prefetch(cells)
			cells = cells[:0]
		}
	}
}

//go:build !amd64

package state

import (
	"runtime"
	"unsafe"
)

// prefetch loads some memory, in a loop that is short enough for the processor to overlap the misses.
func prefetch[T any](pointers []*T) {
	var sum byte
	for _, p := range pointers {
		sum += *(*byte)(unsafe.Pointer(p))
	}
	runtime.KeepAlive(sum)
}

// Prefetch brings those of some cells that it has into the cache.
func (d Directory) Prefetch(indexes []uint64) {
	var sum byte
	for _, i := range indexes {
		if c := d.Find(Index(i)); c != nil {
			sum += c[0]
		}
	}
	runtime.KeepAlive(sum)
}

// fold leaves every cell to [Writer.compare].
func (Directory) fold([]keptCell, []Index, []Cell) int { return 0 }

func settleStores() {}

func prefetchEntries(*[chunkPages]*page, *byte, int) int { panic("state: no kernel reads entries") }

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

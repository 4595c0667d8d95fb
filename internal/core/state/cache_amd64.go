package state

import "unsafe"

// prefetch asks for some memory to be brought into the cache. Unlike a load, it does not wait for it.
func prefetch[T any](pointers []*T) {
	prefetchAll(unsafe.Pointer(unsafe.SliceData(pointers)), len(pointers))
}

//go:noescape
func prefetchAll(pointers unsafe.Pointer, count int)

package state

import (
	"math/bits"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// prefetch asks for some memory to be brought into the cache. Unlike a load, it does not wait for it.
func prefetch[T any](pointers []*T) {
	prefetchAll(unsafe.Pointer(unsafe.SliceData(pointers)), len(pointers))
}

//go:noescape
func prefetchAll(pointers unsafe.Pointer, count int)

// swap is swapWords, which may leave other bytes after the changes.
func swap(changes, cell, value *Cell) (mask uint8) {
	if cpu.X86.HasAVX2 {
		return swapAVX2(changes, cell, value, &packings)
	}
	return swapWords(changes, cell, value)
}

//go:noescape
func swapAVX2(changes, cell, value *Cell, packings *[16][8]uint32) (mask uint8)

// packings lists, for each mask of four words, the halves of the words that are in it.
var packings = func() (table [16][8]uint32) {
	for mask := range table {
		for n, rest := 0, uint(mask); rest != 0; n, rest = n+2, rest&(rest-1) {
			word := uint32(bits.TrailingZeros(rest))
			table[mask][n], table[mask][n+1] = 2*word, 2*word+1
		}
	}
	return table
}()

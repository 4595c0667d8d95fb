// Package mem is what the image builder puts in place of the runtime's memory
// primitives. The machine reads and writes words at any alignment, which keeps them short.
package mem

import "unsafe"

const wordSize = 8

func at[T any](base unsafe.Pointer, offset uintptr) *T { return (*T)(unsafe.Add(base, offset)) }

// Move copies n bytes, which may overlap.
//
//go:noinline
func Move(to, from unsafe.Pointer, n uintptr) {
	if uintptr(to)-uintptr(from) < n { // copying forwards would overwrite the source
		for ; n >= wordSize; n -= wordSize {
			*at[uint64](to, n-wordSize) = *at[uint64](from, n-wordSize)
		}
		for ; n > 0; n-- {
			*at[byte](to, n-1) = *at[byte](from, n-1)
		}
		return
	}
	var i uintptr
	for ; i+wordSize <= n; i += wordSize {
		*at[uint64](to, i) = *at[uint64](from, i)
	}
	for ; i < n; i++ {
		*at[byte](to, i) = *at[byte](from, i)
	}
}

// Clear zeroes n bytes.
//
//go:noinline
func Clear(to unsafe.Pointer, n uintptr) {
	for ; n >= wordSize; n -= wordSize {
		*at[uint64](to, n-wordSize) = 0
	}
	for ; n > 0; n-- {
		*at[byte](to, n-1) = 0
	}
}

// Equal compares n bytes.
//
//go:noinline
func Equal(a, b unsafe.Pointer, n uintptr) bool {
	for ; n >= wordSize; n -= wordSize {
		if *at[uint64](a, n-wordSize) != *at[uint64](b, n-wordSize) {
			return false
		}
	}
	for ; n > 0; n-- {
		if *at[byte](a, n-1) != *at[byte](b, n-1) {
			return false
		}
	}
	return true
}

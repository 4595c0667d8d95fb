//go:build guest

package main

import (
	"unsafe"

	"github.com/tidewell/quayside/internal/machine/abi"
)

// The assembly reads these through go_asm.h.
const (
	stackTop = abi.StackTop
	callHalt = abi.Halt
)

func entry()

// main never runs. It only keeps the linker from dropping what the image builder looks for.
func main() {
	entry()
	memmove(nil, nil, 0)
	memclr(nil, 0)
	memequal(nil, nil, 0)
}

// The image builder puts the functions below in place of the runtime's. The
// machine reads and writes words at any alignment, which keeps them short.

const wordSize = 8

func at[T any](base unsafe.Pointer, offset uintptr) *T { return (*T)(unsafe.Add(base, offset)) }

//go:noinline
func memmove(to, from unsafe.Pointer, n uintptr) {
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

//go:noinline
func memclr(to unsafe.Pointer, n uintptr) {
	for ; n >= wordSize; n -= wordSize {
		*at[uint64](to, n-wordSize) = 0
	}
	for ; n > 0; n-- {
		*at[byte](to, n-1) = 0
	}
}

//go:noinline
func memequal(a, b unsafe.Pointer, n uintptr) bool {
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

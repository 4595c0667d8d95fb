package state

import (
	"sync/atomic"
	"unsafe"
)

// Memory that a process has never used is slow at first touch: up to 3 s a gigabyte in a virtual machine. A block
// that fills the books takes 35 slabs for each copy of the state. So once a large store runs or grows, some are touched ahead.

// reserveSlabs lets each of a dozen markets take one at about the same time.
const reserveSlabs = 16

var (
	reserve   = make(chan *slab, reserveSlabs)
	refilling atomic.Bool
)

// reservedSlab returns an empty slab on huge pages, or nil if none is ready.
func reservedSlab() *slab {
	defer stockReserve()
	select {
	case cells := <-reserve:
		return cells
	default:
		return nil
	}
}

// stockReserve returns at once.
func stockReserve() {
	if refilling.CompareAndSwap(false, true) {
		go refillReserve()
	}
}

func refillReserve() {
	defer refilling.Store(false)
	const leastPageBytes = 4096
	for len(reserve) < reserveSlabs {
		cells := newSlab(true)
		bytes := (*[slabBytes]byte)(unsafe.Pointer(cells))
		for at := 0; at < slabBytes; at += leastPageBytes {
			bytes[at] = 0
		}
		reserve <- cells
	}
}

// Package hint tells the processor what a goroutine is waiting for. No hint changes a result.
package hint

import (
	"runtime"
	"unsafe"
)

// Spin is one turn of a wait that is usually over in microseconds, which is less than it takes to wake a thread. It slows
// down for the core's other thread. Now and then it gives way, in case what it waits for is queued behind it.
func Spin(turns int) {
	const forThreads, forGoroutines = 1 << 12, 1 << 14
	switch turns++; {
	case turns%forGoroutines == 0:
		runtime.Gosched()
	case turns%forThreads == 0:
		yield()
	default:
		pause()
	}
}

// WillRead asks for some memory to be brought into the cache, and does not wait for it.
func WillRead[T any](items []T) {
	if len(items) > 0 {
		willRead(unsafe.Pointer(&items[0]), uintptr(len(items))*unsafe.Sizeof(items[0]))
	}
}

// GiveWay lets any thread run that the system has queued behind the caller's.
func GiveWay() { yield() }

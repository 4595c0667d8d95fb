package gctune

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/memory"
)

// A load's first second allocates some hundreds of megabytes that the process has never touched. In a virtual machine
// each 4 KiB of that costs 10 to 50 µs, on the path of every answer. So a large process touches them beforehand. See journal/cold-start.md.

const (
	// A heap of leastLive or more gets room of its own size, up to mostRoom, and up to one part in spareParts of the spare memory.
	leastLive, mostRoom, spareParts = 64 << 20, 1 << 30, 8
	pieceBytes                      = 4 << 20
	// A process is quiet if it allocates less than quietBytes in quietTime. One that is not warms itself.
	quietBytes, quietTime = 8 << 20, 500 * time.Millisecond
	// It is busy again once others allocate busyBytes while a piece is touched, which takes 12 ms on a machine that has just started.
	busyBytes = 512 << 10
)

func read(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func roomFor(live, spare uint64) uint64 {
	if live < leastLive {
		return 0
	}
	return min(live, mostRoom, spare/spareParts)
}

// KeepWarm calls [Warm] whenever the heap has doubled and the process is quiet, until ctx ends. It returns at once.
func KeepWarm(ctx context.Context) {
	go func() {
		for before, warmed := uint64(0), uint64(0); warmed < mostRoom && clock.Sleep(ctx, quietTime); before = read(allocated) {
			if live := read(liveBytes); read(allocated)-before < quietBytes && live > max(leastLive, 2*warmed) && Warm() {
				warmed = live
			}
		}
	}()
}

// Warm readies a large heap for a load. It does nothing where the spare memory is not known.
// It returns false if the load came first, whose own first touches would wait behind these.
func Warm() bool {
	spare, err := memory.Spare()
	room := roomFor(read(liveBytes), spare)
	if err != nil || room == 0 {
		return true
	}
	last := read(allocated)
	return warm(room, func() bool {
		before := last
		last = read(allocated)
		return last-before > pieceBytes+busyBytes
	})
}

// warm leaves that much of the heap free, resident and on huge pages. What the runtime gives back to the system later is still cheap to get again.
func warm(room uint64, busy func() bool) (whole bool) {
	const leastPageBytes = 4096
	runtime.GC() // or the garbage so far would be all that is free
	defer runtime.GC()
	pieces := make([][]byte, room/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		state.AdviseHugePages(pieces[i])
		for at := 0; at < pieceBytes; at += leastPageBytes {
			pieces[i][at] = 1
		}
		if busy() {
			return false
		}
	}
	runtime.KeepAlive(pieces)
	return true
}

//go:build !race

package gctune

import (
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoomIsOnlyForALargeHeapOnAMachineThatCanSpareIt(t *testing.T) {
	const mib = 1 << 20
	require.Zero(t, roomFor(30*mib, 8000*mib))
	require.EqualValues(t, 300*mib, roomFor(300*mib, 8000*mib))
	require.EqualValues(t, mostRoom, roomFor(9000*mib, 80_000*mib))
	require.EqualValues(t, 100*mib, roomFor(900*mib, 800*mib))
}

func TestWarmingGivesWayToALoad(t *testing.T) {
	before := read(allocated)
	require.False(t, warm(mostRoom, func() bool { return true }))
	require.Less(t, read(allocated)-before, uint64(2*pieceBytes))
}

// The race detector's own memory would be counted.
func TestAWarmHeapIsAllocatedFromWithFewPageFaults(t *testing.T) {
	const room, page = 64 << 20, 4096
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // so that nothing is given back meanwhile
	require.True(t, warm(room, func() bool { return false }))
	var before, after syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	pages := make([]*[page]byte, room/2/page)
	for i := range pages {
		pages[i] = &[page]byte{1}
	}
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	runtime.KeepAlive(pages)
	require.Less(t, int(after.Minflt-before.Minflt), len(pages)/2)
}

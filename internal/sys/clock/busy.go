package clock

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Busy runs work, and returns the processor time that its goroutine took. So a pause of the process counts for nothing.
func Busy(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := threadTime()
	work()
	return threadTime() - began
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // fails only on a bad argument
	return time.Duration(t.Nano())
}

package devnet

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
)

// livePeak returns the most memory that a running process has held, on Linux.
// Its rusage would not do there: a child starts with its parent's peak.
func livePeak(pid int) (bytes int64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // there is none on macOS, or once it has exited
	if _, rest, ok := strings.Cut(string(status), "VmHWM:"); ok {
		_, _ = fmt.Sscan(rest, &bytes)
	}
	return bytes << 10
}

// endedPeak is the same for a process that has ended, on macOS.
func endedPeak(state *os.ProcessState) int64 {
	if usage, ok := state.SysUsage().(*syscall.Rusage); ok && runtime.GOOS == "darwin" {
		return usage.Maxrss
	}
	return 0
}

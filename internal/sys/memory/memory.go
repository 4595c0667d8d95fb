// Package memory says how much more memory the process could take before it is killed. It works on Linux.
package memory

import (
	"errors"
	"runtime/debug"

	"github.com/prometheus/procfs"
)

// Spare returns the bytes that the machine has available, that the process's control groups have left, or that it has left of GOMEMLIMIT, whichever is least.
func Spare() (uint64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	machine, err := proc.Meminfo()
	if err != nil || machine.MemAvailableBytes == nil {
		return 0, errors.Join(errors.New("the system does not say how much memory is available"), err)
	}
	self, err := proc.Self()
	if err != nil {
		return 0, err
	}
	stat, err := self.Stat()
	groups, _ := self.Cgroups() // a kernel may have none
	mounts, _ := self.MountInfo()
	resident := uint64(stat.ResidentMemory())
	return min(*machine.MemAvailableBytes, less(uint64(debug.SetMemoryLimit(-1)), resident), spareInGroups(groups, mounts, resident)), err
}

// Package memory says how much more memory the process could take before it is killed. It works on Linux.
package memory

import (
	"errors"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// Spare returns the bytes that the machine has available, or that the process has left of its control group's limit or of GOMEMLIMIT, whichever is least.
func Spare() (uint64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	machine, err := proc.Meminfo()
	if err != nil || machine.MemAvailableBytes == nil {
		return 0, errors.Join(errors.New("the system does not say how much memory is available"), err)
	}
	limit := uint64(debug.SetMemoryLimit(-1))
	if group, noLimit := memlimit.FromCgroup(); noLimit == nil {
		limit = min(limit, group)
	}
	self, err := proc.Self()
	if err != nil {
		return 0, err
	}
	stat, err := self.Stat()
	return min(*machine.MemAvailableBytes, limit-min(limit, uint64(stat.ResidentMemory()))), err
}

package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// allocate gives a file the blocks from one offset to another, without writing them.
func allocate(file File, from, to int64) error {
	system, ok := file.(*os.File)
	if !ok {
		return errors.ErrUnsupported
	}
	return os.NewSyscallError("fallocate", unix.Fallocate(int(system.Fd()), 0, from, to-from))
}

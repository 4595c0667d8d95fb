package disk

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// gentleBytes take a fast disk about a millisecond.
const gentleBytes = 1 << 20

// SyncGently syncs a file of that size, of which much may be unwritten. It gives the disk a little
// at a time, since any other sync, such as that of a sequencer's log, waits for all that is ahead of it.
func SyncGently(file File, size int64) (err error) {
	if system, ok := file.(syscall.Conn); ok {
		raw, _ := system.SyscallConn()     // it fails only for a nil file
		_ = raw.Control(func(fd uintptr) { // and this for a closed one, which Sync reports
			for at := int64(0); at < size && err == nil; at += gentleBytes {
				err = unix.SyncFileRange(int(fd), at, gentleBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
			}
		})
	}
	return errors.Join(err, file.Sync())
}

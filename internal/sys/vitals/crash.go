package vitals

import (
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Unblock makes a standard stream's descriptor fail where it would wait for its reader, and returns a file that still waits.
// The runtime stops every goroutine and then writes a crash straight to standard error, so a process whose
// log is blocked would otherwise neither work nor exit.
func Unblock(stream *os.File) (*os.File, error) {
	info, err := stream.Stat()
	if err != nil || info.Mode().IsRegular() {
		return stream, err
	}
	fd := int(stream.Fd())
	// A socket cannot be opened again, nor can another user's pipe. Those who share its flags then fail only while it is full.
	if err = reopen(fd); err != nil && info.Mode()&(fs.ModeSocket|fs.ModeNamedPipe) != 0 {
		err = unix.SetNonblock(fd, true)
	}
	if err != nil {
		return stream, err
	}
	polled, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return stream, err
	}
	return os.NewFile(uintptr(polled), stream.Name()), nil
}

// reopen gives a pipe or terminal flags of its own, since other programs share those that it came with.
func reopen(fd int) error {
	own, err := unix.Open(fmt.Sprintf("/proc/self/fd/%d", fd), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(own)
	return unix.Dup2(own, fd)
}

package chaos

import "golang.org/x/sys/unix"

// limitFiles makes a running process's writes fail past an offset in any file.
func limitFiles(pid int, size uint64) error {
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: size}, nil)
}

// limitOpenFiles lets a running process open nothing more.
func limitOpenFiles(pid int) error { return unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{}, nil) }

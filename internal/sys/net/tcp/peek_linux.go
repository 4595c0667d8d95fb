package tcp

import "golang.org/x/sys/unix"

func closedByPeer(fd int) bool {
	polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
	n, err := unix.Poll(polled, 0)
	return err == nil && n > 0
}

func unread(fd int) int {
	bytes, _ := unix.IoctlGetInt(fd, unix.SIOCINQ) // it is 0 after an error
	return bytes
}

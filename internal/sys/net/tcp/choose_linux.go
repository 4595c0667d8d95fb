package tcp

import "syscall"

func choose(fd int) error {
	return syscall.SetsockoptString(fd, syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, algorithm)
}

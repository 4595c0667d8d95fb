package tcp

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// ignoreCallers has the kernel drop each packet that would begin a connection.
func ignoreCallers(l *net.TCPListener) error {
	const flagsOffset, syn, wholePacket = 13, 0x02, 1<<32 - 1
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: syn, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: wholePacket},
	}
	socket, err := l.SyscallConn()
	if err != nil {
		return err
	}
	reached := socket.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	})
	return errors.Join(reached, err)
}

// waiting counts the connections that the kernel has made, and that have yet to be accepted.
func waiting(l *net.TCPListener) (count int) {
	socket, err := l.SyscallConn()
	if err != nil {
		return 0
	}
	_ = socket.Control(func(fd uintptr) { // a listener that is closed has none
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count = int(info.Unacked) // which is that, for a listener
		}
	})
	return count
}

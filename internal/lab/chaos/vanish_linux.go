package chaos

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// ignorePackets has the kernel drop all that comes to a socket, and acknowledge none of it.
func ignorePackets(conn net.Conn) error {
	tcp := conn.(*net.TCPConn)
	socket, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	failure := socket.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	})
	return errors.Join(failure, err, tcp.SetKeepAlive(false))
}

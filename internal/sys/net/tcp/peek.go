package tcp

import (
	"net"
	"syscall"
)

// Gone reports whether the other end has closed a socket, though what it sent before may be unread. Only Linux can tell.
func Gone(socket net.Conn) (gone bool) {
	inspect(socket, func(fd int) { gone = closedByPeer(fd) })
	return gone
}

// Readable reports whether bytes are waiting at a socket. Only Linux can tell.
func Readable(socket net.Conn) (readable bool) {
	inspect(socket, func(fd int) { readable = unread(fd) > 0 })
	return readable
}

func inspect(socket net.Conn, look func(fd int)) {
	if conn, ok := socket.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { look(int(fd)) }) // one that is closed here fails its next use
		}
	}
}

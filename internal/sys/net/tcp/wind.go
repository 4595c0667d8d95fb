package tcp

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"
)

// handshakeTime is a long link's round trip. A caller that comes within it hears of the closed port only when it tries again, a second later.
const handshakeTime = 100 * time.Millisecond

// Winding is a listener that can close without resetting the connections that the kernel has made for it.
type Winding struct {
	*net.TCPListener
	due atomic.Pointer[time.Time] // to close, once it is ending

	overdue bool
	left    int // connections that it has yet to accept, once it is overdue
}

// Wind wraps a listener from [Listen].
func Wind(l net.Listener) *Winding { return &Winding{TCPListener: l.(*net.TCPListener)} }

// End begins no more connections. The listener closes once it has accepted those that were begun, or those that wait after patience.
// Only Linux can do that, and elsewhere it closes at once.
func (l *Winding) End(patience time.Duration) {
	if patience == 0 || ignoreCallers(l.TCPListener) != nil {
		_ = l.Close() // it may be closed already
		return
	}
	l.due.Store(new(time.Now().Add(patience)))
	l.awaitLast()
}

func (l *Winding) awaitLast() { _ = l.SetDeadline(time.Now().Add(handshakeTime)) } // if it is closed, Accept says so

// Accept implements [net.Listener], for one goroutine. No clock alone closes the port, since
// the process may have been paused while it ran: the kernel says whether any connection waits.
func (l *Winding) Accept() (net.Conn, error) {
	for {
		if due := l.due.Load(); due != nil {
			if !l.overdue && time.Now().After(*due) {
				l.overdue, l.left = true, waiting(l.TCPListener)
			}
			if l.overdue && l.left <= 0 {
				break
			}
			l.awaitLast()
		}
		conn, err := l.TCPListener.Accept()
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			l.left--
			return conn, err
		} else if waiting(l.TCPListener) == 0 {
			break
		}
	}
	return nil, errors.Join(net.ErrClosed, l.Close())
}

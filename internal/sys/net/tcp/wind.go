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
	ending atomic.Bool
}

// Wind wraps a listener from [Listen].
func Wind(l net.Listener) *Winding { return &Winding{TCPListener: l.(*net.TCPListener)} }

// End begins no more connections. The listener closes once it has accepted those that were begun, or after patience.
// Only Linux can do that, and elsewhere it closes at once.
func (l *Winding) End(patience time.Duration) {
	if patience == 0 || ignoreCallers(l.TCPListener) != nil {
		_ = l.Close() // it may be closed already
		return
	}
	l.ending.Store(true)
	l.awaitLast()
	time.AfterFunc(patience, func() { _ = l.Close() })
}

func (l *Winding) awaitLast() { _ = l.SetDeadline(time.Now().Add(handshakeTime)) } // if it is closed, Accept says so

// Accept implements [net.Listener].
func (l *Winding) Accept() (net.Conn, error) {
	if l.ending.Load() {
		l.awaitLast()
	}
	conn, err := l.TCPListener.Accept()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, errors.Join(net.ErrClosed, l.Close())
	}
	return conn, err
}

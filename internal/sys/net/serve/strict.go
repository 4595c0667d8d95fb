package serve

import (
	"net"
	"sync"

	"github.com/tidewell/quayside/internal/sys/net/budget"
)

// sortWasteful splits a listener in two, so that connections from wasteful addresses can have a server
// of their own, which allows few streams. An HTTP/2 server starts a goroutine for each stream that it
// allows before any handler can object, and that is most of what a flood of calls costs.
func sortWasteful(l net.Listener) (others, wasteful net.Listener) {
	side := &sideListener{address: l.Addr(), conns: make(chan net.Conn), closed: make(chan struct{})}
	return sortingListener{l, side}, side
}

type sortingListener struct {
	net.Listener
	side *sideListener
}

func (l sortingListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || !budget.Wasteful(conn) {
			return conn, err
		}
		select {
		case l.side.conns <- conn:
		case <-l.side.closed:
			_ = conn.Close() // the node is stopping
		}
	}
}

type sideListener struct {
	address net.Addr
	conns   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

func (l *sideListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *sideListener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return nil
}

func (l *sideListener) Addr() net.Addr { return l.address }

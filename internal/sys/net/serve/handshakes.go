package serve

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/tcp"
)

// handshakeWait is how long a handshake may wait for its turn. Our clients give up after 2 s, and a failure sends them to another node sooner.
const handshakeWait = time.Second

var (
	errBusy = errors.New("too many clients are connecting at once")
	errGone = errors.New("the client has gone")
)

// takeTurns lets only that many TLS handshakes compute at once. Go's scheduler
// has no priorities, so when thousands of clients connect together, a node's
// heartbeats would otherwise wait behind them all, and it would lose its lead.
//
// A turn lasts from a client's whole hello until the server begins its answer.
// Nothing in between waits for the client, so a slow one cannot hold a turn.
//
// With a pacer, only those who have a turn stand in its line. So a crowd that is connecting cannot make
// the requests of those who have connected late, which would have them give up and join the crowd.
func takeTurns(listener net.Listener, config *tls.Config, turns int, pacer *pacer) net.Listener {
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*turnConn).await(hello.Context())
	}
	return turnListener{newDoor(listener, turns), budget.NewTurns(turns), pacer}
}

type turnListener struct {
	*door
	turns *budget.Turns
	pacer *pacer
}

func (l turnListener) Accept() (net.Conn, error) {
	conn, err := l.door.Accept()
	if err != nil {
		return nil, err
	}
	c := &turnConn{Conn: conn, port: l}
	c.inside.Store(true)
	return c, nil
}

type turnConn struct {
	net.Conn
	port    turnListener
	inside  atomic.Bool            // the door counts it
	greeted bool                   // its hello has had a turn
	done    atomic.Pointer[func()] // set while it has one
}

// NetConn returns the connection that is wrapped.
func (c *turnConn) NetConn() net.Conn { return c.Conn }

func (c *turnConn) await(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeWait)
	defer cancel()
	c.count(true)
	done, err := c.port.turns.Take(ctx)
	if err != nil {
		return errBusy
	}
	c.done.Store(&done)
	c.greeted = true
	if socket := socketOf(c); tcp.Gone(socket) || c.port.pacer.wait() && tcp.Gone(socket) {
		return errGone
	}
	return nil
}

func (c *turnConn) count(inside bool) {
	if d := c.port.door; c.inside.Load() != inside && c.inside.Swap(inside) != inside {
		d.update(func() {
			if inside {
				d.inside++
			} else {
				d.inside--
			}
		})
	}
}

func (c *turnConn) Read(p []byte) (int, error) {
	if c.greeted {
		return c.port.pacer.read(c.Conn, p)
	}
	if c.inside.Load() && !tcp.Readable(socketOf(c)) { // it is the node that waits
		c.count(false)
	}
	return c.Conn.Read(p)
}

func (c *turnConn) endTurn() {
	if done := c.done.Swap(nil); done != nil {
		(*done)()
		c.port.update(func() { c.port.owed++ })
	}
	c.count(false)
}

func (c *turnConn) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

func (c *turnConn) Close() error {
	c.endTurn()
	return c.Conn.Close()
}

package serve

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/sys/net/budget"
)

// handshakeWait is how long a handshake may wait for its turn. Clients give up after 2 s. If the
// line were that long, a crowded node would spend every turn on one who is leaving.
const handshakeWait = time.Second

var errBusy = errors.New("too many clients are connecting at once")

// takeTurns lets only that many TLS handshakes compute at once. Go's scheduler
// has no priorities, so when thousands of clients connect together, a node's
// heartbeats would otherwise wait behind them all, and it would lose its lead.
//
// A turn lasts from a client's whole hello until the server begins its answer.
// Nothing in between waits for the client, so a slow one cannot hold a turn.
func takeTurns(listener net.Listener, config *tls.Config, turns int) net.Listener {
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*turnConn).await(hello.Context())
	}
	return turnListener{listener, budget.NewTurns(turns)}
}

type turnListener struct {
	net.Listener
	turns *budget.Turns
}

func (l turnListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &turnConn{Conn: conn, turns: l.turns}, nil
}

type turnConn struct {
	net.Conn
	turns *budget.Turns
	done  atomic.Pointer[func()] // set while it has a turn
}

// NetConn returns the connection that is wrapped.
func (c *turnConn) NetConn() net.Conn { return c.Conn }

func (c *turnConn) await(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeWait)
	defer cancel()
	done, err := c.turns.Take(ctx)
	if err != nil {
		return errBusy
	}
	c.done.Store(&done)
	return nil
}

func (c *turnConn) endTurn() {
	if done := c.done.Swap(nil); done != nil {
		(*done)()
	}
}

func (c *turnConn) Write(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(p)
}

func (c *turnConn) Close() error {
	c.endTurn()
	return c.Conn.Close()
}

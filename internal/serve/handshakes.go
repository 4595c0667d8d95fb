package serve

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// handshakeWait is how long a handshake may wait for its turn. By then most clients have given up.
const handshakeWait = 2 * time.Second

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
	return turnListener{listener, semaphore.NewWeighted(int64(turns))}
}

type turnListener struct {
	net.Listener
	turns *semaphore.Weighted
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
	turns   *semaphore.Weighted
	hasTurn atomic.Bool
}

func (c *turnConn) await(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeWait)
	defer cancel()
	if c.turns.Acquire(ctx, 1) != nil {
		return errBusy
	}
	c.hasTurn.Store(true)
	return nil
}

func (c *turnConn) endTurn() {
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		c.turns.Release(1)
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

package serve

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/tcp"
)

// [http.Server.Shutdown] closes an HTTP/1 connection at once if it is between calls, and drops a request that it has
// just read. A client cannot tell that from a call that was taken. So a server first tells those who call to hang up,
// and then answers the silent ones in advance. HTTP/2 needs neither, since it has GOAWAY.

const (
	lingerPoll = 5 * time.Millisecond
	// farewellTime is how long a client has to take that answer, before a request of its own can get the connection reset.
	farewellTime = 200 * time.Millisecond
)

// lastCall ends a connection with the answer to any call that begins once the server is stopping.
func lastCall(stopping context.Context, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if stopping.Err() != nil {
			w.Header().Set("Connection", "close") // HTTP/2 sends GOAWAY for it
		}
		next.ServeHTTP(w, r)
	})
}

// farewell refuses whatever request may be on its way. A client with none drops the connection,
// and expects status 408 for that (RFC 9110, 15.5.9). The body is Connect's.
func farewell(chain frame.ChainID) string {
	const body = `{"code":"unavailable","message":"this node is stopping, and has not read the request; send it to another"}`
	return fmt.Sprintf("HTTP/1.1 408 Request Timeout\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: %d\r\n"+
		"Access-Control-Allow-Origin: *\r\nAccess-Control-Expose-Headers: %[2]s\r\n%[2]s: %s\r\n\r\n%s", len(body), call.ChainHeader, chain, body)
}

// connections are those that are open.
type connections struct {
	open       sync.Map // a socket to its *connection
	count      atomic.Int64
	farewell   string
	dismissing atomic.Bool
}

// connection is one client's. Either a handler or the farewell has its next request, and never both.
type connection struct {
	net.Conn
	closed chan struct{}

	mu               sync.Mutex // held while the farewell is written
	http1            bool       // it has made such a call
	inUse, dismissed bool       // by a handler, or by HTTP/2
}

type connectionKey struct{}

// socketOf is the same for all of a connection's wrappers.
func socketOf(c net.Conn) net.Conn {
	if wrapper, ok := c.(interface{ NetConn() net.Conn }); ok {
		return socketOf(wrapper.NetConn())
	}
	return c
}

// add is for [http.Server.ConnContext].
func (cs *connections) add(ctx context.Context, conn net.Conn) context.Context {
	c := &connection{Conn: conn, closed: make(chan struct{})}
	cs.open.Store(socketOf(conn), c)
	cs.count.Add(1)
	return context.WithValue(ctx, connectionKey{}, c)
}

// note is for [http.Server.ConnState].
func (cs *connections) note(conn net.Conn, state http.ConnState) {
	found, ok := cs.open.Load(socketOf(conn))
	if !ok {
		return
	}
	switch c := found.(*connection); state {
	case http.StateClosed, http.StateHijacked:
		if _, was := cs.open.LoadAndDelete(socketOf(conn)); was {
			cs.count.Add(-1)
			close(c.closed)
		}
	case http.StateNew, http.StateActive:
	case http.StateIdle:
		c.mu.Lock()
		c.inUse = !c.http1
		c.mu.Unlock()
		if cs.dismissing.Load() {
			c.dismiss(cs.farewell)
		}
	}
}

// take reports whether a handler may have an HTTP/1 request.
func (c *connection) take() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.http1, c.inUse = true, true
	return !c.dismissed
}

// guard keeps a request from any handler if its client has gone, or the farewell has refused it.
func (*connections) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connectionKey{}).(*connection)
		if r.ProtoMajor == 1 && !c.take() {
			_, _ = io.Copy(io.Discard, r.Body) // so that its sender gets to read
			panic(http.ErrAbortHandler)
		}
		if r.Context().Err() != nil || tcp.Gone(socketOf(c.Conn)) {
			panic(http.ErrAbortHandler)
		}
		next.ServeHTTP(w, r)
	})
}

// dismiss reports whether the connection was between HTTP/1 calls, and has been sent the farewell.
func (c *connection) dismiss(farewell string) bool {
	if secure, ok := c.Conn.(*tls.Conn); ok {
		if state := secure.ConnectionState(); !state.HandshakeComplete || state.NegotiatedProtocol == "h2" { // which waits for a handshake
			return false
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.inUse || c.dismissed {
		return false
	}
	c.dismissed = true
	_, err := io.WriteString(c, farewell)
	return err == nil
}

// await returns once none is open, or after patience.
func (cs *connections) await(ctx context.Context, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for cs.count.Load() > 0 && ctx.Err() == nil {
		clock.Sleep(ctx, lingerPoll)
	}
}

// dismiss sends the farewell to each that is between calls, now or later. A write that blocks ends with its connection.
func (cs *connections) dismiss(ctx context.Context) {
	cs.dismissing.Store(true)
	ctx, cancel := context.WithTimeout(ctx, 2*farewellTime)
	defer cancel()
	var leaving sync.WaitGroup
	for _, found := range cs.open.Range {
		leaving.Go(func() {
			if c := found.(*connection); c.dismiss(cs.farewell) {
				select {
				case <-c.closed:
				case <-time.After(farewellTime):
				}
				_ = c.Close() // the server leaves one that has made no call open
			}
		})
	}
	go func() {
		leaving.Wait()
		cancel()
	}()
	<-ctx.Done()
}

// cut closes the sockets themselves. TLS would first wait 5 s to say goodbye to a client that does not read.
func (cs *connections) cut() {
	for socket := range cs.open.Range {
		_ = socket.(net.Conn).Close() // it may be closed already
	}
}

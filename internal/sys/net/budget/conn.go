package budget

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"
)

// Window is the most request data that HTTP/2 may buffer for one connection. The server must be set to it.
const Window = 1 << 20

// HTTP/2 queues an answer to each ping or bad frame that comes while it cannot write, up to 10,000.
// Those take about three times the bytes that asked for them.
const (
	queuedFactor = 3
	mostQueued   = 10_000 * 17
	freeQueued   = 16 << 10 // a large answer's acknowledgements
)

// conn is a client's connection. The budget's lock guards its fields.
type conn struct {
	net.Conn
	out     atomic.Pointer[io.Writer] // set by [Upgrade]
	writing atomic.Bool
	queued  atomic.Int64 // read since a write began to wait, less what has been written; changed under the lock
	budget  *Budget
	client  *client
	pass    Pass
	gone    bool
	dropped chan struct{} // closed when it goes
	heard   time.Time
	bytes   int64
	calls   map[*call]struct{}
	lines   lines

	// HTTP/2 buffers a request's body until its handler reads it, and does not say how
	// much it holds. Unread is what has arrived, less what handlers have taken.
	unread     int64
	openBodies int
	upgraded   bool // so HTTP buffers nothing
	starved    int  // of the open bodies, those with nothing buffered
}

type listener struct {
	net.Listener
	budget *Budget
}

// Listener counts l's connections. It accepts every one, and drops another if it must.
func (b *Budget) Listener(l net.Listener) net.Listener { return listener{l, b} }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: accepted, budget: l.budget, heard: time.Now(), calls: map[*call]struct{}{}, dropped: make(chan struct{})}
	l.budget.mu.Lock()
	defer l.budget.mu.Unlock()
	l.budget.pools[Stranger].join(c, ClientAt(accepted.RemoteAddr().String()))
	return c, nil
}

// ClientAt names the stranger at an IP address and port. In IPv6, one subscriber has a whole /64.
func ClientAt(addressAndPort string) string {
	remote, _ := netip.ParseAddrPort(addressAndPort)
	if address := remote.Addr().Unmap(); address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().String()
	}
	return remote.Addr().Unmap().String()
}

// AddressOf returns the [ClientAt] of a connection that has just been accepted.
func AddressOf(accepted net.Conn) string {
	c := counted(accepted)
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	return c.client.name
}

type connKey struct{}

// ConnContext is for [net/http.Server]. Wrappers of a counted connection must have a NetConn method, as TLS does.
func ConnContext(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, counted(c))
}

func counted(c net.Conn) *conn {
	if wrapper, ok := c.(interface{ NetConn() net.Conn }); ok {
		return counted(wrapper.NetConn())
	}
	return c.(*conn)
}

func connOf(ctx context.Context) *conn { return ctx.Value(connKey{}).(*conn) }

// Pass is a key, and the host for which it was proved. Whoever runs that host can show it too.
type Pass struct {
	Key  [32]byte
	Host string
}

// Identity returns the pass that a call's connection was promoted for, and its standing.
func Identity(ctx context.Context) (Pass, Standing) {
	c := connOf(ctx)
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	return c.pass, c.client.pool.standing
}

// Promote moves a call's connection to a higher standing. Each pair of key and host is a client there.
func Promote(ctx context.Context, standing Standing, key [32]byte, host string) {
	c := connOf(ctx)
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	if !c.gone && standing > c.client.pool.standing {
		c.client.pool.leave(c)
		c.pass = Pass{key, host}
		c.budget.pools[standing].join(c, string(key[:])+host)
	}
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		now := time.Now()
		c.budget.mu.Lock()
		defer c.budget.mu.Unlock()
		if c.gone { // closing it takes a turn of another goroutine, and until then each frame would start a call
			return 0, net.ErrClosed
		}
		c.heard = now
		if !c.upgraded {
			c.setUnread(c.unread + int64(n))
			if c.writing.Load() {
				c.setQueued(c.queued.Load() + int64(n))
			} else {
				c.setQueued(0)
			}
		}
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	if out := c.out.Load(); out != nil {
		return (*out).Write(p)
	}
	c.writing.Store(true)
	n, err := c.Conn.Write(p)
	c.writing.Store(false)
	if c.queued.Load() > 0 {
		c.budget.mu.Lock()
		defer c.budget.mu.Unlock()
		c.setQueued(c.queued.Load() - int64(n))
	}
	return n, err
}

// SyscallConn lets package tcp look at the socket.
func (c *conn) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := c.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (c *conn) setQueued(bytes int64) {
	bytes = min(max(bytes, 0), mostQueued)
	c.charge(queuedFactor * (max(bytes, freeQueued) - max(c.queued.Swap(bytes), freeQueued)))
}

func (c *conn) Close() error {
	c.budget.mu.Lock()
	if !c.gone {
		c.gone = true
		close(c.dropped)
		c.client.pool.leave(c)
	}
	c.budget.mu.Unlock()
	return c.Conn.Close()
}

func (c *conn) evict() {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	if !c.gone {
		c.client.pool.drop(c)
	}
}

func (c *conn) setUnread(bytes int64) {
	bytes = min(max(bytes, 0), Window)
	change := bytes - c.unread
	c.unread = bytes
	c.charge(change)
}

// forgetFraming clears unread if no body has anything buffered. What is left of it then is
// the frames' headers, pings and acknowledgements, which no handler ever takes.
func (c *conn) forgetFraming() {
	if c.starved == c.openBodies {
		c.setUnread(0)
	}
}

// charge counts memory that is already in use, or has been freed.
func (c *conn) charge(bytes int64) {
	if c.gone {
		return
	}
	c.bytes += bytes
	c.client.count(0, bytes)
	if bytes > 0 {
		c.client.pool.sweep()
	}
}

func (c *conn) stalledAt(now time.Time) bool {
	for k := range c.calls {
		if k.stalledAt(now) {
			return true
		}
	}
	return false
}

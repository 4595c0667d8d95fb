package feedrelay

import (
	"bufio"
	"net"
	"net/http"
	"sync"
	"time"
)

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 32<<10) }}

// corked is a socket that can gather writes, since the WebSocket library makes one for each
// message, and the kernel's time for a write is most of what a relay spends. It holds no buffer while idle.
type corked struct {
	net.Conn
	mu     sync.Mutex // the library answers pings from the reading goroutine
	buffer *bufio.Writer
}

func (c *corked) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.buffer = writeBuffers.Get().(*bufio.Writer)
	c.buffer.Reset(c.Conn)
}

func (c *corked) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.buffer.Flush()
	c.buffer.Reset(nil)
	writeBuffers.Put(c.buffer)
	c.buffer = nil
	return err
}

func (c *corked) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.buffer != nil {
		return c.buffer.Write(p)
	}
	return c.Conn.Write(p)
}

// SetWriteDeadline does nothing, or the library would clear the relay's with each message.
func (c *corked) SetWriteDeadline(time.Time) error { return nil }

// corking gives the library a corked socket when it takes over a call's connection.
type corking struct {
	http.ResponseWriter
	socket *corked
}

// Hijack implements [http.Hijacker].
func (c corking) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(c.ResponseWriter).Hijack()
	c.socket.Conn = conn
	return c.socket, buffers, err
}

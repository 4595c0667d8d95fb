package feedrelay

import (
	"bufio"
	"encoding/binary"
	"math"
	"net"
	"net/http"
	"sync"
	"time"
)

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 32<<10) }}

// corked is a socket that can write many messages in one call. The WebSocket library makes one for
// each, and the kernel's time for a write is most of what a relay spends. It holds no buffer while idle.
type corked struct {
	net.Conn
	mu sync.Mutex // the library writes control frames, each in one call, from the reading goroutine too
}

func (c *corked) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.Conn.Write(p)
}

func (c *corked) writeTexts(texts [][]byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	buffer := writeBuffers.Get().(*bufio.Writer)
	defer writeBuffers.Put(buffer)
	buffer.Reset(c.Conn)
	defer buffer.Reset(nil)
	for _, text := range texts { // Flush reports any failure
		_, _ = buffer.Write(appendHeader(buffer.AvailableBuffer(), len(text)))
		_, _ = buffer.Write(text)
	}
	return buffer.Flush()
}

// appendHeader starts a whole text frame from a server, as in section 5.2 of RFC 6455.
func appendHeader(to []byte, length int) []byte {
	const finalText, length16, length64 = 0x81, 126, 127
	switch {
	case length < length16:
		return append(to, finalText, byte(length))
	case length <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(to, finalText, length16), uint16(length))
	default:
		return binary.BigEndian.AppendUint64(append(to, finalText, length64), uint64(length))
	}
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

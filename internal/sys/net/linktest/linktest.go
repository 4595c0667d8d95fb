// Package linktest puts a TCP proxy between two nodes, so that a test can slow, freeze or cut their link.
package linktest

import (
	"io"
	"net"
	"sync"
	"testing"

	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// Carry writes bytes that are crossing a link to their far end, as late as the test likes. An answer comes from the target.
type Carry func(to io.Writer, data []byte, answer bool) (int, error)

// Link is a proxy to one target.
type Link struct {
	Address string

	target string
	carry  Carry

	mu       sync.Mutex
	refusing bool
	ends     map[net.Conn]bool // true for a caller's
}

// Start returns a link that lasts until the test ends.
func Start(t testing.TB, target string, carry Carry) *Link {
	t.Helper()
	address, err := serve.FreeAddress()
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	l := &Link{Address: address, target: target, carry: carry, ends: map[net.Conn]bool{}}
	t.Cleanup(func() {
		_ = listener.Close()
		l.Refuse()
		l.Sever()
	})
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go l.connect(near)
		}
	}()
	return l
}

// Sever closes both ends of the open connections, which lose what they held.
func (l *Link) Sever() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for conn := range l.ends {
		_ = conn.Close()
	}
}

// Refuse hangs up on every caller, now and until [Link.Admit]. What is on its way to the target may still arrive.
func (l *Link) Refuse() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refusing = true
	for conn, isCaller := range l.ends {
		if isCaller {
			_ = conn.Close()
		}
	}
}

// Admit takes callers again.
func (l *Link) Admit() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refusing = false
}

func (l *Link) connect(near net.Conn) {
	defer l.drop(near)
	refusing := l.keep(near, true)
	if refusing {
		return
	}
	far, err := net.Dial("tcp", l.target)
	if err != nil {
		return
	}
	l.keep(far, false)
	go func() {
		defer l.drop(far)
		l.pipe(far, near, false)
	}()
	l.pipe(near, far, true)
}

func (l *Link) keep(conn net.Conn, isCaller bool) (refusing bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ends[conn] = isCaller
	return l.refusing
}

func (l *Link) drop(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.ends, conn)
	_ = conn.Close()
}

func (l *Link) pipe(to, from net.Conn, answer bool) {
	buffer := make([]byte, 32<<10)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		if _, err := l.carry(to, buffer[:n], answer); err != nil {
			return
		}
	}
}

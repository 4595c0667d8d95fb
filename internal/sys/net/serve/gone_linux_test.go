package serve

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/tcp"
)

// latePort is one whose clients can come, and go, before its node gets to them.
type latePort struct {
	net.Listener
	t        *testing.T
	accepted chan net.Conn
}

func newLatePort(t *testing.T) *latePort {
	l, err := tcp.Listen("127.0.0.1:0")
	require.NoError(t, err)
	return &latePort{l, t, make(chan net.Conn, 1000)}
}

func (p *latePort) Accept() (net.Conn, error) {
	if conn, open := <-p.accepted; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p *latePort) Close() error {
	close(p.accepted)
	return p.Listener.Close()
}

// pair returns both ends of a connection from 127.0.0.host, once what is said has arrived.
func (p *latePort) pair(host byte, said []byte) (near, far net.Conn) {
	near, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}).Dial("tcp", p.Addr().String())
	require.NoError(p.t, err)
	far, err = p.Listener.Accept()
	require.NoError(p.t, err)
	p.t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	p.say(near, far, said)
	return near, far
}

func (p *latePort) say(near, far net.Conn, said []byte) {
	_, err := near.Write(said)
	require.NoError(p.t, err)
	p.await(func() bool { return tcp.Readable(far) })
}

func (p *latePort) hangUp(near, far net.Conn) {
	require.NoError(p.t, near.Close())
	p.await(func() bool { return tcp.Gone(far) })
}

func (p *latePort) await(done func() bool) {
	require.Eventually(p.t, done, time.Minute, time.Millisecond)
}

func (p *latePort) counted() net.Listener {
	room, err := New([20]byte{}, func() error { return nil }).newBudget(Config{})
	require.NoError(p.t, err)
	return room.Listener(p)
}

func TestARequestWhoseClientHasGoneReachesNoHandler(t *testing.T) {
	port, request := newLatePort(t), []byte("POST / HTTP/1.1\r\nHost: node\r\nConnection: close\r\nContent-Length: 1\r\n\r\nx")
	var open connections
	var handled atomic.Int64
	server := &http.Server{ConnContext: open.add, ConnState: open.note, ReadHeaderTimeout: time.Minute,
		Handler: open.guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { handled.Add(1) }))}
	defer server.Close()
	counted := port.counted()
	go func() { _ = server.Serve(counted) }()
	for range 10 {
		near, far := port.pair(1, request)
		port.hangUp(near, far)
		port.accepted <- far
	}
	near, far := port.pair(1, request)
	port.accepted <- far
	answer, _ := io.ReadAll(near)
	require.Contains(t, string(answer), "200 OK")
	port.await(func() bool { return open.count.Load() == 0 })
	require.EqualValues(t, 1, handled.Load())
}

func TestAReadThatHasWaitedKnowsWhatCameMeanwhile(t *testing.T) {
	port := newLatePort(t)
	defer port.Close()
	read := func(meanwhile func(near, far net.Conn)) (string, error) {
		near, far := port.pair(1, []byte("call"))
		p := newPacer(1)
		p.runnable = sync.OnceValue(func() int64 { meanwhile(near, far); return 0 })
		buffer := make([]byte, 100)
		n, err := p.read(far, buffer)
		return string(buffer[:n]), err
	}
	got, err := read(port.hangUp)
	require.ErrorIs(t, err, io.EOF)
	require.Empty(t, got)
	got, err = read(func(near, far net.Conn) { port.say(near, far, []byte(" is off")) })
	require.NoError(t, err)
	require.Equal(t, "call is off", got)
}

func clientHello(t *testing.T) []byte {
	near, far := net.Pipe()
	defer far.Close()
	go func() {
		_ = tls.Client(near, &tls.Config{ServerName: "example.com", MinVersion: tls.VersionTLS13}).HandshakeContext(t.Context())
	}()
	hello := make([]byte, 1<<14)
	n, err := far.Read(hello)
	require.NoError(t, err)
	return hello[:n]
}

// All give up while the first handshake is being computed.
func TestACrowdThatGivesUpCostsNoHandshakesAndFewGoroutines(t *testing.T) {
	const crowd = 100
	model, port, hello := httptest.NewTLSServer(nil), newLatePort(t), clientHello(t)
	defer model.Close()
	var computed, begun atomic.Int64
	first, finish := make(chan struct{}, crowd), make(chan struct{})
	config := &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		computed.Add(1)
		first <- struct{}{}
		<-finish
		return &model.TLS.Certificates[0], nil
	}}
	server := &http.Server{TLSConfig: config, ReadHeaderTimeout: time.Minute, ErrorLog: New([20]byte{}, nil).errorLog(t.Output()),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context { begun.Add(1); return budget.ConnContext(ctx, c) }}
	defer server.Close()
	gated := takeTurns(port.counted(), config, 1, nil)
	go func() { _ = server.ServeTLS(gated, "", "") }()

	var nears, fars [crowd]net.Conn
	for i := range crowd {
		nears[i], fars[i] = port.pair(byte(1+i), hello)
	}
	for _, far := range fars {
		port.accepted <- far
	}
	<-first
	isClosed := func(c net.Conn) bool { return c.SetReadDeadline(time.Time{}) != nil }
	for i, far := range fars {
		require.NoError(t, nears[i].Close())
		port.await(func() bool { return tcp.Gone(far) || isClosed(far) })
	}
	close(finish)
	for _, far := range fars {
		port.await(func() bool { return isClosed(far) })
	}
	require.EqualValues(t, 1, computed.Load())
	require.Less(t, begun.Load(), int64(crowd/2))
}

package serve

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewell/quayside/internal/sys/net/budget"
)

// deafConn sends, and never hears an answer until it is let go.
type deafConn struct {
	net.Conn
	waiting func()
	letGo   <-chan struct{}
}

func (c deafConn) Read([]byte) (int, error) {
	c.waiting()
	<-c.letGo
	return 0, net.ErrClosed
}

// pipes is a listener in memory.
type pipes chan net.Conn

func (p pipes) dial() net.Conn {
	near, far := net.Pipe()
	p <- far
	return near
}

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error { close(p); return nil }

func (pipes) Addr() net.Addr { return new(net.TCPAddr) }

func TestHandshakesTakeTurnsThatNoClientCanHold(t *testing.T) {
	model := httptest.NewTLSServer(nil) // for its certificate, and a client that trusts it
	defer model.Close()
	// On this clock, only waiting uses up a handshake's time, and not a pause of the machine.
	synctest.Test(t, func(t *testing.T) { shakeHandsBesideDeafClients(t, model) })
}

func shakeHandsBesideDeafClients(t *testing.T, model *httptest.Server) {
	const turns, clients = 2, 20
	var computing, crowded atomic.Int32
	config := &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		defer computing.Add(-1)
		if computing.Add(1) > turns {
			crowded.Add(1)
		}
		time.Sleep(2 * time.Millisecond)
		return &model.TLS.Certificates[0], nil
	}}
	listener := make(pipes)
	s := New([20]byte{}, func() error { return nil })
	server := &http.Server{Handler: s.Mux, TLSConfig: config, ReadHeaderTimeout: time.Minute, ErrorLog: s.errorLog(t.Output())}
	server.ConnContext = budget.ConnContext
	room, err := s.newBudget(Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	gated := takeTurns(room.Listener(listener), config, turns, nil)
	go func() { _ = server.ServeTLS(gated, "", "") }()

	trust := model.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	trust.ServerName = "example.com"
	var stalled, done sync.WaitGroup
	for range 2 * turns {
		conn := listener.dial()
		defer conn.Close()
		stalled.Add(1)
		go func() {
			_ = tls.Client(deafConn{conn, stalled.Done, t.Context().Done()}, trust).HandshakeContext(t.Context())
		}()
	}
	stalled.Wait()
	for range clients {
		done.Go(func() {
			conn := tls.Client(listener.dial(), trust)
			defer conn.Close()
			if err := conn.HandshakeContext(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	if done.Wait(); crowded.Load() > 0 {
		t.Errorf("%d handshakes began with %d others at work", crowded.Load(), turns)
	}
}

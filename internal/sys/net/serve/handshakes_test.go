package serve

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/tcp"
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

func TestHandshakesTakeTurnsThatNoClientCanHold(t *testing.T) {
	const turns, clients = 2, 20
	model := httptest.NewTLSServer(nil) // for its certificate, and a client that trusts it
	defer model.Close()
	var computing, crowded atomic.Int32
	config := &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		defer computing.Add(-1)
		if computing.Add(1) > turns {
			crowded.Add(1)
		}
		time.Sleep(2 * time.Millisecond)
		return &model.TLS.Certificates[0], nil
	}}
	listener, err := tcp.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := New([20]byte{}, func() error { return nil })
	server := &http.Server{Handler: s.Mux, TLSConfig: config, ReadHeaderTimeout: time.Minute, ErrorLog: s.errorLog(t.Output())}
	server.ConnContext = budget.ConnContext
	room, err := s.newBudget(Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	gated := takeTurns(room.Listener(listener), config, turns)
	go func() { _ = server.ServeTLS(gated, "", "") }()

	trust := model.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	trust.ServerName = "example.com"
	var stalled, done sync.WaitGroup
	for range 2 * turns {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		stalled.Add(1)
		go func() {
			_ = tls.Client(deafConn{conn, stalled.Done, t.Context().Done()}, trust).HandshakeContext(t.Context())
		}()
	}
	stalled.Wait()
	for range clients {
		done.Go(func() {
			conn, err := (&tls.Dialer{Config: trust}).DialContext(t.Context(), "tcp", listener.Addr().String())
			if err != nil {
				t.Error(err)
				return
			}
			_ = conn.Close()
		})
	}
	if done.Wait(); crowded.Load() > 0 {
		t.Errorf("%d handshakes began with %d others at work", crowded.Load(), turns)
	}
}

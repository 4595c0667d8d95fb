package serve

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promhttp"
)

func TestFailedHandshakesAreCountedAndNotLogged(t *testing.T) {
	var written strings.Builder
	s := New([20]byte{}, func() error { return nil })
	server := httptest.NewUnstartedServer(s.Mux)
	server.Config.ErrorLog = s.errorLog(&written)
	server.StartTLS()
	conn, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, "this is no handshake")
	_, _ = io.Copy(io.Discard, conn) // until the server hangs up
	server.Close()

	server.Config.ErrorLog.Print("http: panic")
	metrics := httptest.NewRecorder()
	promhttp.HandlerFor(s.Metrics, promhttp.HandlerOpts{}).ServeHTTP(metrics, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	if counted := strings.Contains(metrics.Body.String(), "\nquayside_tls_handshakes_failed_total 1\n"); !counted || written.String() != "http: panic\n" {
		t.Errorf("counted: %v; the log has %q, and should have only the panic", counted, written.String())
	}
}

func TestBrokenHTTP2IsNotLogged(t *testing.T) {
	const preface, settings, dataOnNoStream = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	var written strings.Builder
	s := New([20]byte{}, func() error { return nil })
	server := httptest.NewUnstartedServer(s.Mux)
	server.Config.ErrorLog, server.Config.Protocols = s.errorLog(&written), new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	conn, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, preface+settings+dataOnNoStream)
	_, _ = io.Copy(io.Discard, conn) // until the server hangs up
	server.Close()

	server.Config.ErrorLog.Print("http2: panic")
	if written.String() != "http2: panic\n" {
		t.Errorf("the log has %q, and should have only the panic", written.String())
	}
}

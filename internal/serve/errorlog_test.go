package serve

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestFailedHandshakesAreCountedAndNotLogged(t *testing.T) {
	var written strings.Builder
	s := New(func() error { return nil })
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
	s.Mux.ServeHTTP(metrics, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	if counted := strings.Contains(metrics.Body.String(), "\nquayside_tls_handshakes_failed_total 1\n"); !counted || written.String() != "http: panic\n" {
		t.Errorf("counted: %v; the log has %q, and should have only the panic", counted, written.String())
	}
}

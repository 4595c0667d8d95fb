package serve

import (
	"bytes"
	"io"
	"log"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// errorLog takes net/http's complaints. It counts failed handshakes and broken HTTP/2 connections, and does not
// write them, or anyone could fill a node's log with a line for each connection.
func (s *Server) errorLog(out io.Writer) *log.Logger {
	failed := promauto.With(s.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "quayside_tls_handshakes_failed_total", Help: "Connections to the client port that ended in their TLS handshake.",
	})
	broken := promauto.With(s.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "quayside_http2_connections_broken_total", Help: "Connections to the client port that broke HTTP/2's rules, or fell silent.",
	})
	return log.New(clientFilter{out, failed, broken}, "", 0)
}

type clientFilter struct {
	out            io.Writer
	failed, broken prometheus.Counter
}

func (f clientFilter) Write(line []byte) (int, error) {
	if bytes.HasPrefix(line, []byte("http: TLS handshake error")) {
		f.failed.Inc()
		return len(line), nil
	}
	ofHTTP2 := bytes.HasPrefix(line, []byte("http2: ")) || bytes.HasPrefix(line, []byte("timeout waiting for "))
	if ofHTTP2 && !bytes.HasPrefix(line, []byte("http2: panic")) {
		f.broken.Inc()
		return len(line), nil
	}
	return f.out.Write(line)
}

package serve

import (
	"bytes"
	"io"
	"log"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// errorLog takes net/http's complaints. It counts failed handshakes and does not
// write them, or anyone could fill a node's log with a line for each connection.
func (s *Server) errorLog(out io.Writer) *log.Logger {
	failed := promauto.With(s.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "quayside_tls_handshakes_failed_total", Help: "Connections to the client port that ended in their TLS handshake.",
	})
	return log.New(handshakeFilter{out, failed}, "", 0)
}

type handshakeFilter struct {
	out    io.Writer
	failed prometheus.Counter
}

func (f handshakeFilter) Write(line []byte) (int, error) {
	if bytes.HasPrefix(line, []byte("http: TLS handshake error")) {
		f.failed.Inc()
		return len(line), nil
	}
	return f.out.Write(line)
}

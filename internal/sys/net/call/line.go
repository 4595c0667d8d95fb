package call

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/tidewell/quayside/internal/sys/net/tcp"
)

// lineBuffer holds the answer to a small request.
const lineBuffer = 1 << 10

// Line is one HTTP/1.1 connection, as curl and most simple clients use, for one goroutine. It is for
// tools that keep tens of thousands: [http.Transport] would give each two more goroutines, and each
// request two writes. Every new connection makes a full TLS handshake.
type Line struct {
	// Timeout bounds each request, from its dial to the end of its answer.
	Timeout time.Duration

	host   string
	conn   net.Conn
	reader *bufio.Reader
	unhook func() bool
	out    bytes.Buffer
}

// Do sends a request, and returns its answer with the whole body read. The
// context of the request that dials also ends that connection.
func (l *Line) Do(request *http.Request) (*http.Response, error) {
	response, err := l.exchange(request)
	if err != nil || response.Close {
		l.CloseIdleConnections()
	}
	return response, err
}

func (l *Line) exchange(request *http.Request) (*http.Response, error) {
	deadline := time.Now().Add(l.Timeout)
	if l.conn == nil || l.host != request.URL.Host {
		if err := l.dial(request.Context(), request.URL); err != nil {
			return nil, err
		}
	}
	l.out.Reset()
	if err := cmp.Or(l.conn.SetDeadline(deadline), request.Write(&l.out)); err != nil {
		return nil, err
	}
	if _, err := l.conn.Write(l.out.Bytes()); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(l.reader, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

func (l *Line) dial(ctx context.Context, to *url.URL) (err error) {
	l.CloseIdleConnections()
	dial, port := tcp.Dialer(dialTimeout).DialContext, "80"
	if to.Scheme == "https" {
		dial, port = (&tls.Dialer{NetDialer: tcp.Dialer(dialTimeout), Config: clientTLS()}).DialContext, "443"
	}
	conn, err := dial(ctx, "tcp", net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), port)))
	if err != nil {
		return err
	}
	l.host, l.conn, l.reader = to.Host, conn, bufio.NewReaderSize(conn, lineBuffer)
	l.unhook = context.AfterFunc(ctx, func() { _ = conn.Close() })
	return nil
}

// CloseIdleConnections hangs up. The next request dials again.
func (l *Line) CloseIdleConnections() {
	if l.conn != nil {
		l.unhook()
		_ = l.conn.Close() // nothing is unsent
		l.conn = nil
	}
}

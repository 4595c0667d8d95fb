package validator

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

// pipeListener accepts the connections that are put in it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, open := <-l; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}
func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

// Checkpoints, blocks and chunks are all sent this way, and a reader that is cut off begins again from the first byte.
func TestADownloadThatKeepsMovingIsNotCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 120
		n, listener := &node{metrics: newMetrics(prometheus.NewRegistry())}, make(pipeListener, 1)
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			n.send(w, seconds*pieceBytes, bytes.NewReader(make([]byte, seconds*pieceBytes)))
		})}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		near, far := net.Pipe()
		listener <- far
		_, err := io.WriteString(near, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(near), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		for second := range seconds {
			time.Sleep(time.Second)
			_, err := io.CopyN(io.Discard, response.Body, pieceBytes)
			require.NoError(t, err, "after %d s", second)
		}
	})
}

package call

import (
	"crypto/rand"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// A call that is blocked in a write does not notice its context, so without a
// limit of its own it would last until a ping went unanswered.
func TestAWriteToAVanishedNodeEnds(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		const window = 1 << 30 // so that the socket fills first
		frames := http2.NewFramer(conn, nil)
		_ = frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
		_ = frames.WriteWindowUpdate(0, window)
		select {
		case <-t.Context().Done():
		case <-time.After(time.Minute): // hanging up fails the test, with another error
		}
	}()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, URL(listener.Addr().String()), rand.Reader)
	require.NoError(t, err)
	// A ping would queue behind the write, fail with it, and race it to report the loss.
	// Without pings, only the write's own limit can end the call, since a user's client sets none in the kernel.
	client := NewUserClient(nil)
	client.Transport.(*http.Transport).HTTP2.SendPingTimeout = 0
	_, err = client.Do(request) //nolint:bodyclose // there is no answer
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestAClientThatComesBackResumesItsSession(t *testing.T) {
	node := httptest.NewUnstartedServer(http.NotFoundHandler())
	node.EnableHTTP2 = true
	node.StartTLS()
	defer node.Close()
	authority := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Certificate().Raw}), 0o600))
	require.NoError(t, Trust(authority))
	client := NewClient()
	for _, resumed := range []bool{false, true} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL, nil)
		require.NoError(t, err)
		request.Close = true
		response, err := client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, resumed, response.TLS.DidResume)
	}
}

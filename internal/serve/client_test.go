package serve

import (
	"crypto/rand"
	"net"
	"net/http"
	"os"
	"testing"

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
		<-t.Context().Done()
	}()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, URL(listener.Addr().String()), rand.Reader)
	require.NoError(t, err)
	_, err = NewClient().Do(request) //nolint:bodyclose // there is no answer
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

package peer

import (
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/net/budget"
)

// crowdedListener gives a crowd of silent strangers before any real connection.
type crowdedListener struct {
	net.Listener
	strangers int
	done      <-chan struct{}
}

func (l *crowdedListener) Accept() (net.Conn, error) {
	if l.strangers == 0 {
		return l.Listener.Accept()
	}
	l.strangers--
	conn, _ := net.Pipe()
	return silent{conn, l.done}, nil
}

// silent outlasts any timeout, as a crowd does that keeps coming.
type silent struct {
	net.Conn
	done <-chan struct{}
}

func (s silent) Read([]byte) (int, error) {
	<-s.done
	return 0, io.EOF
}

func TestIdleStrangersKeepNoPeerOut(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	other := ed25519.NewKeyFromSeed(append(make([]byte, 31), 1))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	group := []Member{{"a", listener.Addr().String(), [32]byte(key[32:])}, {"b", listener.Addr().String(), [32]byte(other[32:])}}
	server, err := New("a", key, group, "one")
	require.NoError(t, err)
	server.Handle("greet", func(_ context.Context, conn net.Conn) { _, _ = conn.Write([]byte("hello")) })
	go server.Serve(t.Context(), &crowdedListener{listener, 3 * budget.LobbySize, t.Context().Done()})

	member, err := New("b", other, group, "one")
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		conn, err := member.Dial(t.Context(), "a", "greet")
		if err != nil {
			return false
		}
		defer conn.Close()
		got, _ := io.ReadAll(conn) // a failure shows as a short greeting
		return string(got) == "hello"
	}, time.Minute, 10*time.Millisecond)
}

package chaos

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// link returns a network, and a way to make a connection from a to b on it. That returns both ends.
func link(t *testing.T) (*links, func() (a, b net.Conn)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	l := newLinks(t.Context())
	t.Cleanup(func() { l.close(); listener.Close() })
	address := l.via("a", "b", listener.Addr().String())
	return l, func() (a, b net.Conn) {
		a, err := net.Dial("tcp", address)
		require.NoError(t, err)
		b, err = listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { a.Close(); b.Close() })
		return a, b
	}
}

func listen(conn net.Conn, wait time.Duration) error {
	_ = conn.SetReadDeadline(time.Now().Add(wait))
	_, err := io.ReadFull(conn, make([]byte, 1))
	return err
}

func hears(conn net.Conn, wait time.Duration) bool { return listen(conn, wait) == nil }

func TestACutHoldsOneWayAndLosesNothing(t *testing.T) {
	l, connect := link(t)
	a, b := connect()
	heal := l.impose(harm{cut: true}, func(from, _ string) bool { return from == "a" })
	_, _ = a.Write([]byte{1})
	_, _ = b.Write([]byte{2})
	if !hears(a, time.Minute) || hears(b, 100*time.Millisecond) {
		t.Fatal("while a is mute, it must hear b and b must not hear it")
	}
	if heal(); !hears(b, time.Minute) {
		t.Error("the held byte did not arrive after the cut healed")
	}
}

func TestACutByDiallerSparesTheConnectionsThatTheOtherNodeMakes(t *testing.T) {
	l, connect := link(t)
	a, b := connect()
	l.impose(harm{cut: true, byDialler: true}, func(dialler, _ string) bool { return dialler == "b" })
	_, _ = b.Write([]byte{1})
	require.True(t, hears(a, time.Minute))

	l.impose(harm{cut: true, byDialler: true}, func(dialler, _ string) bool { return dialler == "a" })
	_, _ = a.Write([]byte{2})
	_, _ = b.Write([]byte{3})
	require.False(t, hears(a, 100*time.Millisecond) || hears(b, 100*time.Millisecond))
}

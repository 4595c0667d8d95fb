package tcp

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPortThatEndsResetsNoConnection(t *testing.T) { // PC13
	port, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer port.Close()
	early, err := net.Dial("tcp", port.Addr().String())
	require.NoError(t, err)
	defer early.Close()

	winding := Wind(port)
	winding.End(time.Hour)
	_, err = net.DialTimeout("tcp", port.Addr().String(), handshakeTime)
	require.Error(t, err, "a connection was begun after the end")

	accepted, err := winding.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	_, err = winding.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = early.Write([]byte{1})
	require.NoError(t, err)
	_, err = io.ReadFull(accepted, make([]byte, 1))
	require.NoError(t, err)
}

func TestAPauseWhileAPortEndsResetsNoConnection(t *testing.T) { // LV107
	port, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer port.Close()
	const callers = 3
	for range callers {
		early, err := net.Dial("tcp", port.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { early.Close() })
	}
	winding := Wind(port)
	winding.End(time.Nanosecond)
	time.Sleep(2 * handshakeTime) // the pause
	for range callers {
		accepted, err := winding.Accept()
		require.NoError(t, err)
		require.NoError(t, accepted.Close())
	}
	_, err = winding.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}

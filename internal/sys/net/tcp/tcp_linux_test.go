package tcp

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func ask(t *testing.T, name string) {
	usual := algorithm
	algorithm = name
	t.Cleanup(func() { algorithm = usual })
}

func algorithmOf(t *testing.T, conn net.Conn) (name string) {
	socket, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(fd uintptr) {
		name, err = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	}))
	require.NoError(t, err)
	return name
}

func connect(t *testing.T, dialer *net.Dialer) (dialled, accepted net.Conn) {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err = dialer.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
	return dialled, accepted
}

func TestBothEndsGetWhatTheyAskFor(t *testing.T) {
	ask(t, "reno") // every kernel grants it, and hardly any has it as the default
	require.True(t, Fit())
	dialled, accepted := connect(t, Dialer(0))
	require.Equal(t, "reno", algorithmOf(t, dialled))
	require.Equal(t, "reno", algorithmOf(t, accepted))

	foreign, _ := connect(t, &net.Dialer{})
	require.NoError(t, Adopt(foreign.(*net.TCPConn)))
	require.Equal(t, "reno", algorithmOf(t, foreign))
}

func TestAKernelThatLacksTheAlgorithmStillConnects(t *testing.T) {
	ask(t, "absent")
	require.False(t, Fit())
	dialled, accepted := connect(t, Dialer(0))
	require.Equal(t, algorithmOf(t, dialled), algorithmOf(t, accepted))
}

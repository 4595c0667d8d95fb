package chaos

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAVanishedConnectionAnswersNothingAndANewOneWorks(t *testing.T) {
	l, connect := link(t)
	a, b := connect()
	_, _ = a.Write([]byte{1})
	require.True(t, hears(b, time.Minute))
	lost, err := l.vanish(func(_, listener string) bool { return listener == "b" })
	require.NoError(t, err)
	require.Equal(t, 1, lost)

	socket, err := a.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 100) }))
	require.NoError(t, err)
	_, _ = a.Write([]byte{2})
	require.ErrorIs(t, listen(a, time.Minute), unix.ETIMEDOUT, "the byte was acknowledged, or the end was told")
	require.ErrorIs(t, listen(b, 100*time.Millisecond), os.ErrDeadlineExceeded)

	a, b = connect()
	_, _ = a.Write([]byte{3})
	require.True(t, hears(b, time.Minute))
}

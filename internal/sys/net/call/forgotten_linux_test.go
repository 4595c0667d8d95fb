package call

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAConnectionThatSwallowsPacketsEndsBeforeItsPingFails(t *testing.T) { // SQ111
	server, accepted := httptest.NewUnstartedServer(http.NotFoundHandler()), make(chan net.Conn, 2)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		accepted <- conn
		return ctx
	}
	server.Start()
	defer server.Close()
	defer server.CloseClientConnections()
	client := NewClient()
	ask := func() error {
		response, err := client.Head(server.URL)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.NoError(t, ask())

	socket, err := (<-accepted).(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	require.NoError(t, socket.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}))
	require.NoError(t, err)
	require.ErrorIs(t, ask(), syscall.ETIMEDOUT)
	require.NoError(t, ask())
}

package ledgerclient

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
)

func TestAnAdvertLeadsNoFurtherInThanTheListedNodes(t *testing.T) { // LE201
	names := map[string]string{"liar": "127.0.0.1", "inner": "10.0.0.9", "outer": "192.0.2.9"}
	outside, inside, here := []string{"192.0.2.1", "192.0.2.2", "liar"}, []string{"10.0.0.1", "10.0.0.2"}, []string{"127.0.0.2"}
	for _, c := range []struct {
		listed           []string
		advertised, want string
	}{
		{outside, "outer", "192.0.2.9:1"}, {outside, "inner", ""}, {outside, "127.0.0.1", ""}, {outside, "::ffff:10.0.0.9", ""},
		{outside, "100.64.0.1", ""}, {outside, "fd00::1", ""},
		{inside, "inner", "10.0.0.9:1"}, {inside, "::1", ""},
		{here, "127.0.0.1", "127.0.0.1:1"}, {here, "0.0.0.0", ""}, {here, "169.254.0.1", ""}, {here, "fe80::1", ""},
	} {
		var dialled string
		f := fence{listed: c.listed, faulty: func() int { return 1 }}
		f.resolve = func(_ context.Context, _, host string) ([]netip.Addr, error) {
			if ip, named := names[host]; named {
				host = ip
			}
			return []netip.Addr{netip.MustParseAddr(host)}, nil
		}
		f.connect = func(_ context.Context, _, address string) (net.Conn, error) { // opens no socket
			dialled = address
			return new(net.TCPConn), nil
		}
		_, err := f.dial(t.Context(), "tcp", net.JoinHostPort(c.advertised, "1"))
		require.Equal(t, c.want, dialled, "%+v", c)
		require.Equal(t, c.want == "", err != nil, "%+v", c)
	}
}

func TestAReaderOfPublicNodesCallsNothingOnItsOwnMachine(t *testing.T) {
	bystander := httptest.NewServer(http.NotFoundHandler())
	defer bystander.Close()
	c, err := New(&genesis.Genesis{Validators: []genesis.Address{{1}}}, []string{"192.0.2.1:1"}) // which is never called
	require.NoError(t, err)
	defer c.Close()
	_, err = c.status(t.Context(), c.newNode(bystander.URL))
	require.ErrorContains(t, err, "is not public")
}

package cli

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/user/network"
)

// An unset shell variable gives one.
func TestAnEmptyAddressIsNotTakenForTheKeysOwn(t *testing.T) {
	t.Chdir(t.TempDir())
	succeed(t, found("cluster", "--no-tls")...)
	n, err := network.Load("cluster")
	require.NoError(t, err)
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	only := []string{server.URL}
	require.NoError(t, (&network.Network{Genesis: n.Genesis, Ledger: only, Sequencers: only, Verifiers: only}).Save("cluster"))
	succeed(t, "key", "new", "my.key")
	for _, command := range [][]string{{"withdraw", "2", "USD"}, {"leave"}} {
		refuse(t, "--to is empty", append(command, "--network", "cluster", "--key", "my.key", "--timeout", "1s", "--to", "")...)
	}
}

func TestARefundedDepositNamesNoAccount(t *testing.T) {
	t.Chdir(t.TempDir())
	succeed(t, found("cluster", "--no-tls")...)
	c, err := client.Open("cluster")
	require.NoError(t, err)
	defer c.Close()
	deposit := &api.Operation{Kind: "deposit", Amount: 700}
	require.Equal(t, "deposit of 7.00 USD into account 3E", describeOperation(c, &api.Transaction{Account: 3}, deposit))
	require.Equal(t, "deposit of 7.00 USD", describeOperation(c, &api.Transaction{Account: exchange.NoAccount}, deposit))
}

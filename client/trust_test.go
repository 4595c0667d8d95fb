package client

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/user/network"
)

func TestOneChainsAuthorityIsNotTrustedForAnother(t *testing.T) {
	node := httptest.NewUnstartedServer(http.NotFoundHandler())
	node.EnableHTTP2 = true
	node.StartTLS()
	defer node.Close()
	reach := func(authority []byte) error {
		dir, n := t.TempDir(), &Network{Genesis: goods, Ledger: []string{node.URL}}
		if authority != nil {
			require.NoError(t, os.WriteFile(filepath.Join(dir, network.CAFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority}), 0o600))
		}
		require.NoError(t, n.Trust(dir))
		c, err := New(n)
		require.NoError(t, err)
		defer c.Close()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL, nil)
		require.NoError(t, err)
		response, err := c.http.Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.NoError(t, reach(node.Certificate().Raw))
	require.ErrorContains(t, reach(nil), "unknown authority")
}

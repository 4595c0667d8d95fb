package audit_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/lab/audit"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/network"
)

func TestFetchingFromAPrunedLedgerKeepsTheRecordsBlocks(t *testing.T) {
	keys := validatortest.Keys(1)
	g := validatortest.Genesis(keys)
	cluster := validatortest.Start(t, g, keys, validatortest.Opening)
	_, err := cluster.Client().Block(t.Context(), 2)
	require.NoError(t, err)

	target, err := url.Parse(serve.URL(cluster.Addresses[0]))
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	var pruned atomic.Bool
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if pruned.Load() && strings.HasPrefix(r.URL.Path, "/v1/blocks/") {
			w.Header().Set(call.ChainHeader, g.ID().String())
			http.Error(w, "pruned", http.StatusGone)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	node.Config.Protocols = new(http.Protocols)
	node.Config.Protocols.SetUnencryptedHTTP2(true)
	node.Start()
	defer node.Close()

	dir, address := t.TempDir(), []string{node.Listener.Addr().String()}
	require.NoError(t, (&network.Network{Genesis: g, Ledger: address, Sequencers: address, Verifiers: address}).Save(dir))
	require.NoError(t, audit.Fetch(t.Context(), dir))
	fetched := len(collect(t, audit.Blocks(dir, g)))
	require.NotZero(t, fetched)
	pruned.Store(true)
	require.ErrorIs(t, audit.Fetch(t.Context(), dir), ledgerclient.ErrPruned)
	require.Len(t, collect(t, audit.Blocks(dir, g)), fetched)
}

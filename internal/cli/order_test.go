package cli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/user/network"
)

type endlessOrders struct {
	apiconnect.UnimplementedVerifierServiceHandler
}

func (endlessOrders) ListOrders(context.Context, *api.ListOrdersRequest) (*api.ListOrdersResponse, error) {
	return &api.ListOrdersResponse{Position: &api.Position{}, Orders: []*api.Order{{Id: 1}}, More: true}, nil
}

// foundWithVerifier founds a chain in ./cluster whose only node is a stand-in. It returns that node's signing id, after so many restores.
func foundWithVerifier(t *testing.T, verifier apiconnect.VerifierServiceHandler, restores uint64) string {
	t.Chdir(t.TempDir())
	succeed(t, found("cluster", "--no-tls")...)
	n, err := network.Load("cluster")
	require.NoError(t, err)
	signingID := n.Genesis.ID()
	if restores > 0 {
		signingID = signingID.Restored(restores, merkle.Hash{7})
	}
	only := []string{serveVerifier(t, verifier, n.Genesis.ID(), signingID)}
	require.NoError(t, (&network.Network{Genesis: n.Genesis, Ledger: only, Sequencers: only, Verifiers: only}).Save("cluster"))
	return signingID.String()
}

func serveVerifier(t *testing.T, verifier apiconnect.VerifierServiceHandler, chain, signingID frame.ChainID) (url string) {
	_, handler := apiconnect.NewVerifierServiceHandler(verifier)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(call.ChainHeader, chain.String())
		w.Header().Set(call.SigningHeader, signingID.String())
		handler.ServeHTTP(w, r)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func TestAListOfOrdersSaysThatItIsCutShort(t *testing.T) {
	foundWithVerifier(t, endlessOrders{}, 0)
	require.Contains(t, succeed(t, "order", "list", "--network", "cluster", "--account", "0"), "there are more")
}

func TestAForcedCancelHasTimeToOutlastForcedOrdersByDefault(t *testing.T) {
	for line, want := range map[string]time.Duration{
		"": 2 * time.Minute, " --force": 4 * time.Minute, " --force --timeout 2m": 2 * time.Minute,
	} {
		one, all := new(root), new(root)
		_, err := newParser(t.Context(), one).Parse(strings.Fields("order cancel --key k LAX-USD 7" + line))
		require.NoError(t, err)
		require.Equal(t, want, one.Order.Cancel.Timeout, line)
		_, err = newParser(t.Context(), all).Parse(strings.Fields("order cancel-all --key k" + line))
		require.NoError(t, err)
		require.Equal(t, want, all.Order.CancelAll.Timeout, line)
	}
}

func TestAForcedChangeOfAKeyHasTimeToOutlastEarlierOnesByDefault(t *testing.T) { // RU250
	for line, want := range map[string]time.Duration{
		"": 2 * time.Minute, " --force": 4 * time.Minute, " --force --timeout 2m": 2 * time.Minute,
	} {
		for i, verb := range []string{"add", "limit", "revoke"} {
			r := new(root)
			_, err := newParser(t.Context(), r).Parse(strings.Fields("key " + verb + " --key k 7" + line))
			require.NoError(t, err)
			require.Equal(t, want, []time.Duration{r.Key.Add.Timeout, r.Key.Limit.Timeout, r.Key.Revoke.Timeout}[i], verb+line)
		}
	}
}

func TestAForcedCancelThatLosesARaceHasTimeToEndByDefault(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "CL51", Symptom: "it gives up first"}, func(t *testing.T) {
		const longestSeen = 129 // blocks, on real processes with the sequencers down
		r := new(root)
		_, err := newParser(t.Context(), r).Parse(strings.Fields("order cancel --key k LAX-USD 7 --force"))
		require.NoError(t, err)
		require.GreaterOrEqual(t, r.Order.Cancel.Timeout, longestSeen*genesis.Default().BlockTime(), "it gives up first")
	})
}

package flood

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/user/network"
)

func TestOnlyADevnetsOwnNodesMayBeBesieged(t *testing.T) {
	devnet, live := &genesis.Genesis{Devnet: true}, &genesis.Genesis{}
	nodeOf := func(g *genesis.Genesis) []string {
		node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(call.ChainHeader, g.ID().String())
		}))
		node.Config.Protocols = new(http.Protocols)
		node.Config.Protocols.SetUnencryptedHTTP2(true)
		node.Start()
		t.Cleanup(node.Close)
		return []string{node.URL}
	}
	check := func(g, verifiers *genesis.Genesis) error {
		return Siege{Network: &network.Network{Genesis: g, Ledger: nodeOf(g), Verifiers: nodeOf(verifiers)}}.Check(t.Context())
	}
	require.NoError(t, check(devnet, devnet))
	require.ErrorContains(t, check(live, live), "not a devnet")
	require.ErrorIs(t, check(devnet, live), call.ErrOtherChain)
}

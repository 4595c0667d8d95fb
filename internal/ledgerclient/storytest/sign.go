package storytest

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// signBlock returns a block, its commit by all of an era's keys, and their record.
func signBlock(g *genesis.Genesis, e era.Era, keys []ed25519.PrivateKey, last types.BlockID, height uint64, appHash merkle.Hash, txs types.Txs) (*types.Block, *types.Commit, []byte) {
	header := *eratest.Header(e, height, appHash, txs...)
	header.Time = time.Now().UTC() // so that no two blocks are alike
	if !header.LastBlockID.IsZero() {
		header.LastBlockID = last
	}
	r := must(signed.ValidatorsOf(g, e).Sign(keys, header, txs))
	return r.Block, r.Commit, signed.EncodeRecord(r.Commit, r.Parts())
}

func listen(t testing.TB, g *genesis.Genesis, mux http.Handler) (address string) {
	chain := g.ID().String()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(call.ChainHeader, chain)
		mux.ServeHTTP(w, r)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

package storytest

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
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
	block := types.MakeBlock(int64(height), txs, &types.Commit{}, nil)
	block.Header = *eratest.Header(e, height, appHash, block.Txs...)
	block.Time = time.Now().UTC() // so that no two blocks are alike
	if !block.LastBlockID.IsZero() {
		block.LastBlockID = last
	}
	block.LastCommitHash, block.EvidenceHash = block.LastCommit.Hash(), block.Evidence.Hash()
	parts := must(block.MakePartSet(types.BlockPartSizeBytes))
	commit := &types.Commit{Height: block.Height, BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}}
	for _, member := range signed.ValidatorsOf(g, e).Set().Validators {
		key := keys[e.Validators.Index(genesis.Address(member.PubKey.Bytes()))]
		vote := &types.Vote{Type: cmtproto.PrecommitType, Height: block.Height, BlockID: commit.BlockID, Timestamp: block.Time, ValidatorAddress: member.Address}
		vote.Signature = must(cmted.PrivKey(key).Sign(types.VoteSignBytes(e.Name(), vote.ToProto())))
		commit.Signatures = append(commit.Signatures, vote.CommitSig())
	}
	return block, commit, signed.EncodeRecord(commit, parts)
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

// Package eratest signs acts and headers for tests. It signs headers with CometBFT's own code.
package eratest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"time"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Keys returns n keys, the same in every call.
func Keys(n int) (keys []ed25519.PrivateKey) {
	for i := range n {
		seed := sha256.Sum256([]byte{byte(i)})
		keys = append(keys, ed25519.NewKeyFromSeed(seed[:]))
	}
	return keys
}

// SetOf returns the set of these keys.
func SetOf(keys ...ed25519.PrivateKey) (set era.Set) {
	for _, key := range keys {
		set = append(set, genesis.Address(key.Public().(ed25519.PublicKey)))
	}
	return set
}

// Voted returns the act with exactly these keys' votes. If they need a date, that is the act's number.
func Voted(a era.Act, keys ...ed25519.PrivateKey) era.Act {
	var date uint64
	if a.Kind != era.Change {
		date = a.Number
	}
	a.Votes = nil
	for _, key := range keys {
		a.Votes = append(a.Votes, a.Vote(key, date))
	}
	return a
}

// Header returns a header of an era. It names a block before it unless it is the era's first.
func Header(e era.Era, height uint64, appHash merkle.Hash, txs ...types.Tx) *types.Header {
	h := &types.Header{
		ChainID: e.Name(), Height: int64(height), Time: time.Unix(1_800_000_000, 5).UTC(), DataHash: types.Txs(txs).Hash(),
		ValidatorsHash: hashOf("validators"), AppHash: appHash[:], ProposerAddress: cmted.PubKey(e.Validators[0][:]).Address(),
	}
	h.Version.Block = 11
	if height != e.First {
		h.LastBlockID = types.BlockID{Hash: hashOf("last"), PartSetHeader: types.PartSetHeader{Total: 2, Hash: hashOf("its parts")}}
	}
	return h
}

// Sign returns a tendermint.types.SignedHeader with these keys' votes, and one absent member.
func Sign(h *types.Header, round int32, keys ...ed25519.PrivateKey) []byte {
	block := types.BlockID{Hash: h.Hash(), PartSetHeader: types.PartSetHeader{Total: 1, Hash: hashOf("parts")}}
	commit := &types.Commit{Height: h.Height, Round: round, BlockID: block, Signatures: []types.CommitSig{types.NewCommitSigAbsent()}}
	for i, key := range keys {
		vote := &types.Vote{
			Type: cmtproto.PrecommitType, Height: h.Height, Round: round, BlockID: block,
			Timestamp: h.Time.Add(time.Duration(i) * time.Second), ValidatorAddress: cmted.PrivKey(key).PubKey().Address(),
		}
		vote.Signature = ed25519.Sign(key, types.VoteSignBytes(h.ChainID, vote.ToProto()))
		commit.Signatures = append(commit.Signatures, vote.CommitSig())
	}
	encoded, err := (&types.SignedHeader{Header: h, Commit: commit}).ToProto().Marshal()
	if err != nil {
		panic(err)
	}
	return encoded
}

// Handover returns the proof that the last act opened its era in block first, which keys sign.
func Handover(acts []era.Act, first uint64, keys ...ed25519.PrivateKey) era.Handover {
	last := acts[len(acts)-1]
	opened := last.Opens(era.Era{})
	opened.First = first
	return era.Handover{Acts: acts, Header: Sign(Header(opened, first, last.Cut.State), 0, keys...)}
}

func hashOf(text string) []byte {
	sum := sha256.Sum256([]byte(text))
	return sum[:]
}

package signed

import (
	"crypto/ed25519"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/core/genesis"
)

// Sign makes a block with no consensus, for a test or a benchmark that has all the era's keys, in the era's order.
func (v *Validators) Sign(keys []ed25519.PrivateKey, header types.Header, txs types.Txs) (*Record, error) {
	block := types.MakeBlock(header.Height, txs, &types.Commit{}, nil)
	header.Version, header.ChainID, header.ProposerAddress = block.Version, v.ChainName, v.set.Validators[0].Address
	header.DataHash, header.LastCommitHash, header.EvidenceHash = block.DataHash, block.LastCommitHash, block.EvidenceHash
	header.ValidatorsHash = v.set.Hash()
	block.Header = header
	message, err := block.ToProto()
	if err != nil {
		return nil, err
	}
	r := &Record{Block: block, Commit: &types.Commit{Height: block.Height}, Body: Marshal(message)}
	r.Commit.BlockID = types.BlockID{Hash: block.Hash(), PartSetHeader: r.Parts().Header()}
	for _, member := range v.set.Validators {
		key := keys[v.Era.Validators.Index(genesis.Address(member.PubKey.Bytes()))]
		vote := &types.Vote{Type: cmtproto.PrecommitType, Height: block.Height, BlockID: r.Commit.BlockID, Timestamp: block.Time.Add(1), ValidatorAddress: member.Address}
		vote.Signature = ed25519.Sign(key, types.VoteSignBytes(v.ChainName, vote.ToProto()))
		r.Commit.Signatures = append(r.Commit.Signatures, vote.CommitSig())
	}
	return r, nil
}

package rogue

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// roguesTurn reports whether a rogue proposes in that round.
func (v *voter) roguesTurn(height int64, round int32) bool {
	set := v.validators.Set()
	for range (height - 1 + int64(round)) % int64(set.Size()) {
		set.IncrementProposerPriority(1)
	}
	return slices.Contains(v.genesis.Validators[:Count(v.genesis)], genesis.Address(set.GetProposer().PubKey.Bytes()))
}

// spoil answers a peer's step in an honest proposer's round with junk parts, and with votes for no block.
func (v *voter) spoil(peer p2p.Peer, step *cmtcons.NewRoundStep) {
	if v.roguesTurn(step.Height, step.Round) || !v.tells(StolenTurns) {
		return
	}
	junk, _ := signed.PartsOf([]byte{0}).GetPart(0).ToProto() // it fails only for no part
	for _, at := range []round{{step.Height, step.Round}, {step.Height, step.Round + 1}, {step.Height + 1, 0}} {
		peer.TrySend(p2p.Envelope{ChannelID: consensus.DataChannel, Message: &cmtcons.BlockPart{Height: at.height, Round: at.number, Part: *junk}})
	}
	index, _ := v.validators.Set().GetByAddress(v.address)
	for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		vote := &cmtproto.Vote{
			Type: kind, Height: step.Height, Round: step.Round, Timestamp: time.Unix(0, 0), ValidatorAddress: v.address, ValidatorIndex: index,
		}
		vote.Signature = ed25519.Sign(v.key, types.VoteSignBytes(v.chain.String(), vote))
		peer.TrySend(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote}})
	}
}

// withholds reports whether a vote of its own consensus would help an honest proposer.
func (v *voter) withholds(vote *cmtproto.Vote) bool {
	return v.lies[StolenTurns].on.Load() && bytes.Equal(vote.ValidatorAddress, v.address) && !v.roguesTurn(vote.Height, vote.Round)
}

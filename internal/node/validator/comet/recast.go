package comet

import (
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
)

// recast casts the votes that were due at a start, and sends them to every peer. Gossip carries only votes of a peer's
// own round, and a validator that has lost its consensus log is back in round 0, which it can no longer sign its way out of.
func (e *Engine) recast(votes []*types.Vote) error {
	for _, vote := range votes {
		if vote.Round > 0 {
			sessionSwitch{e.Network.links, e.session}.BroadcastAsync(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote.ToProto()}})
		}
	}
	return e.cast(votes...)
}

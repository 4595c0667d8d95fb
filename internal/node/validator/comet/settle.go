package comet

import (
	"context"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/sys/clock"
)

// fromReports is the peer that consensus is told a reported commit came from.
const fromReports = "reports"

// settle brings a commit together with its block, until ctx ends.
//
// A faulty validator can show its precommit to a node that lacks the block, and another or
// none to those that have it. That node votes no more, they wait for its vote, and gossip
// carries neither to the other. So a commit goes into the reports, and from them into consensus.
func (e *Engine) settle(ctx context.Context) {
	for clock.Sleep(ctx, untilMultiple(e.timing.beat)) {
		state := e.consensus.GetRoundState()
		if state.Step == cstypes.RoundStepCommit {
			if votes := state.Votes.Precommits(state.CommitRound); votes.HasTwoThirdsMajority() {
				e.rollCall.raiseTip(votes.MakeExtendedCommit(types.ABCIParams{}).ToCommit())
			}
			continue
		}
		commit := e.rollCall.tipCommit()
		if commit == nil || commit.Height != state.Height {
			continue
		}
		// Without this claim, a validator's second precommit is not counted. It fails only for a second block.
		_ = state.Votes.SetPeerMaj23(commit.Round, cmtproto.PrecommitType, fromReports, commit.BlockID)
		counted := state.Votes.Precommits(commit.Round).BitArrayByBlockID(commit.BlockID)
		for index, signature := range commit.Signatures {
			if signature.BlockIDFlag == types.BlockIDFlagCommit && !counted.GetIndex(index) {
				_, _ = e.consensus.AddVote(commit.GetVote(int32(index)), fromReports) // only queues it
			}
		}
	}
}

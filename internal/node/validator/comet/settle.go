package comet

import (
	"context"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// The peers that consensus is told a commit came from, if it was in a report or with a fetched block.
const fromReports, fromFetch = "reports", "fetch"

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
		e.showCommit(state, commit, fromReports)
	}
}

// showCommit gives consensus the votes of a commit for its open height, as if from a peer.
func (e *Engine) showCommit(state *cstypes.RoundState, commit *types.Commit, from p2p.ID) {
	// Without this claim, a validator's second precommit is not counted. It fails only for a second block.
	_ = state.Votes.SetPeerMaj23(commit.Round, cmtproto.PrecommitType, from, commit.BlockID)
	counted := state.Votes.Precommits(commit.Round).BitArrayByBlockID(commit.BlockID)
	for index, signature := range commit.Signatures {
		if signature.BlockIDFlag == types.BlockIDFlagCommit && !counted.GetIndex(index) {
			_, _ = e.consensus.AddVote(commit.GetVote(int32(index)), from) // only queues it
		}
	}
}

// ingestFirst is [Engine.Ingest] for the first block of an era that begins after height 1. CometBFT
// would take that for a gap, so it gets the votes and the parts as gossip would bring them.
func (e *Engine) ingestFirst(ctx context.Context, r *signed.Record) error {
	parts := r.Parts()
	for e.store.Height() < r.Block.Height {
		e.showCommit(e.consensus.GetRoundState(), r.Commit, fromFetch)
		for i := range int(parts.Total()) {
			_ = e.consensus.AddProposalBlockPart(r.Block.Height, r.Commit.Round, parts.GetPart(i), fromFetch) // only queues it
		}
		for began := time.Now(); e.consensus.GetRoundState().Height == r.Block.Height && time.Since(began) < e.timing.Overdue; {
			if !clock.Sleep(ctx, WatchInterval/4) {
				return ctx.Err()
			}
		}
	}
	return nil
}

package ledger

import (
	"context"
	"errors"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/wake"
)

// rejoin sees a node that has started through the heights at which its key may have signed before.
func (n *node) rejoin(ctx context.Context) error {
	g := &guard{peers: len(n.genesis.Validators) - 1, quorum: n.genesis.Quorum(), overdue: n.timing.overdue, foundBy: n.foundBy()}
	for !n.engine.signer.signsAt(n.app.progress.Load().height + 1) {
		if err := n.askGuard(g); err != nil || !wake.Sleep(ctx, watchInterval) {
			return err
		}
	}
	n.log.Info("voting", "height", n.store.Height()+1)

	var before *position
	for n.store.Height() < g.fence && wake.Sleep(ctx, n.timing.propose) {
		stuck := n.engine.stuckAt()
		if stuck != nil && before != nil && *stuck == *before {
			n.log.Info("this node's prevote is from before it started; giving up the round", "height", stuck.Height, "round", stuck.Round)
			if err := n.engine.unstick(*stuck); err != nil {
				return err
			}
			stuck = nil
		}
		before = stuck
	}
	return nil
}

func (s *setup) foundBy() time.Time { return s.genesis.Created.Add(foundingPeriod) }

func (n *node) askGuard(g *guard) error {
	e, p := n.engine, n.app.progress.Load()
	// The tip is read last, so that it covers every report that was counted.
	peers := e.rollCall.count(p.height + 1)
	from, round := p.height+1, peers.round
	switch g.decide(survey{
		now: time.Now(), height: p.height, tip: e.rollCall.knownTip(), idle: time.Since(p.at),
		answered: peers.answered, voting: peers.voting, blank: peers.blank,
	}) {
	case holdAll:
		return nil
	case aboveFence:
		from, round = g.fence+1, noRound
	case needed:
		n.log.Info("the ledger needs this node's vote", "height", from, "peers_answered", peers.answered, "peers_voting", peers.voting)
	}
	if g.founding {
		e.signer.blankUntil.Store(0)
	} else if e.signer.blankAt(g.fence) {
		e.signer.blankUntil.Store(g.fence)
	}
	votes, err := e.signer.allow(from, round)
	if err != nil {
		return err
	}
	return e.cast(votes...)
}

// cast gives consensus votes of this node's that it did not get by asking.
func (e *engine) cast(votes ...*types.Vote) error {
	for _, vote := range votes {
		if _, err := e.consensus.AddVote(vote, ""); err != nil {
			return err
		}
	}
	return nil
}

// stuckAt returns the precommit that is due, if a quorum has prevoted and consensus
// has not noticed.
//
// CometBFT counts prevotes only when one arrives while it is at that step, and
// relies on its own to do so. But a peer may have given it its own from before
// the start, while it was still waiting for the proposal.
func (e *engine) stuckAt() *position {
	state := e.consensus.GetRoundState()
	if state.Step != cstypes.RoundStepPrevote || !state.Votes.Prevotes(state.Round).HasTwoThirdsAny() {
		return nil
	}
	return &position{state.Height, state.Round, int(cmtproto.PrecommitType)}
}

// unstick precommits to no block, which is safe whatever was prevoted, and lets the round end.
func (e *engine) unstick(at position) error {
	address := e.signer.key.PubKey().Address()
	index, _ := e.consensus.GetRoundState().Validators.GetByAddress(address)
	message := &cmtproto.Vote{
		Type: cmtproto.PrecommitType, Height: at.Height, Round: at.Round,
		Timestamp: time.Now().UTC(), ValidatorAddress: address, ValidatorIndex: index,
	}
	if err := e.signer.SignVote("", message); errors.Is(err, errWithheld) {
		return nil // it has precommitted already
	} else if err != nil {
		return err
	}
	vote, err := decodeVote(message)
	if err != nil {
		return err
	}
	return e.cast(vote)
}

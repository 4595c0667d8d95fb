package comet

import (
	"context"
	"errors"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// rejoin sees a node that has started through the heights at which its key may have signed before.
func (e *Engine) rejoin(ctx context.Context) error {
	if e.resumed {
		e.hearReaders(ctx)
	}
	g := &guard{peers: len(e.Era.Validators) - 1, quorum: e.Era.Validators.Quorum(), overdue: e.timing.Overdue}
	for ctx.Err() == nil && !e.signer.allowed(e.App.Progress().Height+1) {
		if err := e.askGuard(g); err != nil || !clock.Sleep(ctx, WatchInterval) {
			return err
		}
	}
	if next := e.store.Height() + 1; e.signer.signsAt(next) {
		e.Log.Info("voting", "height", next)
	}
	g.fence = max(g.fence, e.vouchedAt)

	var before *position
	for e.store.Height() < g.fence && clock.Sleep(ctx, e.timing.Propose) {
		stuck := e.stuckAt()
		if stuck != nil && before != nil && *stuck == *before {
			e.Log.Info("this node's prevote is from before it started; giving up the round", "height", stuck.Height, "round", stuck.Round)
			if err := e.unstick(*stuck); err != nil {
				return err
			}
			stuck = nil
		}
		before = stuck
	}
	return nil
}

// hearReaders waits for a moment after a start, unless the ledger is running. Every disk may have been put back, and a reader that
// knows better is to say so before a block is made in place of a lost one. It counts naps, since a stalled process has heard nobody.
func (e *Engine) hearReaders(ctx context.Context) {
	for range era.Hearing(e.timing.Block) / WatchInterval {
		if e.rollCall.count(e.App.Progress().Height+1).voting > e.Era.Validators.Faulty() || !clock.Sleep(ctx, WatchInterval) {
			return
		}
	}
}

func (e *Engine) askGuard(g *guard) error {
	if e.rollCall.isHeld() {
		return nil
	}
	p := e.App.Progress()
	if e.vouchedAt > 0 {
		return e.allow(p.Height+1, noRound, 0)
	}
	// The tip is read last, so that it covers every report that was counted.
	peers := e.rollCall.count(p.Height + 1)
	tip := e.rollCall.knownTip()
	g.whole = e.signer.whole.Load()
	from, round, doubt := p.Height+1, peers.round, int64(0)
	switch g.decide(survey{
		now: time.Now(), height: p.Height, tip: tip, idle: time.Since(p.At),
		answered: peers.answered, voting: peers.voting, inDoubt: peers.inDoubt, fresh: e.rollCall.freshness.height(),
	}) {
	case holdAll:
		return nil
	case aboveFence:
		if p.Height+1 < tip { // the ledger has moved on since the fence was set
			return nil
		}
		from, round, doubt = g.fence+1, noRound, g.fence
	case needed:
		e.Log.Info("the ledger needs this node's vote", "height", from, "peers_answered", peers.answered, "peers_voting", peers.voting, "in_doubt", !g.heardAll)
		if !g.heardAll {
			doubt = g.fence
		}
	}
	return e.allow(from, round, doubt)
}

// allow lets the key sign from a height on, though the node is in doubt up to another.
func (e *Engine) allow(from int64, round int32, doubt int64) error {
	e.signer.setFence(doubt)
	votes, err := e.signer.allow(from, round)
	if err != nil {
		return err
	}
	return e.recast(votes)
}

// resume casts the votes that consensus asked for in a pause, once that is over. It runs until ctx ends.
func (e *Engine) resume(ctx context.Context) error {
	for clock.Sleep(ctx, untilMultiple(e.timing.beat)) {
		votes, err := e.signer.resume()
		if err == nil {
			err = e.cast(votes...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// cast gives consensus votes of this node's that it did not get by asking.
func (e *Engine) cast(votes ...*types.Vote) error {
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
func (e *Engine) stuckAt() *position {
	state := e.consensus.GetRoundState()
	if state.Step != cstypes.RoundStepPrevote || !state.Votes.Prevotes(state.Round).HasTwoThirdsAny() {
		return nil
	}
	return &position{state.Height, state.Round, int(cmtproto.PrecommitType)}
}

// unstick precommits to no block, which is safe whatever was prevoted, and lets the round end.
func (e *Engine) unstick(at position) error {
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

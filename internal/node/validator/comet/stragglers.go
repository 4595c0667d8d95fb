package comet

import (
	"slices"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"
)

// onItsWay reports whether the proposal or the prevote that a wait is for may yet come. A faulty validator can make it seem so.
func (e *Engine) onItsWay(t timeout) bool {
	switch proposer := e.schedule.proposer(t.Height, t.Round); t.Step {
	case cstypes.RoundStepPropose:
		// One that has fetched the last block's chunks still has its pause to come.
		return e.relay.arriving(t.Height, t.Round, e.timing.silence) ||
			!e.schedule.away(proposer, t.Height) && e.rollCall.wasBehind(proposer, e.timing.Block+e.timing.Propose+e.schedule.grace())
	case cstypes.RoundStepPrevoteWait:
		state := e.consensus.GetRoundState()
		return slices.ContainsFunc(state.Validators.Validators, func(v *types.Validator) bool {
			return state.Votes.Prevotes(t.Round).GetByAddress(v.Address) == nil && !e.schedule.away(p2p.PubKeyToID(v.PubKey), t.Height)
		})
	}
	return false
}

// progress is how a peer has kept up, on one connection.
//
// A validator that comes back is catching up, and nobody waits for it. One that has been in step and then falls behind is
// a straggler. Faulty validators can bring that about, by naming chunks that it lacks and serving them slowly. It stays a
// straggler for a whole turn of proposers, so that its own turn comes, at which the ledger waits for it.
type progress struct {
	follows  bool      // it is in step, or a straggler
	behindAt time.Time // when it last reported that it lacked this node's last block
}

// track takes in the report that has just come. The lock is held.
func (r *rollCall) track(l *link, height int64) {
	if r.lags(l, height+1) {
		l.settled = l.heardAt.Add(settleBlocks * r.timing.Block)
	}
	switch {
	case l.last.Height < height:
		l.behindAt = l.heardAt
		l.follows = l.follows && !r.lags(l, height+1-int64(r.turns))
	case l.last.voting() && !l.heardAt.Before(l.settled):
		l.follows = true
	}
}

// wasBehind reports whether a peer that follows the ledger lacks this node's last block, or did within so long.
func (r *rollCall) wasBehind(peer p2p.ID, within time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.links[peer]
	return l != nil && l.follows && (l.last.Height < r.store.Height() || time.Since(l.behindAt) < within)
}

// lag is since when this node has lacked the block after height, which the ledger has. It is zero while the node is in step.
type lag struct {
	height int64
	since  time.Time
}

// stuck reports whether this node is late by a fault of its own, such as a disk that hangs or a closed route to its peers' client ports.
// Faulty validators can make it wait for data, but not in silence: past two that stall, an honest one is asked within a block time.
func (r *rollCall) stuck() bool {
	height, tip, receiving := r.store.Height(), r.knownTip(), r.receiving()
	r.mu.Lock()
	defer r.mu.Unlock()
	if tip <= height {
		r.lag = lag{}
		return false
	}
	if r.lag.since.IsZero() || height > r.lag.height {
		r.lag = lag{height, time.Now()}
	}
	return !receiving && time.Since(r.lag.since) > r.timing.Overdue
}

func (e *Engine) receiving() bool {
	return min(time.Since(e.LastData()), time.Since(e.relay.lastPart())) < e.timing.Overdue/2
}

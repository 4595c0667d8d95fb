package comet

import (
	"slices"
	"sync/atomic"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// schedule says when each wait of consensus ends. No choice of its can make consensus unsafe.
//
// A round whose proposer is away cannot be left out, but it needs only two exchanges of empty
// votes. So such rounds are run ahead of time, and the first proposer that is there starts when the
// height is due. Say that it is due at 2.0 s, and the proposers of rounds 0 and 1 are away:
//
//	1.6 s  round 0    1.8 s  round 1    2.0 s  round 2, which decides the block
//
// Who is away is asked anew all the time. One that is found so only in its turn costs the time until then.
//
// Round 0 is its proposer's turn, which an honest one must not lose: faulty validators would take it, and could then
// keep a dispute's moves out. They need only withhold their votes while one honest validator is late. So that round
// goes on while the proposal or a vote is still on its way. That wait is long only while a dispute needs
// the turn, since the game counts blocks. Otherwise a lost turn costs nothing, and a pause stops all posting.
type schedule struct {
	timing    Timing
	before    int64    // the last height of earlier eras
	proposers []p2p.ID // of round 0, in the order of their turns
	away      func(proposer p2p.ID, height int64) bool
	start     atomic.Pointer[time.Time] // when the open height is due; nil for the first after a start
	grace     func() time.Duration      // see [Progress]
	// onItsWay reports whether what a wait of round 0 is for may yet come. It may be nil.
	onItsWay func(timeout) bool
	urgent   func() bool // see [App]
}

func proposersInTurn(v *signed.Validators) []p2p.ID {
	proposers := make([]p2p.ID, v.Set().Size())
	for i := range proposers {
		proposers[i] = p2p.PubKeyToID(validatorsAt(v, firstOf(v)+int64(i)).GetProposer().PubKey)
	}
	return proposers
}

func (s *schedule) proposer(height int64, round int32) p2p.ID {
	return s.proposers[(height-1-s.before+int64(round))%int64(len(s.proposers))]
}

// skipped counts the rounds from this one on whose proposers are away. Once each validator
// has had a turn, all are waited for, so that wrong opinions cannot halt the ledger.
func (s *schedule) skipped(height int64, round int32) (count int32) {
	for int(round+count) < len(s.proposers) && s.away(s.proposer(height, round+count), height) {
		count++
	}
	return count
}

// next returns the first proposer of a height that is not away.
func (s *schedule) next(height int64) p2p.ID { return s.proposer(height, s.skipped(height, 0)) }

func (s *schedule) deadline(t timeout, began time.Time) time.Time {
	due := began
	if start := s.start.Load(); start != nil {
		due = *start
	}
	end := s.usualEnd(t, began, due)
	if t.Round > 0 || s.onItsWay == nil || time.Now().Before(end) || !s.onItsWay(t) {
		return end
	}
	if !s.urgent() {
		return later(end, due.Add(s.timing.linger))
	}
	return later(began, due.Add(s.timing.straggle)).Add(s.timing.Propose + s.grace())
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

func (s *schedule) usualEnd(t timeout, began, due time.Time) time.Time {
	roundStart := func(round int32) time.Time {
		return due.Add(-time.Duration(s.skipped(t.Height, round)) * s.timing.vote)
	}
	inVain := s.skipped(t.Height, t.Round) > 0
	switch {
	case t.Step == cstypes.RoundStepNewHeight:
		return roundStart(0)
	case t.Step == cstypes.RoundStepPropose && inVain:
		return began.Add(s.timing.vote / 10)
	case t.Step == cstypes.RoundStepPropose && began.Before(due):
		return due.Add(t.Duration + s.grace())
	case t.Step == cstypes.RoundStepPropose:
		return began.Add(t.Duration + s.grace())
	case t.Step == cstypes.RoundStepPrecommitWait && inVain:
		return roundStart(t.Round + 1)
	}
	return began.Add(t.Duration)
}

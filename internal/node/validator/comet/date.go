package comet

import (
	"fmt"
	"slices"
	"time"

	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// clockTolerance is how far apart two clocks may be and still agree.
const clockTolerance = time.Minute

// checkDate refuses a proposed block whose date a minority has chosen.
//
// The date must be the strict median of the votes for the block before. CometBFT also takes a
// lower median, which two of seven can set. Those votes may be a bare quorum, in which a minority of
// all validators is half. So a date in this node's future needs the votes of a true majority.
func checkDate(block *types.Block, voters *types.ValidatorSet, now time.Time) error {
	if block.LastCommit.Size() == 0 { // an era's first has a date that nobody chooses
		return nil
	}
	median, err := sm.MedianTime(block.LastCommit, voters)
	if err != nil {
		return err
	}
	if !block.Time.Equal(median) {
		return fmt.Errorf("it is dated %v, and the median of its votes is %v", block.Time, median)
	}
	agree := 0
	for _, vote := range block.LastCommit.Signatures {
		if vote.BlockIDFlag == types.BlockIDFlagCommit && vote.Timestamp.After(median.Add(-clockTolerance)) {
			agree++
		}
	}
	if median.After(now.Add(clockTolerance)) && 2*agree <= voters.Size() {
		return fmt.Errorf("it is dated %v, which only %d of %d validators' clocks have reached; check them", median, agree, voters.Size())
	}
	return nil
}

// voteDate returns the date of this node's precommit for the block that consensus has locked. It is called on that goroutine.
//
// A block's date follows from those votes, and no later round can change them. If half of them were from clocks that
// are ahead, [checkDate] would refuse every block. So a node that most validators are far behind goes by their clocks.
//
// But those may be the wrong ones, beside a validator that is down. Dates would then stand still, and jump at its return, with
// too few votes behind them. So they also run on from the last that was agreed. And while enough clocks are behind
// to leave a jump with too few votes, as after any stop, dates go past those clocks only in steps that every clock takes.
func (e *Engine) voteDate() time.Time {
	date, last := e.now().UTC(), e.consensus.LockedBlock.Time
	reached, step := e.rollCall.dateOfMost(date), last.Add(clockTolerance/2)
	if date.Sub(reached) <= clockTolerance/2 {
		e.agreed = runningDate{date, time.Now()}
	} else {
		e.rollCall.log.Warn("this node's clock is ahead of most validators', so it does not date its votes by it; check them", "by", date.Sub(reached).Round(time.Second))
		if e.agreed.date.IsZero() {
			e.agreed = runningDate{last, time.Now()}
		}
		date = later(reached, slices.MinFunc([]time.Time{date, e.agreed.now(), step}, time.Time.Compare))
	}
	if bound := later(step, e.rollCall.dateOfSlow(date).Add(clockTolerance/2)); date.After(bound) {
		date = bound
	}
	return later(date, last.Add(time.Millisecond)).UTC()
}

// runningDate carries a date forward by the uptime, which no change of the clock moves.
type runningDate struct{ date, at time.Time }

func (r runningDate) now() time.Time { return r.date.Add(time.Since(r.at)) }

// dateOfMost returns the latest date, up to own, that the clocks of a majority of all validators have reached, if so many are heard.
func (r *rollCall) dateOfMost(own time.Time) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	dates, majority := r.dates(own), r.turns/2+1
	if len(dates) < majority {
		return own
	}
	return dates[len(dates)-majority]
}

// dateOfSlow returns the latest date, up to own, that the clocks of a majority of all validators have reached among any quorum.
// Those that are not heard count as having reached it.
func (r *rollCall) dateOfSlow(own time.Time) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	dates, enough := r.dates(own), r.quorum-r.turns/2
	return dates[min(enough, len(dates))-1]
}

// dates returns own and what the others' clocks show, up to own, in order. The caller holds the lock.
func (r *rollCall) dates(own time.Time) []time.Time {
	dates := []time.Time{own}
	for _, l := range r.links {
		switch {
		case l.last.Clock == 0: // it has yet to report
		case l.last.Date <= 0 || l.last.Date > own.UnixMilli():
			dates = append(dates, own)
		default:
			dates = append(dates, time.UnixMilli(l.last.Date).Add(time.Since(l.heardAt)))
		}
	}
	slices.SortFunc(dates, time.Time.Compare)
	return dates
}

package health

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Under a long window a new verifier has little allowance in the periods that opened before it came, and one lost
// clock puts it out of all. So the one that it replaces must go on until those periods are decided.

// sturdiest returns the challenger that can be cut off for the longest, of those that pass a test. Under a short window all are equal.
func (s Survey) sturdiest(test func(*Answer) bool) (best *Answer) {
	for _, a := range s.Nodes {
		c := a.Verifier.GetChallenger()
		able := a.working() && (c.GetStaked() > 0 || c.GetCanStake())
		if able && test(a) && (best == nil || c.AllowanceBlocks > best.Verifier.Challenger.AllowanceBlocks) {
			best = a
		}
	}
	return best
}

// CanSpare says why the chain would have no defender, or bear less of an outage, without the named nodes, if it would. One that is down counts for nothing.
func (s Survey) CanSpare(names ...string) error {
	leaving := s.sturdiest(func(a *Answer) bool { return slices.Contains(names, a.Name) })
	staying := s.sturdiest(func(a *Answer) bool { return !slices.Contains(names, a.Name) })
	switch {
	case leaving == nil:
		return nil
	case staying == nil:
		return errors.New("keep " + leaving.Name + " running: no other verifier is ready with a stake")
	}
	if c := staying.Verifier.Challenger; c.AllowanceBlocks < leaving.Verifier.Challenger.AllowanceBlocks {
		return fmt.Errorf("keep %s running: %s %s %v, until batch %d is final at the soonest",
			leaving.Name, staying.Name, challenger.ShortAllowance, clock.Blocks(c.AllowanceBlocks, s.Genesis.BlockTime()), c.AllowanceBatch)
	}
	return nil
}

// handOver warns while one challenger has more allowance than all the others.
func (s Survey) handOver() (warnings []string) {
	best := s.sturdiest(func(*Answer) bool { return true })
	if best == nil || s.sturdiest(func(a *Answer) bool { return a != best }) == nil {
		return nil
	}
	if err := s.CanSpare(best.Name); err != nil {
		warnings = append(warnings, err.Error())
	}
	return warnings
}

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
		if a.canDefend() && test(a) && (best == nil || a.Verifier.Challenger.AllowanceBlocks > best.Verifier.Challenger.AllowanceBlocks) {
			best = a
		}
	}
	return best
}

// CanSpare says why the chain might have no defender, or bear less of an outage, without the named challengers.
// One that is down or not current may be back in a moment, so it counts as having a stake and a full allowance.
func (s Survey) CanSpare(challengers ...string) error {
	staying := s.sturdiest(func(a *Answer) bool { return !slices.Contains(challengers, a.Name) })
	for _, leaving := range s.Nodes {
		if !slices.Contains(challengers, leaving.Name) || leaving.working() && !leaving.canDefend() {
			continue
		} else if staying == nil {
			return errors.New("keep " + leaving.Name + " running: no other verifier is ready with a stake")
		}
		c := staying.Verifier.Challenger
		needed := c.FullAllowanceBlocks
		if leaving.working() {
			needed = leaving.Verifier.Challenger.AllowanceBlocks
		}
		if c.AllowanceBlocks < needed {
			return fmt.Errorf("keep %s running: %s %s %v, until batch %d is final at the soonest",
				leaving.Name, staying.Name, challenger.ShortAllowance, clock.Blocks(c.AllowanceBlocks, s.Genesis.BlockTime()), c.AllowanceBatch)
		}
	}
	return nil
}

func (a *Answer) canDefend() bool {
	c := a.Verifier.GetChallenger()
	return a.working() && (c.GetStaked() > 0 || c.GetCanStake())
}

// handOver warns while one challenger has more allowance than all the others.
func (s Survey) handOver() (warnings []warning) {
	best := s.sturdiest(func(*Answer) bool { return true })
	if best == nil || s.sturdiest(func(a *Answer) bool { return a != best }) == nil {
		return nil
	}
	if err := s.CanSpare(best.Name); err != nil {
		warnings = append(warnings, warning{text: err.Error(), advice: true})
	}
	return warnings
}

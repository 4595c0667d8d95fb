package challenger

import (
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
)

// ShortAllowance is in every warning that an allowance is low. That lasts for days, so it is only advice.
const ShortAllowance = "can be cut off for only"

// Allowance is how long a challenger can be cut off, under a long window. One lost clock puts its stake out
// of every period, so what counts is the least that it has in any.
type Allowance struct {
	Left, Full uint64
	Period     uint64 // where it has the least; 0 if it has all
	Spending   bool   // one of its duels has gone past the clock
}

func allowanceOf(state *ledger.State, stake game.StakeID) Allowance {
	g, p := state.Game(), state.Game().Params()
	next, from := state.NextGame()
	full := min(p.Long.Allowance, from-state.Height()+next.Long.Allowance)
	a := Allowance{Left: full, Full: full}
	if !p.IsLong() {
		return a
	}
	has := func(left, period uint64) {
		if left < a.Left {
			a.Left, a.Period = left, period
		}
	}
	has(g.LeastAllowance(stake))
	for duel := range g.Duels() {
		for i, side := range duel.Sides {
			if side.Stake == stake {
				left := duel.ClockLeft(p, i, g.Height())
				has(left, duel.Batch)
				a.Spending = a.Spending || left < side.Allowance
			}
		}
	}
	return a
}

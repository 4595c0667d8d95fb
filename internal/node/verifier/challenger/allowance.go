package challenger

import "github.com/tidewell/quayside/internal/core/dispute/game"

// ShortAllowance is in every warning that an allowance is low. That lasts for days, so it is only advice.
const ShortAllowance = "can be cut off for only"

// Allowance is how long a challenger can be cut off, under a long window. One lost clock puts its stake out
// of every period, so what counts is the least that it has in any.
type Allowance struct {
	Left, Full uint64
	Period     uint64 // where it has the least; 0 if it has all
	Spending   bool   // one of its duels has gone past the clock
}

// allowanceOf counts a period that the stake has yet to back for what it would get in the next block.
func allowanceOf(g *game.State, stake game.StakeID) Allowance {
	p := g.Params()
	a := Allowance{Left: p.Long.Allowance, Full: p.Long.Allowance}
	if !p.IsLong() {
		return a
	}
	has := func(left, period uint64) {
		if left < a.Left {
			a.Left, a.Period = left, period
		}
	}
	backed := g.BackingsOf(stake)
	for i, n := 0, g.Next(); n <= g.LastOpen(); i, n = i+1, g.After(n) {
		if i < len(backed) {
			has(backed[i].Allowance, n)
		} else if opened, open := g.Opened(n); open {
			has(p.AllowanceAt(g.Height()+1-opened), n)
		}
	}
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

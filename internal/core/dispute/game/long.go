package game

import (
	"math"
	"math/bits"
)

// Long has the constants that only a long window has (R14 to R17). Times are in blocks.
type Long struct {
	Period    uint64 `json:"period"`    // how often a period ends
	Batches   uint64 `json:"batches"`   // that a period's trace has room for
	Allowance uint64 `json:"allowance"` // C: the most that a backing gets
	Early     uint64 `json:"early"`     // E: it gets no more than is left of this much of its window
	Round     uint64 `json:"round"`     // L: duels are dropped this long after their deal
}

const (
	// LongestShortWindow is the longest window in which each batch can be backed alone, with a whole clock.
	LongestShortWindow = 600

	// LongStakes is S under a long window. One verifier may have to duel all the others at once, and must
	// get through their slow moves within a clock. See journal/long-window.md.
	LongStakes = 2048
	// longOpen is how many periods can be backed at once: a window's seven, and five for overtime.
	longOpen = 12
)

// IsLong reports whether stakes back periods of many batches, and have allowances.
func (p Params) IsLong() bool { return p.Long != Long{} }

// ForWindow returns the open game for a window of that many blocks. Its bond must still be tied.
func ForWindow(window uint64, l Ledger) Params {
	p := DefaultParams().Tolerating(l.Validators)
	if window <= LongestShortWindow || max(window, l.BatchBlocks) > maxBlocks || l.BatchBlocks == 0 { // Validate refuses the last two
		return p.Shortened(window, l)
	}
	p.Window, p.Open, p.Tables.Stakes = window, longOpen, LongStakes
	// A period is over a seventh of the window only where block space has lengthened the rounds.
	for batches := max(window/7/l.BatchBlocks, 1); ; batches++ {
		if long := p.withPeriods(batches, l); longOpen*long.Long.Period > window+long.Grace() {
			return long
		}
	}
}

func (p Params) withPeriods(batches uint64, l Ledger) Params {
	p.Long = Long{Period: batches * l.BatchBlocks, Batches: 1, Allowance: p.Window * 3 / 7, Early: p.Window * 4 / 7}
	for p.Long.Batches < batches {
		p.Long.Batches *= uint64(p.Parts)
		p.Splits++
	}
	p.Clock = max(p.Window/84, p.ClockNeeded(l))
	p.Long.Round = 6 * p.Clock
	return p
}

// PaceWindow returns the window by which a verifier's pace is judged, and which a brake can reach.
// A long window is for outages, so it does not let a running verifier fall further behind.
func (p Params) PaceWindow() uint64 {
	if p.IsLong() {
		return min(p.Window, DefaultParams().Window)
	}
	return p.Window
}

// AllowanceAt returns the allowance of a backing that lands so many blocks after its window opened (R15).
func (p Params) AllowanceAt(age uint64) uint64 {
	return min(p.Long.Allowance, p.Long.Early-min(age, p.Long.Early))
}

// halfLife returns the allowance that halves a weight. The sides of a dropped duel have paid two between them.
func (p Params) halfLife() uint64 { return p.Long.Round/2 - p.Clock }

// weight is convex, so the sides of a dropped duel keep the most when one of them pays all: 1 and 1/4 (R17).
func (p Params) weight(allowance uint64) uint64 {
	u := p.halfLife()
	return (u + allowance%u) << (allowance / u)
}

// EarlyLiarsLast returns how far into a long window an early liar can stay in, while all who disagree meet. It waits for the verifier's
// backing (A7) and for a round under way. In each later one it pays two half lives, and the last has two clocks besides.
func (p Params) EarlyLiarsLast() uint64 {
	t := p.Long
	return t.Early - t.Allowance + t.Round + t.Allowance*t.Round/(2*p.halfLife()) + 2*p.Clock
}

// longBound is [Params.WindowBound] for a long window. A crowd may come at any time, and the later the lighter.
// It waits out one round, and each later one shrinks V² by 25/64, which docs/watchers/protocol.md argues.
func (p Params) longBound() uint64 {
	u := p.halfLife()
	full := (p.Long.Allowance + u - 1) / u // halvings from the largest weight to the least
	stakes := float64(p.Tables.Stakes)
	lasts := func(halvings uint64) uint64 {
		rounds := (math.Log2(2*stakes*stakes) + float64(full+halvings)) / math.Log2(64.0/25)
		return (uint64(rounds) + 2) * p.Long.Round
	}
	most := p.LongestWindow() + lasts(0)
	for halvings := range full {
		most = max(most, p.Long.Early-halvings*u+lasts(halvings+1))
	}
	return most
}

func (p Params) validateLong(l Ledger) error {
	switch t := p.Long; {
	case max(t.Period, t.Round) > maxBlocks || t.Period == 0 || t.Period%l.BatchBlocks != 0:
		return refuse("a period of %d blocks must be whole batches of %d, and it and a round of %d at most 2^32", t.Period, l.BatchBlocks, t.Round)
	case t.Batches < t.Period/l.BatchBlocks || p.duelSteps()%t.Batches != 0:
		return refuse("a period has up to %d batches, and its trace of %d steps is cut into %d", t.Period/l.BatchBlocks, p.duelSteps(), t.Batches)
	case t.Allowance >= t.Early || t.Early >= p.Window:
		return refuse("the allowance, the early part and the window are %d, %d and %d blocks; each must be under the next", t.Allowance, t.Early, p.Window)
	case t.Round/2 <= p.Clock:
		return refuse("a round of %d blocks must be over two clocks of %d, or stalling would cost nothing", t.Round, p.Clock)
	}
	if u := p.halfLife(); p.Long.Allowance/u+uint64(bits.Len64(4*u*uint64(p.Tables.Stakes))) > 63 {
		return refuse("an allowance of %d blocks is too many rounds of %d: weights could overflow", p.Long.Allowance, p.Long.Round)
	}
	return nil
}

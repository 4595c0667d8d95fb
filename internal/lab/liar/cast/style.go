package cast

import "github.com/tidewell/quayside/internal/core/dispute/game"

// Style is how a liar plays.
type Style string

// The styles. Unless it says otherwise, each backs a false root and moves at once.
const (
	Prompt Style = "prompt"
	Silent Style = "silent" // never moves
	Slow   Style = "slow"   // spreads its whole clock over its moves
	Stall  Style = "stall"  // makes each move in the last block that leaves time for the rest
	Thrift Style = "thrift" // uses all of each clock that is free, and none of its allowance
	Jam    Style = "jam"    // keeps duels with its own gang busy and never ends them; slow against others
	Ambush Style = "ambush" // like Jam, but saves those moves for when an outsider's is waiting
	Throw  Style = "throw"  // backs the true root at once, and never defends it
	Copy   Style = "copy"   // picks any part and posts the true hashes for it, all but the last
	Wild   Style = "wild"   // picks any part and posts noise
	Cheat  Style = "cheat"  // tries every illegal move, backing and release before the legal one
	Replay Style = "replay" // sends old transactions again, whoever signed them
	Flood  Style = "flood"  // offers more backings in each block than a pool can hold
	Churn  Style = "churn"  // backs one batch a block to take up slots, and locks a new stake when it is out
	Crowd  Style = "crowd"  // backs true roots one batch at a time, to hold the open game's windows open
)

// Styles lists every style but Thrift, which is Stall unless the window is long.
func Styles() []Style {
	return []Style{Prompt, Silent, Slow, Stall, Jam, Ambush, Throw, Copy, Wild, Cheat, Replay, Flood, Churn, Crowd}
}

// Truthful reports whether a style backs only true roots.
func (s Style) Truthful() bool { return s == Throw || s == Crowd }

// trickles reports whether a style backs one batch in a transaction.
func (s Style) trickles() bool { return s == Churn || s == Crowd }

// A turn is what a style looks at to choose its moment.
type turn struct {
	params   game.Params
	duel     game.Duel
	lands    uint64 // the block that a move sent now should land in, at the latest
	lead     uint64 // blocks that a move takes to land
	inside   bool   // the rival is of the same gang
	outsider bool   // some duel waits for a move from outside the gang
}

func (s Style) movesNow(t turn) bool {
	last := t.duel.Span == 1
	movesLeft := uint64(t.params.Splits-t.duel.Depth)/2 + 1
	deadline := t.duel.Deadline(t.params)
	paced := t.lands >= t.duel.Since+(deadline-t.duel.Since)/movesLeft
	stalled := t.lands+(movesLeft-1)*t.lead >= deadline
	switch s {
	case Silent, Throw:
		return false
	case Slow:
		return paced
	case Stall:
		return stalled
	case Thrift:
		return t.lands+(movesLeft-1)*t.lead+t.duel.Mover().Allowance >= deadline
	case Jam, Ambush, Churn:
		if !t.inside {
			return paced && !last
		}
		// A queue can hold a move for a sixth of the clock, so an ambush waits no longer than that.
		return !last && (s != Ambush || t.outsider || t.lands+t.params.Clock/6 >= deadline)
	default:
		return true
	}
}

// Arrival is when liars bring their roots.
type Arrival string

// The arrivals.
const (
	First     Arrival = "first"      // as soon as the batch is replayed, as an operator would
	Challenge Arrival = "challenge"  // as soon as someone else has opened the window
	Waves     Arrival = "waves"      // in ten waves, from one end of the window to the other
	LastBlock Arrival = "last-block" // in the window's last block
)

// Arrivals lists every arrival.
func Arrivals() []Arrival { return []Arrival{First, Challenge, Waves, LastBlock} }

// delay returns how many blocks into a window liar i wants to land. With 0 it
// does not wait for a window.
func (a Arrival) delay(i int, window uint64) uint64 {
	const waves = 10
	switch a {
	case Challenge:
		return 1
	case Waves:
		return 1 + uint64(i%waves)*(window-2)/(waves-1)
	case LastBlock:
		return window - 1
	default:
		return 0
	}
}

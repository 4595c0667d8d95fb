package genesis

import "github.com/tidewell/quayside/internal/core/dispute/game"

// longOutbox is the least room for unpaid withdrawals under a long window. Each waits for a
// window and up to a period, so with a week's that allows 6 a second.
const longOutbox = 1 << 22

// WithWindow returns the game that follows from a window, with the bond that t has, which must be tied again.
func (t Terms) WithWindow(window uint64, validators int) game.Params {
	p := game.ForWindow(window, t.Ledger(max(validators, 1)))
	p.MinBond = t.Game.MinBond
	return p
}

// LeastOutbox returns the room for unpaid withdrawals that a game calls for.
func LeastOutbox(p game.Params) uint32 {
	if p.IsLong() {
		return longOutbox
	}
	return 0
}

// UseWindow gives a chain that is yet to be founded the terms that follow from a window.
func (g *Genesis) UseWindow(window uint64, validators int) {
	g.Game = g.Terms().WithWindow(window, validators)
	g.Room.Outbox = max(g.Room.Outbox, LeastOutbox(g.Game))
}

package genesis

import (
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/retired"
)

// longOutbox is the least room for unpaid withdrawals under a long window. Each waits for a
// window and up to a period, so with a week's that allows 12 a second on average.
const longOutbox = 1 << 23

// longUserItems is so few because each can add a withdrawal to a full outbox, which every verifier then
// holds for days. It is above the ordinary lane's 52 slots, so keeping a user out costs no less.
const longUserItems = 64

// UserItems returns the most deposits and forced transactions that a block takes.
func (t Terms) UserItems() int {
	if t.Game.IsLong() {
		return min(longUserItems, t.Limits.InboxItems)
	}
	return t.Limits.InboxItems
}

// OverflowGB returns a verifier's memory for all that can pass a full outbox in a window and a period.
func (t Terms) OverflowGB() float64 {
	return float64(t.UserItems()) * float64(t.Game.Window+t.PeriodBlocks()) * cellBytes / gigabyte
}

// WithWindow returns t with the game and the caps that follow from a window. Its bond must be tied again.
func (t Terms) WithWindow(window uint64, validators int) Terms {
	p := game.ForWindow(window, t.Ledger(max(validators, 1)))
	if p.IsLong() && !t.Game.IsLong() {
		t.Limits = t.Limits.halved()
	}
	p.MinBond = t.Game.MinBond
	t.Game = p
	return t
}

// checkWindow refuses a long window that an early liar could outlast, since no restart would follow. A devnet may have one, to be quick.
func (g *Genesis) checkWindow(p *problems, params game.Params) {
	if params.IsLong() && !g.Devnet {
		p.need(params.EarlyLiarsLast() < params.Window,
			"a liar could stall for %d blocks of a window of %d, and so beat a verifier that watched all of it; "+
				"outside a devnet, give a window of up to %d blocks, or a long one such as 7d; whatever its other terms, a long one needs about 38 clocks (%d blocks)",
			params.EarlyLiarsLast(), params.Window, game.LongestShortWindow, 38*params.Clock)
		p.need(params.Tables.Stakes <= game.LongStakes, "under a long window one verifier can duel at most %d stakes in time, and not %d", game.LongStakes, params.Tables.Stakes)
	}
}

// halved returns caps, and a floor, of half of l's floor, which is as far as one amendment can go. The worst block at a short
// window's floor takes 0.7 of a block time to replay. At that, a verifier would need a week to catch up after three days away.
func (l Limits) halved() Limits {
	was := l.AtFloor()
	l.InboxWork = max(l.InboxWork/2, frame.TxWork)
	l.BlockSignatures, l.BlockWork = (was.Signatures+1)/2+l.InboxItems, (was.Work+1)/2
	l.Floor = Floor{Frames: (was.Frames+1)/2 + l.InboxItems, Signatures: l.BlockSignatures, Work: l.BlockWork, Bytes: was.Bytes}
	return l
}

// LeastOutbox returns the room for unpaid withdrawals that a game calls for.
func LeastOutbox(p game.Params) uint32 {
	if p.IsLong() {
		return longOutbox
	}
	return 0
}

// UseWindow gives a chain that is yet to be founded the terms that follow from a window. A long one
// has the largest of its own named caps in place of the default.
func (g *Genesis) UseWindow(window uint64, validators int) {
	t := g.Terms().WithWindow(window, validators)
	if t.Game.IsLong() && g.Limits == DefaultLimits() {
		t.Limits = g.Limits
		t.Limits.UseLongSize(LargestLongSize(retired.Edition(g.Image)))
	}
	g.Game, g.Limits = t.Game, t.Limits
	g.Room.Outbox = max(g.Room.Outbox, LeastOutbox(g.Game))
}

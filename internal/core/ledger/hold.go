package ledger

import (
	"cmp"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Pausing data until every batch is final would stop the exchange for a window, which can be a week. So a decree
// holds back periods instead. Its image, caps, fees and rooms come into force at once, and data goes on.
// But no later period can be backed until the earlier ones are final, and only then does the game change. So no
// dispute spans two images or two games, and a withdrawal from before the decree has a whole window to be paid under an old root.

// holdingEdition is the first under which a short window has holds. Earlier releases pause.
const holdingEdition = 2

// Hold is a decree that waits for the periods before it.
type Hold struct {
	Through uint64      `json:"through"` // their last batch
	Image   merkle.Hash `json:"image"`   // that judges them
	// Amendment is set if its game, that game's lane or its returns are still to come.
	Amendment *Amendment `json:"amendment,omitempty"`
}

// Hold returns the hold that is under way, if there is one. It must not be changed.
func (s *State) Hold() (Hold, bool) { return s.hold, s.hold.Through != 0 }

// judge returns the image that judges the periods which can be backed.
func (s *State) judge() merkle.Hash {
	if hold, on := s.Hold(); on {
		return hold.Image
	}
	return s.image
}

// HasEdition3 reports whether the ledger's own rules of edition 3 have begun. They wait for the upgrade's
// hold, through which challengers of earlier releases must be able to follow the ledger.
func (s *State) HasEdition3() bool { return retired.Edition(s.judge()) >= 3 }

// interim returns the terms that an amendment brings while the game in force goes on.
func (s *State) interim(a *Amendment) genesis.Terms {
	t, now := a.Terms, s.Terms()
	t.Game, t.Limits.GameLane = now.Game, now.Limits.GameLane
	return t
}

// PausesLong reports whether an amendment, or with nil an upgrade, would pause data until every batch is final.
// Periods that end during a hold must suit the game that follows it, and the terms in between must be sound.
func (s *State) PausesLong(a *Amendment) bool {
	was := s.Terms().Game
	if s.Edition() < holdingEdition && !was.IsLong() || was.Ranked() {
		return true
	} else if a == nil {
		return false
	}
	return a.Game.Long.Period != was.Long.Period || a.Game.Long.Batches != was.Long.Batches ||
		s.checkTerms(s.interim(a), s.InUse()) != nil
}

// finishDecrees carries out those that are due, if nothing is undecided or they can hold back the periods after them.
// It waits for the inbox, whose items a restore puts off: replay changes its rules only at the ledger's frame, which goes behind them.
func (s *State) finishDecrees(e *Effects) {
	if len(s.inbox.waiting) > 0 && (s.renewed() || s.game.Params().IsLong()) { // earlier releases do not wait
		return
	}
	if len(s.sealed) == 0 {
		s.finishAmendment(e)
		s.finishUpgrade(e)
		return
	}
	due := s.amendment
	if due != nil && s.height < due.Height {
		due = nil
	}
	if !s.pausedAt(s.height) || s.PausesLong(due) {
		return
	}
	hold := Hold{Through: s.Sealed(), Image: s.image}
	if due != nil {
		s.inForce.Store(new(s.interim(due)))
		s.amendment, e.Amended = nil, true
		if s.Terms() != due.Terms || len(due.Returns) > 0 {
			hold.Amendment = due
		}
	}
	s.finishUpgrade(e)
	if e.Upgraded || hold.Amendment != nil {
		s.hold, s.heldBack = hold, hold.Through
		s.game.HoldAfter(hold.Through)
	}
}

// postponeDecrees keeps any other decree from falling due during a hold, and so from pausing data.
func (s *State) postponeDecrees() {
	if _, on := s.Hold(); !on {
		return
	}
	soonest := s.soonestPause()
	if s.upgrade != nil {
		s.upgrade.Height = max(s.upgrade.Height, soonest)
	}
	if s.amendment != nil {
		s.amendment.Height = max(s.amendment.Height, soonest)
	}
}

func (s *State) soonestPause() uint64 { return s.height + 2*s.Limits().InboxBlocks + postponeMargin }

// MayBeDueAt reports whether a pending decree that named one block can now have another, as it does if a hold has put it off.
func (s *State) MayBeDueAt(named, now uint64) bool {
	return named == now || !s.PausesLong(nil) && named < now && now <= s.soonestPause()
}

// endHold ends a hold whose periods are final, and keeps track of those that it has delayed.
func (s *State) endHold(e *Effects) {
	hold, on := s.Hold()
	if s.heldBack != 0 && (on || s.game.LastOpen() < s.game.Sealed()) {
		s.heldBack = s.Sealed()
	}
	if on && s.finalBatch.Number == hold.Through {
		if hold.Amendment != nil {
			s.amend(hold.Amendment, e)
		}
		s.hold = Hold{}
		s.game.HoldAfter(0)
	}
	if s.heldBack <= s.finalBatch.Number {
		s.heldBack = 0
	}
}

// postponeMargin is more blocks than sequencers stop for before a pause.
const postponeMargin = 8

// holdEnds returns the soonest block in which the periods that are held back can be backed. It is 0
// if there is no hold, or if the wait has not begun, since nobody has backed the last period before them.
func (s *State) holdEnds() uint64 {
	opened, open := s.game.Opened(s.hold.Through)
	if !open {
		return 0
	}
	return max(opened+s.game.Params().Window, s.height+1) + 1
}

// NextGame returns the game that a decree has called for, and the first block in which it can begin.
// With no such decree, that is the game in force.
func (s *State) NextGame() (_ game.Params, from uint64) {
	if a := cmp.Or(s.hold.Amendment, s.amendment); a != nil {
		return a.Game, max(a.Height, s.height)
	}
	return s.game.Params(), s.height
}

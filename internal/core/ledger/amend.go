package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// Amendment is a change of the chain's terms. From Height on, no frame is placed
// until all earlier batches are final, as for an [Upgrade], and one pause can serve
// both. Then the terms switch. If the game's have changed, every stake is paid back. From edition 2 most have a [Hold] instead.
type Amendment struct {
	Height uint64 `json:"height"`
	genesis.Terms
	// Returns are reserves that go back to their owners at the switch.
	Returns []genesis.Reserve `json:"returns,omitempty"`
}

// amendableEdition is the first edition of the rules whose fees and rooms the ledger can change.
const amendableEdition = 2

// appendJSON adds a value whose fields may grow from release to release.
func appendJSON(dst []byte, value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("ledger: encode %T: %v", value, err))
	}
	return appendBytes(dst, text)
}

// readJSON reads only what appendJSON would write, so that the value has one encoding.
func readJSON(r *reader, value any) bool {
	text := r.bytes()
	return json.Unmarshal(text, value) == nil && bytes.Equal(appendJSON(nil, value)[lengthSize:], text)
}

// Terms returns the terms in force, which are the genesis's until a decree amends them. It needs no lock.
func (s *State) Terms() genesis.Terms { return *s.inForce.Load() }

// Limits returns the limits in force. It needs no lock.
func (s *State) Limits() genesis.Limits { return s.inForce.Load().Limits }

// Fees returns the fees in force. It needs no lock.
func (s *State) Fees() genesis.Fees { return s.genesis.FeesUnder(*s.inForce.Load()) }

// Room returns the exchange's room under the terms in force. It needs no lock.
func (s *State) Room() exchange.Room { return s.genesis.RoomUnder(*s.inForce.Load()) }

// Amendment returns the amendment that is scheduled or under way, if there is one.
func (s *State) Amendment() (Amendment, bool) {
	if s.amendment == nil {
		return Amendment{}, false
	}
	return *s.amendment, true
}

// PausesAt returns the block from which an upgrade or an amendment pauses data, if one is pending.
func (s *State) PausesAt() (height uint64, pending bool) {
	switch {
	case s.upgrade != nil && (s.amendment == nil || s.upgrade.Height < s.amendment.Height):
		return s.upgrade.Height, true
	case s.amendment != nil:
		return s.amendment.Height, true
	}
	return 0, false
}

// pausedAt reports whether the block at height may place no frames.
func (s *State) pausedAt(height uint64) bool {
	from, pending := s.PausesAt()
	return pending && height >= from
}

// CheckAmendment says why the chain could not run under a. What passes now still
// will at the switch, since reserves can only grow and the money in use only fall.
func (s *State) CheckAmendment(a Amendment) error {
	if err := s.checkKnown(&Decree{Action: ScheduleAmendment}); err != nil {
		return err
	}
	if s.hold.Amendment != nil {
		return fmt.Errorf("%w: the last amendment is under way until batch %d is final", ErrTerms, s.hold.Through)
	}
	if !s.renewed() && !s.game.Params().IsLong() && (a.Game.IsLong() || a.Limits.InboxWork != s.Limits().InboxWork) {
		return fmt.Errorf("%w: upgrade the rules to edition 2 first, since a long window or a new inbox_work would stop nodes of earlier releases without notice", ErrNotice)
	}
	if (a.ChangesExchange() || a.Limits.Width != 0) && s.Edition() < amendableEdition {
		return fmt.Errorf("%w: fees, rooms and the width can be amended once the rules have been upgraded to edition %d", ErrTerms, amendableEdition)
	}
	inUse, named := s.InUse(), map[Address]bool{}
	for _, back := range a.Returns {
		if held := s.ReserveOf(back.Address); back.Amount == 0 || back.Amount > held || named[back.Address] {
			return fmt.Errorf("%w: it returns %d to %s, who has %d in reserve and may be named once", ErrTerms, back.Amount, back.Address, held)
		}
		inUse, named[back.Address] = inUse+back.Amount, true
	}
	if err := s.checkTerms(a.Terms, inUse); err != nil {
		return fmt.Errorf("%w: %w", ErrTerms, err)
	}
	if err := checkChunkLimit(s.Limits(), a.Limits); err != nil {
		return fmt.Errorf("%w: %w", ErrTerms, err)
	}
	return nil
}

// CanDropWidth reports whether an amendment may end the chain's width. No frame can need one from edition 4.
func (s *State) CanDropWidth() bool { return s.HasClock() }

func (s *State) checkTerms(to genesis.Terms, inUse uint64) error {
	from := s.Terms()
	if s.CanDropWidth() && to.Limits.Width == 0 {
		from.Limits.Width = 0
	}
	return s.genesis.CheckTerms(from, to, inUse, len(s.Validators()))
}

// FirstReleases reports whether a verifier of the first releases can still follow the chain. It exits at any transaction that they lack.
func (s *State) FirstReleases() bool { return s.Edition() == 0 && s.game.Params().Ranked() }

// checkKnown keeps later kinds of decree out until an upgrade has ended the first releases' rules. That gives their
// verifiers two windows' notice, and stops them when every batch is final. A chain whose books cannot be moved has no such way.
func (s *State) checkKnown(b *Decree) error {
	if s.FirstReleases() && (b.Until != 0 || b.Action > CancelUpgrade && s.orderRoom() <= exchange.MaxMovedOrders) {
		return fmt.Errorf("%w: upgrade the rules first, since this decree would stop verifiers of earlier releases without notice", ErrNotice)
	}
	return nil
}

// checkCancel refuses a decree that would cancel nothing, whose sender would take it for a success.
func (s *State) checkCancel(b *Decree) error {
	if b.Action == CancelUpgrade && s.upgrade == nil || b.Action == CancelAmendment && s.amendment == nil {
		return fmt.Errorf("%w: nothing is scheduled that it could cancel; what was may have taken effect", ErrStale)
	}
	return nil
}

// checkOrder checks what a decree in the block at height would schedule.
func (s *State) checkOrder(b *Decree, height uint64) error {
	if b.Until != 0 && height > b.Until {
		return fmt.Errorf("%w: it was for block %d at the latest, and the next is %d; draft it again", ErrExpired, b.Until, height)
	}
	if b.Action == ChangeValidators {
		return s.CheckChange(b.Change)
	}
	if b.Action.Appoints() {
		return s.CheckAppointment(b)
	}
	if b.Action == ForgiveDebt || b.Action == BarStake {
		return s.game.CheckDebtor(b.Stake, b.Action == BarStake)
	}
	// The first releases took such a cancel, and their blocks must replay.
	if err := s.checkCancel(b); err != nil && (b.Action != CancelUpgrade || !s.FirstReleases()) {
		return err
	}
	at := b.Upgrade.Height
	if b.Action == ScheduleAmendment {
		at = b.Amendment.Height
	} else if b.Action != ScheduleUpgrade {
		return nil
	}
	if earliest := height + 2*s.game.Params().Window; at < earliest {
		return fmt.Errorf("%w: it is for block %d, and the earliest is %d", ErrNotice, at, earliest)
	}
	if b.Action == ScheduleAmendment {
		return s.CheckAmendment(b.Amendment)
	}
	return s.checkEdition(b.Upgrade)
}

func (s *State) schedule(a Amendment) {
	a.Returns = slices.Clone(a.Returns)
	s.amendment = &a
}

// finishAmendment switches terms once the old ones have nothing left to decide.
func (s *State) finishAmendment(e *Effects) {
	a := s.amendment
	if a != nil && s.height >= a.Height {
		s.amend(a, e)
		s.amendment = nil
	}
}

func (s *State) amend(a *Amendment, e *Effects) {
	if a.Game != s.game.Params() {
		s.settle(s.game.Reopen(a.Game), e)
	}
	for _, back := range a.Returns {
		s.giveBack(back.Address, back.Amount)
	}
	s.inForce.Store(&a.Terms)
	e.Amended = true
}

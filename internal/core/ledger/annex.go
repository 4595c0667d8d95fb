package ledger

import (
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// annex is the state that the first releases did not have. While all of it is zero
// it is neither saved nor hashed, so their chains replay to the same hashes. A field
// that is added here must be left out of the JSON while it is zero, for the same reason.
type annex struct {
	Terms      genesis.Terms `json:"terms,omitzero"` // if they are not the genesis's
	Amendment  *Amendment    `json:"amendment,omitempty"`
	Reserved   uint64        `json:"reserved,omitempty"`
	Weights    []uint64      `json:"weights,omitempty"`
	OpenWeight uint64        `json:"open_weight,omitempty"`
	Excess     uint64        `json:"excess,omitempty"`
	Sized      bool          `json:"sized,omitempty"`
	Periods    *periods      `json:"periods,omitempty"`
	Hold       Hold          `json:"hold,omitzero"`
	HeldBack   uint64        `json:"held_back,omitempty"`
	Listed     merkle.Hash   `json:"listed,omitzero"`
	Clock      Clock         `json:"clock,omitzero"`
	Payouts    []payoutStep  `json:"payouts,omitempty"`

	// Era 0 has none of these.
	Era      *era.Era    `json:"era,omitempty"`
	Acts     merkle.Hash `json:"acts,omitzero"`
	Skip     skip        `json:"skip,omitzero"`
	Signings []signing   `json:"signings,omitempty"`
	Moved    moved       `json:"moved,omitzero"`
}

// encodeAnnex returns nil if the annex is empty.
func (s *State) encodeAnnex() []byte {
	a := annex{Amendment: s.amendment, Reserved: s.reserved, Weights: s.weights.sealed, OpenWeight: s.weights.open, Excess: s.excess, Sized: s.sized}
	a.Listed, a.Clock, a.Payouts = s.listed.hash, s.clock, s.payouts
	a.Periods, a.Hold, a.HeldBack = s.encodePeriods(), s.hold, s.heldBack
	if s.Terms() != s.genesis.Terms() {
		a.Terms = s.Terms()
	}
	if now := s.Era(); now.Number > 0 {
		a.Era, a.Acts, a.Skip, a.Signings = &now, s.actsHash, s.skip, s.earlierSignings()
		a.Moved = s.moved
	}
	encoded := appendJSON(nil, a)
	if string(encoded[lengthSize:]) == "{}" {
		return nil
	}
	return encoded
}

func (s *State) readAnnex(r *reader) (a annex) {
	if !readJSON(r, &a) {
		r.short = true
		return annex{}
	}
	s.amendment, s.reserved, s.weights = a.Amendment, a.Reserved, weights{a.Weights, a.OpenWeight}
	s.excess, s.skip, s.moved, s.sized = a.Excess, a.Skip, a.Moved, a.Sized
	s.listed.changed = a.Listed != merkle.Hash{}
	s.hold, s.heldBack, s.clock, s.payouts = a.Hold, a.HeldBack, a.Clock, a.Payouts
	if a.Era != nil {
		s.era.Store(a.Era)
	}
	if a.Terms != (genesis.Terms{}) {
		s.inForce.Store(&a.Terms)
		// The game is about to be read under them, before the hash can vouch for them.
		r.short = r.short || a.Terms.CheckValidators(len(s.Validators())) != nil
	}
	r.short = r.short || !s.readPeriods(a.Periods)
	return a
}

package ledger

import "github.com/tidewell/quayside/internal/core/genesis"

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
}

// encodeAnnex returns nil if the annex is empty.
func (s *State) encodeAnnex() []byte {
	a := annex{Amendment: s.amendment, Reserved: s.reserved, Weights: s.weights.sealed, OpenWeight: s.weights.open, Excess: s.excess}
	if s.Terms() != s.genesis.Terms() {
		a.Terms = s.Terms()
	}
	encoded := appendJSON(nil, a)
	if string(encoded[lengthSize:]) == "{}" {
		return nil
	}
	return encoded
}

func (s *State) readAnnex(r *reader) {
	var a annex
	if !readJSON(r, &a) {
		r.short = true
		return
	}
	s.amendment, s.reserved, s.weights = a.Amendment, a.Reserved, weights{a.Weights, a.OpenWeight}
	s.excess = a.Excess
	if a.Terms != (genesis.Terms{}) {
		s.inForce.Store(s.genesis.Under(a.Terms))
		// The game is about to be read under them, before the hash can vouch for them.
		r.short = r.short || a.Terms.Game.Validate(s.terms().Ledger()) != nil
	}
}

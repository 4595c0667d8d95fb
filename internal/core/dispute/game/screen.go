package game

import "bytes"

// IsMove reports whether an encoded transaction claims to be a [Move].
func IsMove(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == kindMove }

// Screen answers for a move whose signature has not been checked, if that could not get
// it into the pool: it is not due, or its duel has a move waiting. It changes nothing.
func (p *Pool) Screen(s *State, signer Key, move *Move, raw []byte) (answered bool, err error) {
	d, err := s.checkTurn(signer, move)
	if err != nil {
		return true, err
	}
	waiting := p.moves[d.ID]
	if waiting != nil && !bytes.Equal(waiting.Raw, raw) {
		return true, ErrPending
	}
	return waiting != nil, nil
}

package ledger

import (
	"crypto/ed25519"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

// IsMove reports whether raw claims to be a move in a duel.
func IsMove(raw []byte) bool {
	return len(raw) > TxOverhead && Kind(raw[0]) == KindPlay && game.IsMove(raw[headSize:])
}

// Screen answers for a move that is not worth a check of its signature, as [game.Pool.Screen] does.
// It needs only the read lock.
func (p *Pool) Screen(raw []byte) (answered bool, err error) {
	if !IsMove(raw) {
		return false, nil
	}
	tx, _ := game.Decode(raw[headSize : len(raw)-ed25519.SignatureSize]) // [State.Decode] says what is wrong with it
	move, ok := tx.(*game.Move)
	if !ok {
		return false, nil
	}
	return p.game.Screen(p.s.game, game.Key(raw[1:headSize]), move, raw)
}

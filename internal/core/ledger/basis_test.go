package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
)

func TestDecisionsDoNotVoidABackingsBases(t *testing.T) { // GAME-1
	w := newWorld(t, openGame)
	entries := make([]game.Entry, 3)
	for i, parent := 0, w.Final().Root; i < len(entries); i++ {
		entries[i] = game.Entry{Batch: w.seal().Number, Parent: parent, Root: toyHash(uint64(i))}
		parent = entries[i].Root
	}
	bases, bond := w.BasesOf(entries), w.game.Params().MinBond
	w.block(w.sign(carol, &Play{&game.Back{Amount: bond, Entries: entries[:2], Until: w.height + 1}}))
	w.runUntil(func() bool { return w.Final().Batch == 2 })
	w.restart()
	w.block(w.sign(bob, &Play{&game.Back{Amount: bond, Entries: entries, Until: w.height + 1, Bases: bases}}))
	require.Len(t, w.game.StakesOf(game.Key(addressOf(bob))), 1)
}

// Validators of release b792e2f would refuse the block.
func TestTheRankedGameTakesNoBasis(t *testing.T) {
	w := newWorld(t)
	entries := []game.Entry{{Batch: w.seal().Number, Parent: w.Final().Root, Root: merkle.Hash{1}}}
	require.Nil(t, w.BasesOf(entries))
	require.Nil(t, w.BasisOf(game.Duel{Batch: 1}))
	w.refuses(ErrMalformed, w.sign(bob, &Play{&game.Back{Amount: w.genesis.Game.MinBond, Entries: entries, Bases: make([]game.Basis, 1)}}))
	w.refuses(ErrMalformed, w.sign(bob, &Play{&game.Move{Duel: 1, Basis: new(game.Basis)}}))
}

package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/sys/knownbug"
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

func TestARankedMoveFromLostBlocksCountsForNothingInTheOpenGame(t *testing.T) {
	lost := newWorld(t)
	batch, bond := lost.seal().Number, lost.genesis.Game.MinBond
	lost.block(lost.back(alice, 2*bond, batch, toyHash(0)), lost.back(bob, bond, batch, toyHash(1)))
	lost.runUntil(func() bool { return lost.game.Counts().Duels > 0 })
	duel := slices.Collect(lost.game.Duels())[0]
	move := lost.sign(alice, &Play{&game.Move{Duel: duel.ID, Hashes: slices.Repeat([]merkle.Hash{toyHash(0)}, lost.game.Params().Parts)}})
	require.NoError(t, lost.offer(move))

	w := newWorld(t)
	a := w.move(601)
	w.block(w.amend(a))
	w.runUntil(func() bool { return w.Terms() == a.Terms })
	w.restart()
	own := w.firstSplits(2)
	require.Error(t, w.offer(move))
	require.NoError(t, w.offer(own[0]))
}

func TestADecreeFromLostBlocksCountsForNothing(t *testing.T) {
	const symptom = "the ledger takes a decree from lost blocks"
	knownbug.Expect(t, knownbug.Bug{ID: "OP32", Symptom: symptom}, func(t *testing.T) {
		lost := newWorld(t)
		lost.block(lost.decree(Decree{Action: SetOperator, Operator: addressOf(alice)}, 5))
		stolen := lost.decree(Decree{Serial: 1, Action: SetOperator, Operator: addressOf(bob)}, 5)
		lost.block(stolen)

		w := newWorld(t)
		w.block(w.decree(Decree{Action: SetOperator, Operator: addressOf(carol)}, 5))
		require.Error(t, w.offer(stolen), symptom)
	})
}

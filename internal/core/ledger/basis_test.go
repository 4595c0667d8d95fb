package ledger

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

func TestDecisionsDoNotVoidABackingsBases(t *testing.T) { // GAME-1
	w := newWorld(t)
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
	w := newWorld(t, rankedGame)
	entries := []game.Entry{{Batch: w.seal().Number, Parent: w.Final().Root, Root: merkle.Hash{1}}}
	require.Nil(t, w.BasesOf(entries))
	require.Nil(t, w.BasisOf(game.Duel{Batch: 1}))
	w.refuses(ErrMalformed, w.sign(bob, &Play{&game.Back{Amount: w.genesis.Game.MinBond, Entries: entries, Bases: make([]game.Basis, 1)}}))
	w.refuses(ErrMalformed, w.sign(bob, &Play{&game.Move{Duel: 1, Basis: new(game.Basis)}}))
}

func TestARankedMoveFromLostBlocksCountsForNothingInTheOpenGame(t *testing.T) {
	lost := newWorld(t, rankedGame)
	batch, bond := lost.seal().Number, lost.genesis.Game.MinBond
	lost.block(lost.back(alice, 2*bond, batch, toyHash(0)), lost.back(bob, bond, batch, toyHash(1)))
	lost.runUntil(func() bool { return lost.game.Counts().Duels > 0 })
	duel := slices.Collect(lost.game.Duels())[0]
	move := lost.sign(alice, &Play{&game.Move{Duel: duel.ID, Hashes: slices.Repeat([]merkle.Hash{toyHash(0)}, lost.game.Params().Parts)}})
	require.NoError(t, lost.offer(move))

	w := newWorld(t, rankedGame)
	a := w.move(601)
	w.block(w.amend(a))
	w.runUntil(func() bool { return w.Terms() == a.Terms })
	w.restart()
	own := w.firstSplits(2)
	require.Error(t, w.offer(move))
	require.NoError(t, w.offer(own[0]))
}

// nameOperator returns the decree that is next, with a last block if the chain takes one.
func (w *world) nameOperator(key ed25519.PrivateKey) Decree {
	d := Decree{Serial: w.Decrees(), Action: SetOperator, Operator: addressOf(key)}
	if !w.FirstReleases() {
		d.Until = 1000
	}
	return d
}

// lostDecrees returns those of blocks 1 to 3 in a history that a restore discards. The first names alice.
func lostDecrees(t *testing.T, edits ...func(*genesis.Genesis)) (decrees [][]byte) {
	lost := newWorld(t, edits...)
	for i, key := range []ed25519.PrivateKey{alice, bob, carol} {
		decrees = append(decrees, lost.decree(lost.nameOperator(key), 5))
		lost.block(decrees[i])
	}
	return decrees
}

func TestOneNewDecreeVoidsThoseOfLostBlocks(t *testing.T) {
	lost := lostDecrees(t)
	for name, enact := range map[string]func(*world){
		"another decree":            func(w *world) { w.block(w.decree(w.nameOperator(carol), 5)) },
		"the same in another block": func(w *world) { w.block(); w.block(lost[0]) },
		"after a thief's":           func(w *world) { w.block(lost[0]); w.block(w.decree(w.nameOperator(carol), 5)) },
	} {
		w := newWorld(t)
		enact(w)
		w.restart()
		for _, key := range []ed25519.PrivateKey{operator, alice} { // nor does a later one revive them
			for _, decree := range lost {
				require.Error(t, w.offer(decree), name)
				require.Error(t, w.Validate([][]byte{decree}), name)
			}
			w.block(w.decree(w.nameOperator(key), 5))
		}
	}
}

func TestTwoDecreesInABlockFollowTheSameSerialsAsTheState(t *testing.T) {
	w := newWorld(t)
	first := w.nameOperator(alice)
	second := w.nameOperator(bob)
	second.Serial = first.Serial + 1
	w.rejects(ErrStale, w.decree(first, 5), w.decree(second, 5))
	second.Serial = first.nextSerial(w.height + 1)
	w.apply(w.decree(first, 5), w.decree(second, 5))
	require.Equal(t, second.nextSerial(w.height), w.Decrees())
}

func TestNoLostDecreeCountsAfterARestoreUnderTheFirstReleasesRules(t *testing.T) {
	w := newWorld(t, firstReleases)
	w.apply(w.moving(era.Restore, w.usualMove()))
	for _, decree := range lostDecrees(t, firstReleases) {
		w.refuses(ErrSignature, decree)
	}
}

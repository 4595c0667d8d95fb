package ledger

import (
	"crypto/ed25519"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine/retired"
)

func onEdition1(g *genesis.Genesis) { g.Image = retired.Images()[1].Hash }

type traces map[*ed25519.PrivateKey]toyTrace

// fight plays each key's duels by its trace until none is left.
func (w *world) fight(by traces) {
	for w.block(); w.game.Counts().Duels > 0; w.block() {
		for key, trace := range by {
			for _, duel := range player.Due(w.game, game.Key(addressOf(*key))) {
				move, err := player.Answer(w.game.Params(), duel, trace)
				require.NoError(w, err)
				w.submit(w.sign(*key, &Play{move}))
			}
		}
	}
}

// playLiars has alice's lie beat six of bob's, and then lose to carol's true root. It returns what each has gained, in halves of a bond.
func (w *world) playLiars() (gains [3]int64) {
	keys, batch := []ed25519.PrivateKey{alice, bob, carol}, w.seal().Number
	for i, key := range keys {
		gains[i] = -int64(w.AfterSwitch(addressOf(key)))
	}
	late, early, truth := toyTrace{1 << 40, toyHash(1)}, toyTrace{5, toyHash(2)}, toyTrace{math.MaxUint64, toyHash(3)}
	w.submit(w.stake(alice, uint32(batch), toyHash(1)))
	for tag := range uint32(6) {
		w.submit(w.stake(bob, 10*uint32(batch)+tag, toyHash(2)))
	}
	w.fight(traces{&alice: late, &bob: early})
	w.submit(w.stake(carol, 0, toyHash(3)))
	w.fight(traces{&alice: late, &carol: truth})
	w.restart()
	w.runUntil(func() bool { return w.Final().Batch == batch })
	require.Equal(w, toyHash(3), w.Final().Root)
	for i, key := range keys {
		gains[i] = (gains[i] + int64(w.AfterSwitch(addressOf(key)))) / int64(w.game.Params().MinBond/2)
	}
	return gains
}

func TestOnlyAFinalRootIsPaidFromAForfeitOnceEdition2IsInForce(t *testing.T) { // R9
	w := newWorld(t, onEdition1)
	require.Equal(t, [3]int64{4, -12, 1}, w.playLiars(), "old blocks must replay")
	_, upgrade := w.schedule(w.successor(), 601)
	w.block(upgrade)
	w.runUntil(func() bool { return w.Image() == w.successor() })
	require.Equal(t, [3]int64{-2, -12, 7}, w.playLiars())
}

package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
)

func firstReleases(g *genesis.Genesis) {
	rankedGame(g)
	g.Image = firstImage
}

// Such a verifier exits at a transaction that it does not know, and would leave its undecided batches to any liar.
func TestNothingStopsAnEarlierReleasesVerifierBeforeAnUpgradeDoes(t *testing.T) {
	w := newWorld(t, firstReleases)
	w.seal()
	nothingNewLands := func() {
		w.refuses(game.ErrOtherGame, w.stake(alice, 0, toyHash(1)))
		w.refuses(game.ErrOtherGame, w.brake(alice, 10))
		w.rejects(ErrMalformed, bundleOf())
		w.rejects(ErrMalformed, bundleOf(w.back(alice, w.genesis.Game.MinBond, 1, toyHash(1))))
		w.refuses(ErrNotice, w.amend(w.move(w.height+700)))
		w.refuses(ErrNotice, w.decree(Decree{Serial: w.decrees, Until: w.height + 9, Action: SetOperator, Operator: addressOf(bob)}, 5))
		for _, action := range []Action{CancelAmendment, ForgiveDebt, BarStake} {
			w.rejects(ErrNotice, w.decree(Decree{Serial: w.decrees, Action: action}, 5))
		}
	}
	nothingNewLands()
	_, upgrade := w.schedule(secondImage, 600)
	w.block(upgrade)
	w.runUntil(w.Paused)
	nothingNewLands()
	w.block(w.back(carol, w.genesis.Game.MinBond, 1, toyHash(1)))
	w.runUntil(func() bool { return w.Image() == secondImage })
	w.block(w.amend(w.move(w.height + 700)))
	_, pending := w.Amendment()
	require.True(t, pending)
}

func TestVotesThatWereNeverSentExpire(t *testing.T) {
	w := newWorld(t)
	order := func(until uint64) []byte {
		return w.decree(Decree{Until: until, Action: SetOperator, Operator: addressOf(bob)}, 5)
	}
	w.runUntil(func() bool { return w.height == 9 })
	w.refuses(ErrExpired, order(9))
	for _, until := range []uint64{0, 10} {
		prolonged := mustDecode(t, w, order(9)).Body.(*Decree)
		prolonged.Until = until
		w.refuses(ErrSignature, w.sign(bob, prolonged))
	}
	w.block(order(10))
	require.Equal(t, addressOf(bob), w.Operator())
}

func TestACancelThatComesTooLateIsRefused(t *testing.T) {
	w := newWorld(t)
	_, upgrade := w.schedule(newImage, 601)
	w.block(upgrade)
	a := Amendment{Height: w.height + 601, Terms: w.Terms()}
	a.Game.Clock++
	w.block(w.amend(a))
	w.runUntil(func() bool { return w.Terms() == a.Terms && w.Image() == newImage })
	w.refuses(ErrStale, w.decree(Decree{Serial: 2, Action: CancelUpgrade}, 5))
	w.refuses(ErrStale, w.decree(Decree{Serial: 2, Action: CancelAmendment}, 5))
}

func TestAnEarlierReleasesEmptyCancelReplaysButIsNotTakenAgain(t *testing.T) {
	w := newWorld(t, firstReleases)
	cancel := w.decree(Decree{Action: CancelUpgrade}, 5)
	require.ErrorIs(t, w.offer(cancel), ErrStale)
	w.apply(cancel)
	require.EqualValues(t, 1, w.Decrees())
}

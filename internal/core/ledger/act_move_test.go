package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// usualMove returns the terms of a new chain, with the least bond.
func (w *world) usualMove() Move {
	t := w.Terms()
	t.UseOpenGame(len(w.Validators()))
	t.Limits.UseSmallestCaps()
	t.Game.MinBond = t.Game.BondFor(w.InUse(), 0)
	return Move{Terms: t}
}

func (w *world) moving(kind era.Kind, m Move) []byte {
	run := w.draft(kind)
	run[len(run)-1].Move = m.Encode()
	return voted(run)
}

func (w *world) moveBy(m Move) *Effects {
	w.Helper()
	defer w.restart()
	return w.apply(w.moving(era.Resume, m))
}

func TestAnActMovesEveryMixOfOldRules(t *testing.T) {
	for mix := range 8 {
		ranked, whole, first := mix&1 != 0, mix&2 != 0, mix&4 != 0
		w := newWorld(t, onEdition1, func(g *genesis.Genesis) {
			if floorless(g); ranked {
				rankedGame(g)
			}
			if !whole {
				withReferences(g)
			}
			if first {
				g.Image = firstImage
			}
		})
		require.Equal(t, mix != 0, w.MustMove())
		if mix == 0 {
			w.rejects(ErrMalformed, w.moving(era.Resume, w.usualMove()))
			continue
		}
		batch, bond := w.seal().Number, w.game.Params().MinBond
		w.apply(w.back(alice, bond, batch, toyHash(1)), w.back(bob, bond, batch, toyHash(2)))
		w.apply(w.chunk(0, testFrame(100, 1, 1)))
		w.rejects(ErrTerms, voted(w.draft(era.Resume)))

		w.moveBy(w.usualMove())
		require.False(t, w.MustMove())
		require.Equal(t, game.Counts{}, w.game.Counts())
		require.EqualValues(t, wealth, w.Balance(addressOf(bob), usd))
		require.Equal(t, batch+1, w.Sealed(), "the open batch")
		require.Equal(t, w.height+600, w.BackingFrom())
		w.runUntil(func() bool { return w.height == w.BackingFrom()-2 })
		w.restart()
		w.refuses(game.ErrBatch, w.stake(bob, 0, toyHash(2)))
		w.block()
		w.restart()

		// The old batches are decided by the old image.
		for w.Final().Batch < w.Sealed() {
			next := w.Final().Batch + 1
			require.Equal(t, first, w.Edition() == 0)
			w.submit(w.stake(carol, 0, toyHash(1)))
			w.runUntil(func() bool { return w.Final().Batch == next })
			if w.Edition() == 1 && first {
				break
			}
		}
		require.EqualValues(t, 1, w.Edition())
		w.act(era.Resume)
	}
}

func TestAMoveIsRefusedForItsCause(t *testing.T) {
	w := newWorld(t, firstReleases)
	pay := func(raws ...[]byte) func(*Move) { return func(m *Move) { m.Payments = raws } }
	send := w.sign(alice, &Send{To: addressOf(pauper), Amount: 1})
	for _, c := range []struct {
		want error
		edit func(*Move)
	}{
		{ErrTerms, func(m *Move) { m.Terms.Game = w.game.Params() }},
		{ErrTerms, func(m *Move) { m.Terms.Limits.ChunkBytes = 0 }},
		{ErrTerms, func(m *Move) { m.Terms.Limits.Floor = genesis.Floor{} }},
		{ErrTerms, func(m *Move) { m.Terms.Game.Window-- }},
		{genesis.ErrBondTooSmall, func(m *Move) { m.Terms.Game.MinBond-- }},
		{ErrFunds, pay(w.sign(pauper, &Send{To: addressOf(bob), Amount: 1}))},
		{ErrStale, pay(send, send)},
		{ErrMalformed, pay(w.sign(alice, deposits(0, 1)))},
		{ErrSignature, pay(append(slices.Clone(send[:len(send)-1]), send[len(send)-1]^1))},
		{ErrTooLarge, pay(slices.Repeat([][]byte{send}, 53)...)},
	} {
		m := w.usualMove()
		c.edit(&m)
		w.rejects(c.want, w.moving(era.Resume, m))
	}
}

func TestAMoveCarriesThePaymentsThatLetAVerifierStake(t *testing.T) {
	for _, kind := range []era.Kind{era.Resume, era.Restore} {
		w := newWorld(t, firstReleases)
		m, idle := w.usualMove(), uint64(wealth/2)
		bond := m.Terms.Game.BondFor(w.InUse()-idle, 0)
		m.Terms.Game.MinBond = bond
		m.Payments = [][]byte{w.sign(alice, &Reserve{Amount: idle}), w.sign(alice, &Send{Sequence: 1, To: addressOf(pauper), Amount: bond})}
		w.apply(w.moving(kind, m))
		w.restart()
		require.Equal(t, []uint64{idle, bond}, []uint64{w.Reserved(), w.Balance(addressOf(pauper), usd)})
	}
}

func TestAMovePaysBackNoStakeThatWasForfeited(t *testing.T) {
	w := newWorld(t, firstReleases)
	batch, bond := w.seal().Number, w.game.Params().MinBond
	w.apply(w.back(alice, bond, batch, toyHash(1)), w.back(bob, bond, batch, toyHash(2)))
	w.fight(traces{&alice: {1 << 40, toyHash(1)}, &bob: {5, toyHash(2)}})
	w.moveBy(w.usualMove())
	require.Equal(t, wealth-bond, w.Balance(addressOf(bob), usd))
	require.Zero(t, w.game.Held())
}

func TestTheNoticeTakesWhatSequencersHeldAndEveryExit(t *testing.T) {
	w := newWorld(t, firstReleases)
	old := w.Limits().BlockWork
	w.moveBy(w.usualMove())
	frames := slices.Repeat([][]byte{testFrame(100, 1, frame.MaxFrameWork)}, 16)
	var taken uint64
	for ; w.checkNotice() == nil; taken += 16 * frame.MaxFrameWork {
		w.apply(w.chunk(0, frames...), w.sign(bob, w.forced(w.Sequence(addressOf(bob)), 32)))
	}
	require.InDelta(t, 4.5, float64(taken)/float64(old), 0.5)
	w.restart()
	w.rejects(ErrPaused, w.chunk(0, frames...))
	require.Len(t, w.block(w.sign(bob, w.forced(w.Sequence(addressOf(bob)), 1))).Inbox, 1)
}

func TestBooksWithTooMuchRoomMoveOnlyIfTheActVouchesForThem(t *testing.T) {
	for _, fit := range []bool{false, true} {
		w := newWorld(t, rankedGame, onEdition0(exchange.MaxMovedOrders+1))
		m := w.usualMove()
		m.BooksFit = fit
		w.moveBy(m)
		w.runUntil(func() bool { return w.height > w.BackingFrom() })
		require.Equal(t, fit, w.Edition() == 1)
		require.Equal(t, fit, w.ownFrameWaits())
	}
}

func FuzzDecodeMove(f *testing.F) {
	f.Add(newWorld(f, firstReleases).usualMove().Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := DecodeMove(data); err == nil {
			require.Equal(t, data, m.Encode())
		}
	})
}

package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

func (w *world) setOf(places ...byte) (set era.Set) {
	for _, n := range places {
		set = append(set, addressOf(keyOf(n)))
	}
	return set
}

func (w *world) votedBy(d Decree, voters era.Set) []byte {
	d.Serial = w.Decrees()
	for _, key := range keysOf(voters) {
		d.Votes = append(d.Votes, d.Vote(key, w.SigningID()))
	}
	return w.sign(pauper, &d)
}

// change returns a decree on which the old and the new validators have all voted.
func (w *world) change(next era.Set) []byte {
	return w.votedBy(Decree{Action: ChangeValidators, Change: w.DraftChange(next)}, slices.Concat(w.Validators(), next))
}

func TestEveryValidatorIsReplacedAndAReaderCanFollow(t *testing.T) {
	w := disputed(t)
	w.submit(w.splits()...)
	reader, id := era.NewList(w.genesis), w.SigningID()
	for seat := range byte(7) {
		next := slices.Clone(w.Validators())
		next[seat] = addressOf(keyOf(10 + seat))
		if seat > 0 {
			w.refuses(ErrGap, w.change(next))
		}
		w.runUntil(func() bool { return w.NextChange() <= w.height+1 })
		e := w.block(w.change(next))
		require.Equal(t, []any{e.Height + 1, next, id}, []any{e.Era.First, w.Validators(), w.SigningID()})
		if seat == 0 {
			require.Equal(t, 1, w.game.Counts().Duels, "a change voids nothing")
		}

		w.restart()
		var err error
		reader, err = reader.Extend(eratest.Handover(w.follower.Acts(), e.Height+1, keysOf(next)...))
		require.NoError(t, err)
		require.Equal(t, w.follower.Era(), reader.Newest())
	}
}

func TestVotesAndReceiptsThatWereCheckedBeforeAChangeAreCheckedAgain(t *testing.T) {
	w := newWorld(t)
	reference := w.reference(w.next(0, testFrame(60, 1, 1)).Data())
	decoded, err := w.Decode(reference)
	require.NoError(t, err)
	change := w.change(w.setOf(9, 1, 2, 3, 4, 5, 6))
	stale := w.decree(Decree{Serial: 1, Action: SetOperator, Operator: addressOf(bob)}, 5)
	checked, err := w.Decode(stale)
	require.NoError(t, err)
	w.rejects(ErrBlockFull, change, stale)
	w.apply(change)

	require.ErrorIs(t, w.pool.Add(checked), ErrQuorum)
	require.Empty(t, w.pool.Build(decoded))
	w.proposal = map[signature]*Tx{signatureOf(reference): decoded, signatureOf(stale): checked}
	w.rejects(ErrSignature, reference)
	w.rejects(ErrQuorum, stale)
}

func TestABadChangeIsRefused(t *testing.T) {
	w := newWorld(t, func(g *genesis.Genesis) { g.Validators = g.Validators[:5] })
	six := w.setOf(0, 1, 2, 3, 4, 5)
	add := Decree{Action: ChangeValidators, Change: w.DraftChange(six)}
	w.refuses(ErrQuorum, w.votedBy(add, six[:5]))
	w.refuses(ErrQuorum, w.votedBy(add, six[1:]))
	w.refuses(ErrMalformed, w.change(w.setOf(0, 1, 2, 5, 6)))
	w.refuses(ErrTerms, w.change(six[:4]))

	add.Until = 1
	expired := w.votedBy(add, six)
	w.block()
	w.refuses(ErrExpired, expired)
	tx, err := w.Decode(expired)
	require.NoError(t, err)
	moved := *tx.Body.(*Decree)
	moved.Until = 9
	w.refuses(ErrQuorum, w.sign(pauper, &moved))

	old := newWorld(t, onEdition0(1))
	old.refuses(ErrNotice, old.change(old.Validators()[1:]))
}

func TestTheGameMustSuitTheNewCountOfValidators(t *testing.T) {
	w := newWorld(t, func(g *genesis.Genesis) {
		g.Validators = append(g.Validators, addressOf(keyOf(7)), addressOf(keyOf(8)))
	})
	ten := append(slices.Clone(w.Validators()), addressOf(keyOf(9)))
	w.refuses(ErrTerms, w.change(ten))

	narrow := Amendment{Height: 700, Terms: w.Terms()}
	w = newWorld(t, func(g *genesis.Genesis) { g.Validators = g.Validators[:6] })
	narrow.Game.Tables.Calm = 2
	w.block(w.votedBy(Decree{Action: ScheduleAmendment, Amendment: narrow}, w.Validators()))
	w.refuses(ErrTerms, w.change(w.setOf(0, 1, 2, 3, 4, 5, 6)))
}

func TestNoWindowClosesOnCalmBlocksFromBothSidesOfAChange(t *testing.T) {
	w := newWorld(t)
	w.seal()
	closes := w.block(w.stake(alice, 0, merkle.Hash{1})).Height + w.game.Params().Window
	w.runUntil(func() bool { return w.height == closes-2 })
	changed := w.block(w.change(w.Validators()[1:])).Height
	w.runUntil(func() bool { return w.Final().Batch == 1 })
	require.Greater(t, w.height, changed+w.game.Params().Tables.Calm)
}

func TestAnActCarriesTheChangesThatReadersCannotOtherwiseKnow(t *testing.T) {
	w := newWorld(t)
	w.block()
	restored := w.backup()
	next := w.setOf(9, 1, 2, 3, 4, 5, 6)
	w.block(w.change(next))
	changed := w.Acts()

	w.rejects(ErrMalformed, voted(w.draft(era.Resume)[1:]))
	w.act(era.Resume)
	restored.act(era.Restore, changed...)
	for _, each := range []*world{w, restored} {
		reader, err := era.NewList(w.genesis).Extend(eratest.Handover(each.Acts(), each.height, keysOf(next)...))
		require.NoError(t, err)
		require.Equal(t, each.Era(), reader.Newest())
		require.Equal(t, next, each.Validators())
	}
}

package ledger

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// keysOf returns the keys of validators that [keyOf] made.
func keysOf(set era.Set) (keys []ed25519.PrivateKey) {
	for n := range byte(24) {
		if key := keyOf(n); set.Has(addressOf(key)) {
			keys = append(keys, key)
		}
	}
	return keys
}

// draft returns the run of an act that follows the known ones.
func (w *world) draft(kind era.Kind, known ...era.Act) []era.Act {
	w.Helper()
	number := w.Era().Number
	for _, a := range known {
		number = max(number, a.Number)
	}
	run, err := w.DraftAct(kind, number+1000, merkle.Hash{1}, merkle.Hash{2}, known)
	require.NoError(w, err)
	return run
}

// voted returns the transaction of a run whose last act has the votes of all the validators that it names.
func voted(run []era.Act) []byte {
	last := &run[len(run)-1]
	*last = eratest.Voted(*last, keysOf(last.Validators)...)
	return ActTx(run)
}

func (w *world) act(kind era.Kind, known ...era.Act) *Effects {
	w.Helper()
	defer w.restart()
	return w.apply(voted(w.draft(kind, known...)))
}

// backup returns a world that goes on by itself from this block.
func (w *world) backup() *world {
	w.restart()
	copied := &world{TB: w.TB, State: w.follower, pool: NewPool(w.follower), last: w.last}
	w.restart()
	copied.restart()
	return copied
}

// ownFrameOf decodes the ledger's frame.
func ownFrameOf(tb testing.TB, f frame.Placed) (item frame.UpgradeItem) {
	tb.Helper()
	require.Equal(tb, frame.Upgrade, f.Kind)
	require.True(tb, item.Decode(f.Bytes))
	return item
}

func kindsOf(frames []frame.Placed) (kinds []frame.Kind) {
	for _, f := range frames {
		kinds = append(kinds, f.Kind)
	}
	return kinds
}

func depositToKey(sequence uint64) *Inbox {
	return &Inbox{Sequence: sequence, Deposits: []Deposit{{Account: frame.NewAccount, PublicKey: addressOf(carol), Asset: teu, Amount: 5}}}
}

// disputed returns a world in which two of alice's stakes duel over batch 1.
func disputed(t *testing.T) *world {
	w := newWorld(t)
	w.seal()
	w.block(w.stake(alice, 0, merkle.Hash{1}), w.stake(alice, 1, merkle.Hash{2}))
	require.Equal(t, 1, w.game.Counts().Duels)
	return w
}

func TestNothingSignedInLostBlocksCountsAfterARestore(t *testing.T) {
	w := disputed(t)
	restored := w.backup()
	named := w.next(0, testFrame(60, 1, 1))
	lost := [][]byte{
		w.sign(operator, named),
		w.sign(alice, deposits(0, 2)),
		w.sign(bob, w.forced(0, 1)),
		w.sign(carol, &Send{To: addressOf(pauper), Asset: teu, Amount: 5}),
		w.sign(carol, &Reserve{Sequence: 1, Amount: 5}),
		w.stake(carol, 0, merkle.Hash{3}),
		w.decree(Decree{Action: SetOperator, Operator: addressOf(carol)}, 7),
		w.sign(operator, &Rotate{Key: addressOf(bob)}),
		w.splits()[0],
	}
	restored.submit(lost...)
	reference, receipts := w.reference(named.Data()), w.receipts(named.Data().Summary, w.height, 0, 1, 2, 3, 4)
	require.NoError(t, restored.Validate([][]byte{reference}))
	votes := Decree{Action: SetOperator, Operator: addressOf(carol)}
	for _, key := range keysOf(w.Validators()) {
		votes.Votes = append(votes.Votes, votes.Vote(key, w.SigningID()))
	}

	restored.act(era.Restore)
	require.Equal(t, [Lanes]int{}, restored.pool.Len())
	for _, raw := range lost {
		restored.refuses(ErrSignature, raw)
	}
	restored.rejects(ErrSignature, reference)
	restored.rejects(ErrSignature, named.Data().Sign(operator, restored.SigningID()).Reference(receipts))
	restored.refuses(ErrSignature, restored.sign(pauper, &votes))
	require.Len(t, restored.block(restored.sign(operator, named), restored.sign(alice, deposits(0, 2))).Txs, 2)
}

func TestAResumeKeepsSignaturesDuelsAndTheInbox(t *testing.T) {
	w := disputed(t)
	w.block(w.sign(carol, w.forced(0, 1)))
	w.submit(w.chunk(0, testFrame(60, 1, 1)), w.splits()[0])
	id := w.SigningID()

	e := w.act(era.Resume)
	require.Equal(t, []any{id, w.height, 1}, []any{w.SigningID(), e.Era.First, w.game.Counts().Duels})
	e = w.block()
	require.Len(t, e.Txs, 2)
	require.Equal(t, []frame.Kind{frame.Forced, frame.Upgrade, frame.Sequenced}, kindsOf(e.Frames))
	require.Equal(t, e.Height+w.Limits().ReopeningBlocks(), ownFrameOf(t, e.Frames[1]).TradesFrom)
}

func TestEachBatchIsJudgedUnderTheIDThatItWasSealedUnder(t *testing.T) {
	w := newWorld(t)
	var want []frame.ChainID
	for range 3 {
		w.block(w.chunk(0, testFrame(60, 1, 1)))
		want = append(want, w.SigningID())
		require.Equal(t, want[len(want)-1], w.act(era.Restore).Sealed.Chain)
	}
	w.follower.machines = Machines{oldImage: func(chain frame.ChainID, _ Batch, _ uint64, _ merkle.Hash, _ []byte) (merkle.Hash, error) {
		return merkle.Leaf(chain[:]), nil
	}}
	require.Equal(t, w.sealed, w.follower.sealed)
	for i, id := range want {
		post, err := w.follower.step(uint64(i+1), 0, merkle.Hash{}, nil)
		require.NoError(t, err)
		require.Equal(t, merkle.Leaf(id[:]), post)
	}
}

func TestARestoreVoidsTheGameAndItCanBePlayedAgain(t *testing.T) {
	w := disputed(t)
	e := w.act(era.Restore)
	require.Contains(t, e.Game, game.Event(game.Voided{}))
	require.Equal(t, game.Counts{}, w.game.Counts())
	require.EqualValues(t, wealth, w.Balance(addressOf(alice), usd))

	backed := w.block(w.stake(alice, 0, merkle.Hash{1})).Height
	w.runUntil(func() bool { return w.Final().Batch == 1 })
	require.GreaterOrEqual(t, w.height, backed+w.game.Params().Window)
}

func TestABadActIsRefused(t *testing.T) {
	w := newWorld(t)
	w.block()
	for _, c := range []struct {
		want error
		edit func(*era.Act)
	}{
		{ErrOtherHistory, func(a *era.Act) { a.Cut.Height++ }},
		{ErrOtherHistory, func(a *era.Act) { a.Cut.State[0]++ }},
		{ErrStale, func(a *era.Act) { a.Parent[0]++ }},
		{ErrStale, func(a *era.Act) { a.Number = 0 }},
		{ErrTerms, func(a *era.Act) { a.Validators = a.Validators[:4] }},
		{ErrMalformed, func(a *era.Act) { a.Operator = Address{} }},
		{ErrQuorum, func(a *era.Act) { a.Validators = w.setOf(3, 4, 5, 6, 7, 8, 9) }},
	} {
		run := w.draft(era.Restore)
		c.edit(&run[0])
		w.rejects(c.want, voted(run))
	}
	sound := voted(w.draft(era.Restore))
	w.rejects(ErrQuorum, ActTx(w.draft(era.Restore)))
	w.rejects(ErrMalformed, sound, w.sign(alice, deposits(0, 1)))
	require.ErrorIs(t, w.offer(sound), ErrMalformed)
	w.apply(sound)
	w.rejects(ErrStale, sound)
}

func TestAnActReplacesLostKeys(t *testing.T) {
	w := newWorld(t)
	run := w.draft(era.Resume)
	run[0].Validators, run[0].Operator = w.setOf(0, 1, 2, 3, 4, 8, 9), addressOf(carol)
	w.apply(voted(run))
	w.restart()
	require.Equal(t, run, w.follower.Acts())
	w.refuses(ErrNotOperator, w.chunk(0))
	w.refuses(ErrQuorum, w.decree(Decree{Action: SetOperator, Operator: addressOf(bob)}, 7))
	w.block(w.sign(carol, &w.last))
}

func TestARestoreUnderEdition1OpensNoAccountBeforeEdition2(t *testing.T) {
	edition1 := merkle.Hash(retired.Images()[1].Hash)
	w := newWorld(t, func(g *genesis.Genesis) { g.Image = edition1 })
	w.block(w.sign(alice, depositToKey(0)))
	acted := w.act(era.Restore).Height
	require.EqualValues(t, wealth, w.Balance(addressOf(alice), teu), "the deposit has come back")

	chunk := w.chunk(0, testFrame(60, 1, 1))
	w.rejects(ErrPaused, chunk)
	w.refuses(ErrPaused, w.sign(alice, depositToKey(1)))
	ops := []frame.Op{{Kind: frame.CancelAll, Market: frame.AllMarkets}, {Kind: frame.OpenAccount, PublicKey: addressOf(carol)}}
	w.refuses(ErrPaused, w.sign(bob, &Inbox{Forced: [][]byte{frame.Sign(bob, w.SigningID(), frame.DomainForced, 1, 0, ops)}}))
	require.Len(t, w.block(w.sign(alice, deposits(1, 1)), w.sign(bob, w.forced(0, 1))).Inbox, 2, "users can still cancel and leave")

	w.runUntil(func() bool { return w.InboxPlaced() == w.InboxAdded() && w.OpenFrames() == 0 })
	w.backAll(carol, merkle.Hash{5})
	w.runUntil(func() bool { return w.Edition() == 2 })
	require.Equal(t, acted+2*w.game.Params().Window, w.height, "users have had their notice")
	e := w.block(chunk)
	require.Equal(t, []frame.Kind{frame.Upgrade, frame.Sequenced}, kindsOf(e.Frames))
	require.NotZero(t, ownFrameOf(t, e.Frames[0]).NextNumber)
}

// backing returns a play that backs one root in every batch that is open.
func (w *world) backing(key ed25519.PrivateKey, tag uint32, root merkle.Hash) []byte {
	back := &game.Back{Amount: w.game.Params().MinBond, Tag: tag, Until: w.until()}
	parent := w.Final().Root
	for n := w.Final().Batch + 1; n <= min(w.Sealed(), w.Final().Batch+game.MaxEntries); n++ {
		back.Entries, parent = append(back.Entries, game.Entry{Batch: n, Parent: parent, Root: root}), root
	}
	return w.sign(key, &Play{back})
}

func (w *world) backAll(key ed25519.PrivateKey, root merkle.Hash) {
	w.Helper()
	w.block(w.backing(key, 0, root))
}

// The harness counts the money after every block, and compares a follower that is read back from its encoding.
func TestMoneyIsConservedAcrossActs(t *testing.T) {
	people := []ed25519.PrivateKey{alice, bob, carol}
	seen := map[string]int{}
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(t, func(g *genesis.Genesis) {
			g.Limits.BatchBlocks, g.Limits.InboxBlocks = 3, 4
			g.Game = g.Game.Shortened(12, g.Ledger())
		})
		for range 500 {
			who := people[random.IntN(len(people))]
			sequence := w.Sequence(addressOf(who))
			switch roll := random.IntN(60); {
			case roll == 0:
				seen["stakes"] += w.game.Counts().Stakes
				w.act(era.Restore)
				require.Zero(t, w.game.Held(), "seed %d", seed)
			case roll == 1:
				w.act(era.Resume)
			case roll < 12:
				_ = w.offer(w.sign(who, depositToKey(sequence)))
			case roll < 18:
				_ = w.offer(w.sign(who, w.forced(sequence, 1)))
			default:
				_ = w.offer(w.backing(who, uint32(random.IntN(4)), merkle.Hash{byte(random.IntN(2))}))
			}
			if slices.ContainsFunc(w.block().Game, func(e game.Event) bool { _, ok := e.(game.Forfeited); return ok }) {
				seen["forfeits"]++
				w.backup().act(era.Restore)
			}
		}
	}
	require.Positive(t, seen["stakes"])
	require.Positive(t, seen["forfeits"])
}

func FuzzActBlock(f *testing.F) {
	w := newWorld(f)
	w.block()
	run := w.draft(era.Restore)
	f.Add(voted(run))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if got, isAct := ActsOf([][]byte{raw}); w.Validate([][]byte{raw}) == nil && isAct {
			require.Len(t, got, 1)
			require.Equal(t, run[0].Hash(), got[0].Hash())
		}
	})
}

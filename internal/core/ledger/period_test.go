package ledger

import (
	"errors"
	"slices"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// longWindow gives a chain periods of 20 batches.
func longWindow(g *genesis.Genesis) {
	g.Devnet = true
	g.UseWindow(2100, len(g.Validators))
}

// sealSome seals that many batches, and adds their records to r.
func (w *world) sealSome(r Records, count int) Records {
	for range count {
		r = r.With(w.seal())
		w.restart()
	}
	return r
}

func TestAPeriodEndsAtAMultipleOfItsLengthIfItHasABatch(t *testing.T) { // R14
	w := newWorld(t, longWindow)
	w.sealSome(Records{}, 3)
	w.refuses(game.ErrBatch, w.back(alice, w.genesis.Game.MinBond, 3, merkle.Hash{1}))
	w.runUntil(func() bool { return w.game.Sealed() > 0 })
	expect(t, "the block that ends it", w.height, 300)
	w.runUntil(func() bool { return w.height == 600 })
	w.sealSome(Records{}, 21)
	expect(t, "the first period", w.game.PeriodOf(1), game.Period{First: 1, Last: 3})
	expect(t, "a full one", w.game.PeriodOf(4), game.Period{First: 4, Last: 23})
	w.refuses(game.ErrBatch, w.back(alice, w.genesis.Game.MinBond, 2, merkle.Hash{1}))

	w.block(w.back(alice, w.genesis.Game.MinBond, 3, merkle.Hash{1}))
	for w.Final().Batch == 0 {
		w.block()
	}
	w.restart()
	expect(t, "what is final", w.Final(), Final{Batch: 3, Root: merkle.Hash{1}, SealedAt: 45, Posted: 3})
}

func TestTheStateDoesNotGrowWithAPeriodsBatches(t *testing.T) {
	w := newWorld(t, func(g *genesis.Genesis) {
		g.Limits.BatchBlocks = 1
		g.UseWindow(7*4096, len(g.Validators))
	})
	w.sealSome(Records{}, 65) // by when it has all the latest hashes that purchases need
	few := len(w.Marshal())
	for w.Sealed() < 2049 {
		w.seal()
	}
	if many := len(w.Marshal()); many > few+16 {
		t.Errorf("the state has %d bytes with 65 undecided batches, and %d with 2,049", few, many)
	}
}

func TestAStepProofCarriesTheRecordOfItsOwnBatch(t *testing.T) {
	w := newWorld(t, longWindow)
	records, p := w.sealSome(Records{}, 20), w.game.Params()
	proof := func(r Records, batch uint64) []byte {
		move := &game.Move{Proof: []byte("proof")}
		if err := r.Complete(p, game.Duel{Batch: 20, Earlier: 19, Start: (batch - 1) * p.Steps(), Span: 1}, move); err != nil {
			t.Fatal(err)
		}
		return move.Proof
	}
	for number := uint64(1); number <= 20; number++ {
		want, _ := records.Batch(number)
		got, rest, err := w.follower.provenBatch(number, proof(records, number))
		if err != nil || got.leaf() != want.leaf() || got.Chain != w.SigningID() || string(rest) != "proof" {
			t.Fatalf("batch %d: %+v with %q: %v", number, got, rest, err)
		}
	}
	forged := Records{records.First, slices.Clone(records.Encoded)}
	forged.Encoded[4*batchSize]++
	for name, bad := range map[string][]byte{
		"no record": []byte("proof"), "another batch's": proof(records, 6), "other frames": proof(forged, 5), "a short path": proof(records, 5)[:100],
	} {
		if _, err := w.step(5, 0, merkle.Hash{}, bad); err == nil {
			t.Errorf("a proof with %s was taken", name)
		}
	}
	if err := records.From(2).Complete(p, game.Duel{Batch: 20, Earlier: 19, Start: 5 * p.Steps(), Span: 1}, new(game.Move)); err == nil {
		t.Error("a path was made from part of a period")
	}
}

func FuzzProvenBatch(f *testing.F) {
	w := newWorld(f, longWindow)
	records, move := w.sealSome(Records{}, 4), new(game.Move)
	_ = records.Complete(w.game.Params(), game.Duel{Batch: 4, Earlier: 3, Span: 1}, move)
	f.Add(uint64(1), move.Proof)
	f.Fuzz(func(t *testing.T, number uint64, proof []byte) {
		want, sealed := records.Batch(number)
		if got, _, err := w.provenBatch(number, proof); err == nil && (!sealed || got.leaf() != want.leaf()) {
			t.Errorf("batch %d is proved to be %+v", number, got)
		}
	})
}

func TestABasisCoversEveryBatchOfItsPeriod(t *testing.T) {
	var bases []game.Basis
	for _, size := range []int{100, 101} {
		w := newWorld(t, longWindow)
		w.block(w.chunk(0, testFrame(size, 1, 1)))
		w.sealSome(Records{}, 20)
		bases = append(bases, w.BasesOf([]game.Entry{{Batch: 20}})...)
		if err := w.checkBasis(&game.Back{Entries: []game.Entry{{Batch: 20}}, Bases: bases[:1]}); errors.Is(err, ErrOtherHistory) != (size == 101) {
			t.Errorf("with a first frame of %d bytes: %v", size, err)
		}
	}
}

func TestAnActEndsAPeriodAndOnlyALossyOneVoidsWindows(t *testing.T) {
	for _, kind := range []era.Kind{era.Resume, era.Restore} {
		for _, inMidBatch := range []bool{false, true} {
			w := newWorld(t, longWindow)
			w.sealSome(Records{}, 22)
			w.block(w.back(alice, w.genesis.Game.MinBond, 20, merkle.Hash{1}), w.back(bob, w.genesis.Game.MinBond, 20, merkle.Hash{2}))
			last, before := uint64(22), w.SigningID()
			if inMidBatch {
				w.block(w.chunk(0, testFrame(100, 1, 1)))
				last++
			}
			w.act(kind)
			expect(t, "the last period to have ended", w.game.Sealed(), last)
			expect(t, "a duel goes on", w.game.Counts().Duels == 1, kind == era.Resume)
			w.runUntil(func() bool { return w.Sealed() > last })
			w.restart()
			old, _ := w.follower.LastOf(21)
			next, _ := w.follower.LastOf(last + 1)
			expect(t, "the period that the act ended", old.Number, last)
			expect(t, "its signing id", old.Chain, before)
			expect(t, "the next one's", next.Chain, w.SigningID())
		}
	}
}

func TestAChainMovesToALongWindowAndBack(t *testing.T) {
	w := newWorld(t, func(g *genesis.Genesis) { g.Devnet = true })
	short, long := w.Terms(), w.Terms()
	long = long.WithWindow(700, 7)
	long.Game.MinBond = long.Game.BondFor(w.InUse(), 0)
	for i, terms := range []genesis.Terms{long, short} {
		pause := w.height + 2*w.game.Params().Window + 7
		w.block(w.decree(Decree{Serial: w.Decrees(), Action: ScheduleAmendment, Amendment: Amendment{Height: pause, Terms: terms}}, 7))
		w.runUntil(func() bool { return w.height == pause-40 })
		w.sealSome(Records{}, 2)
		w.block(w.chunk(0, testFrame(100, 1, 1)))
		w.runUntil(func() bool { return w.height >= pause })
		expect(t, "the last batch that can be backed in the pause", w.game.Sealed(), w.Sealed())
		for w.Terms() != terms {
			next := w.game.Next()
			w.block(w.back(carol, w.game.Params().MinBond, next, merkle.Hash{byte(i)}))
			w.runUntil(func() bool { return w.Final().Batch == next })
			w.restart()
		}
	}
}

func TestAPeriodWeighsAsMuchAsItsBatches(t *testing.T) { // R12
	w := newWorld(t, longWindow)
	for range 25 {
		w.block(w.sized(400_000), w.sized(400_000), w.sized(400_000), w.sized(400_000))
		w.runUntil(func() bool { return w.OpenFrames() == 0 })
	}
	w.restart()
	weight, limit := w.follower.Backlog()
	expect(t, "the weight", weight, 25*1_600_000/uint64(w.Limits().BlockBytes))
	expect(t, "the limit", limit, 2100+2*300)
	expect(t, "the first period's share", w.weights.sealed[0], 4*w.weights.sealed[1])
}

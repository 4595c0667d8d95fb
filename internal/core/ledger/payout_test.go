package ledger

import (
	"slices"
	"testing"

	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

func TestEachWithdrawalIsPaidOnceAndInOrder(t *testing.T) { // fault B1
	w, store := newWorld(t), outbox(1, 2, 4)
	w.finalize(store.Root())
	w.rejects(ErrGap, w.sign(pauper, payout(store, 1, 2)))
	w.block(w.sign(pauper, payout(store, 0, 2)))
	w.refuses(ErrStale, w.sign(bob, payout(store, 0, 2)))
	for _, shift := range []uint64{1, 2, 1 << state.RegionBits, 1 << state.Depth, 1 << 63} {
		moved := payout(store, 1, 1)
		moved.First += shift
		w.refuses(ErrProof, w.sign(pauper, moved))
	}

	// A later root has cleared a paid cell and added a withdrawal.
	later := outbox(1, 2, 4, 8)
	later.Set(state.Outbox, &state.Cell{})
	w.finalize(later.Root())
	w.refuses(ErrNotFinal, w.sign(pauper, payout(store, 2, 1)))
	w.refuses(ErrStale, w.sign(pauper, payout(later, 1, 1)))
	expect(t, "payments", len(w.block(w.sign(pauper, payout(later, 0, 4))).Payments), 2)
	expect(t, "received", w.Balance(addressOf(pauper), teu), 15)
	expect(t, "the cursor in the next frame", w.block(w.chunk(0, testFrame(9, 0, 0))).Frames[0].Paid, 4)
}

func TestMisshapenPayoutsAreRefused(t *testing.T) { // fault B2
	w, store := newWorld(t), outbox(1, 2, 4)
	w.finalize(store.Root())
	edited := func(edit func(*Payout)) []byte {
		b := payout(store, 0, 1)
		edit(b)
		return w.sign(pauper, b)
	}
	w.refuses(ErrProof, edited(func(b *Payout) { b.Proof = b.Proof[1:] }))
	w.refuses(ErrProof, edited(func(b *Payout) { b.Proof = append(b.Proof, merkle.Hash{}) }))
	w.refuses(ErrProof, edited(func(b *Payout) { b.Cells[0][32]++ }))
	w.refuses(ErrProof, edited(func(b *Payout) { // an inner node as a leaf
		leaf := b.Cells[0].Leaf()
		b.Cells[0], b.Proof = state.Cell(append(leaf[:], b.Proof[0][:]...)), b.Proof[1:]
	}))
	w.refuses(ErrMalformed, edited(func(b *Payout) { b.Cells = nil }))
	w.refuses(ErrMalformed, w.sign(pauper, payout(store, 0, 4))) // a true proof of an empty fourth cell
	w.refuses(ErrTooLarge, w.sign(pauper, payout(store, 0, MaxPayoutCells+1)))
}

func TestOnlyTheFinalRootPays(t *testing.T) { // fault B3
	w, store := newWorld(t), outbox(5)
	zero := payout(store, 0, 1)
	zero.Root = merkle.Hash{}
	check := func() {
		t.Helper()
		w.restart()
		for _, s := range []*State{w.State, w.follower} {
			on := &world{TB: t, State: s, pool: NewPool(s)}
			on.refuses(ErrProof, w.sign(pauper, zero))
			on.refuses(ErrNotFinal, w.sign(pauper, payout(store, 0, 1)))
		}
		w.pool = NewPool(w.State)
	}
	check()
	w.block(w.back(alice, w.genesis.Game.MinBond, w.seal().Number, store.Root()))
	closes := w.height + w.genesis.Game.Window
	w.runUntil(func() bool { return w.height == closes-1 })
	check()
	w.block()
	expect(t, "payments", len(w.block(w.sign(pauper, payout(store, 0, 1))).Payments), 1)
}

func TestAWrongFinalRootCannotOverdrawEscrowOrBlockTheQueue(t *testing.T) { // fault B4
	w, store := newWorld(t), outbox(opening-1, 2, 3, 3, 3, 1, 1)
	alien := *store.Get(state.Outbox + 4)
	alien[40] = 63 // an asset that does not exist
	store.Set(state.Outbox+2, &state.Cell{})
	store.Set(state.Outbox+3, &state.Cell{63: 1})
	store.Set(state.Outbox+4, &alien)
	w.finalize(store.Root())
	var void []bool
	for _, payment := range w.block(w.sign(pauper, payout(store, 0, 7))).Payments {
		void = append(void, payment.Void)
	}
	if want := []bool{false, true, true, true, true, false, true}; !slices.Equal(void, want) {
		t.Errorf("void = %v, want %v", void, want)
	}
	expect(t, "escrow", w.Escrows()[teu], Escrow{Deposited: opening, Paid: opening})
	expect(t, "cursor", w.Paid(), 7)
}

func TestShortPayoutsCannotCrowdOutLongOnes(t *testing.T) {
	w, store := newWorld(t), outbox(slices.Repeat([]uint64{1}, 900)...)
	w.finalize(store.Root())
	for first := range uint64(MaxPooledPayouts) {
		w.submit(w.sign(bob, payout(store, 2*first, 1)))
	}
	e := w.block(w.sign(pauper, payout(store, 0, 512)), w.sign(pauper, payout(store, 512, 388)))
	expect(t, "transactions", len(e.Txs), 2)
	expect(t, "cursor", w.Paid(), 900)
}

func TestTheFinalRootHasAProof(t *testing.T) {
	w := newWorld(t)
	w.finalize(merkle.Hash{7})
	proof := w.ProveFinal()
	expect(t, "final", proof.Final, Final{Batch: 1, Root: merkle.Hash{7}, SealedAt: 15, Posted: 1})
	expect(t, "the true proof", proof.Verify(w.Hash()), true)
	proof.Root[0]++
	expect(t, "a proof of another root", proof.Verify(w.Hash()), false)
}

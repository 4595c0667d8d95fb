package ledger

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

func withReferences(g *genesis.Genesis) { g.Limits.ChunkBytes = 4 << 20 }

func (w *world) receipts(of Summary, height uint64, validators ...uint8) (receipts []Receipt) {
	for _, n := range validators {
		receipts = append(receipts, of.Receipt(keyOf(n), w.SigningID(), n, height))
	}
	return receipts
}

func (w *world) reference(d *Data) []byte {
	return d.Sign(operator, w.SigningID()).Reference(w.receipts(d.Summary, w.height, 0, 2, 3, 5, 6))
}

func TestAReferenceDoesWhatItsWholeChunkWould(t *testing.T) {
	whole, named := newWorld(t, withReferences), newWorld(t, withReferences)
	for block := range 20 {
		inbox := whole.sign(alice, deposits(uint64(block), 2))
		chunks, references, data := [][]byte{inbox}, [][]byte{inbox}, []*Data(nil)
		for i := range block % 4 {
			c := whole.next(uint64(2*block-i), slices.Repeat([][]byte{testFrame(3000+block, 2, 9)}, i)...)
			chunks, references, data = append(chunks, whole.sign(operator, c)), append(references, named.reference(c.Data())), append(data, c.Data())
		}
		if err := named.Validate(references); err != nil {
			t.Fatalf("a vote needs no bytes, yet: %v", err)
		}
		want := whole.apply(chunks...)
		got, err := named.Apply(references, data...)
		if err != nil {
			t.Fatal(err)
		}
		expect(t, "the state", named.Hash(), whole.Hash())
		expect(t, "the same leaves", slices.Equal(got.Leaves, want.Leaves), true)
		for i, tx := range got.Txs {
			expect(t, "a transaction's id", tx.ID, want.Txs[i].ID)
		}
	}
}

func TestAReferenceNeedsAQuorumsReceiptsForItsVerySummary(t *testing.T) {
	w := newWorld(t, withReferences)
	w.runUntil(func() bool { return w.height == 40 })
	d := w.next(0, testFrame(500, 3, 7)).Data()
	label, good := d.Sign(operator, w.id), w.receipts(d.Summary, 40, 0, 1, 2, 3, 4)

	w.rejects(ErrQuorum, label.Reference(good[:4]))
	w.rejects(ErrQuorum, label.Reference(w.receipts(d.Summary, 40, 0, 1, 2, 3, 4, 5)))
	w.rejects(ErrMalformed, label.Reference(w.receipts(d.Summary, 40, 0, 1, 2, 3, 3)))
	w.rejects(ErrSignature, label.Reference(w.receipts(d.Summary, 40, 0, 1, 2, 3, 7)))
	w.rejects(ErrQuorum, label.Reference(append(w.receipts(d.Summary, 40-ReceiptBlocks, 0), good[1:]...)))
	w.rejects(ErrQuorum, label.Reference(append(w.receipts(d.Summary, 41, 0), good[1:]...)))
	w.rejects(ErrNotOperator, d.Sign(alice, w.id).Reference(good))
	w.rejects(ErrStale, label.Reference(good), label.Reference(good))
	raw := label.Reference(good)
	for i := range raw {
		changed := bytes.Clone(raw)
		changed[i] ^= 1
		if w.Validate([][]byte{changed}) == nil {
			t.Errorf("byte %d of a reference can be changed", i)
		}
	}
	expect(t, "the pool's answer", Code(w.offer(raw)), "malformed")
	if err := w.Validate([][]byte{label.Reference(w.receipts(d.Summary, 41-ReceiptBlocks, 0, 1, 2, 3, 4))}); err != nil {
		t.Errorf("receipts in their last block: %v", err)
	}

	rival := (&Chunk{Number: 1, Frames: [][]byte{testFrame(500, 3, 8)}}).Data()
	for _, data := range [][]*Data{nil, {nil}, {rival}} {
		if _, err := w.Apply([][]byte{raw}, data...); !errors.Is(err, ErrNoData) || w.height != 40 {
			t.Errorf("Apply without the chunk = %v, at block %d", err, w.height)
		}
	}
}

// The operator's signature covers only the hash. So two faulty validators can sign for it under a header that fits the ledger.
func TestAProposerCannotMoveAChunkThatVotersHaveNotSeen(t *testing.T) {
	w := newWorld(t, withReferences)
	w.runUntil(func() bool { return w.height == 3 })
	first := w.next(0, testFrame(500, 3, 7), testFrame(600, 3, 7)).Data()
	second := w.next(0, testFrame(700, 3, 7)).Data()
	moved, marked := second.Summary, first.Summary
	moved.Number, moved.Prev, marked.Inbox = first.Number, first.Prev, 1
	for forged, genuine := range map[Summary]*Data{moved: second, marked: first} {
		label := genuine.Sign(operator, w.id)
		label.Summary = forged
		w.rejects(ErrSignature, label.Reference(append(w.receipts(genuine.Summary, 3, 0, 1, 2), w.receipts(forged, 3, 5, 6)...)))
		w.rejects(ErrMalformed, label.Reference(w.receipts(forged, 3, 5, 5, 5, 6, 6)))
		if _, err := forged.Open(slices.Concat(genuine.Pieces()...)); !errors.Is(err, ErrMalformed) {
			t.Errorf("an honest validator that is sent those bytes gets %v, and would sign", err)
		}
	}
	frames := first.Pieces()
	if _, err := first.Open(slices.Concat(frames[1], frames[0])); !errors.Is(err, ErrMalformed) {
		t.Errorf("frames in another order, with the same totals: %v", err)
	}
	whole := slices.Concat(frames...)
	for i := range whole { // so its marks too
		whole[i] ^= 1
		if _, err := first.Open(whole); err == nil {
			t.Errorf("byte %d of a chunk can be changed", i)
		}
		whole[i] ^= 1
	}
}

func TestNamedBytesCountTowardsTheBlock(t *testing.T) {
	w := newWorld(t, withReferences)
	frames := slices.Repeat([][]byte{testFrame(frame.MaxFrameSize, 1, 1)}, 255)
	var raws [][]byte
	var txs []*Tx
	for range 8 { // of nearly 4 MiB, where a block has 20
		raws = append(raws, w.reference(w.next(0, frames...).Data()))
		tx, err := w.Decode(raws[len(raws)-1])
		if err != nil {
			t.Fatal(err)
		}
		txs = append(txs, tx)
	}
	w.rejects(ErrBlockFull, raws...)
	expect(t, "chunks in a block", len(w.pool.Build(txs...)), 5)
	w.rejects(ErrTooLarge, w.reference((&Chunk{Number: 1, Frames: append(frames, frames[:1]...)}).Data()))
}

func TestADecreeTurnsReferencesOnForGood(t *testing.T) {
	w := newWorld(t, floorless)
	d := w.next(0, testFrame(500, 3, 7)).Data()
	w.rejects(ErrMalformed, w.reference(d))

	terms := w.Terms()
	terms.Limits.ChunkBytes = 1 << 20
	w.block(w.amend(Amendment{Height: 1 + 2*w.genesis.Game.Window, Terms: terms}))
	w.runUntil(func() bool { return w.Limits().References() })
	w.restart()
	block := [][]byte{w.reference(d)}
	for _, s := range []*State{w.State, w.follower} {
		if _, err := s.Apply(block, d); err != nil {
			t.Fatal(err)
		}
	}
	expect(t, "the follower's state", w.follower.Hash(), w.Hash())
	if err := w.CheckAmendment(Amendment{Terms: w.genesis.Terms()}); !errors.Is(err, ErrTerms) {
		t.Errorf("turning references off again = %v", err)
	}
	terms.Limits.BlockBytes, terms.Limits.GameLane.Bytes = 100<<20, 30<<20
	if err := w.CheckAmendment(Amendment{Terms: terms}); !errors.Is(err, ErrTerms) {
		t.Errorf("a game's lane larger than a block can carry = %v", err)
	}
}

// FuzzOpen checks that only a chunk's own bytes pass for it.
func FuzzOpen(f *testing.F) {
	frames := [][]byte{testFrame(40, 1, 2), testFrame(frame.PageSize+1, 2, 3)}
	summary, joined := (&Chunk{Number: 1, Frames: frames}).Data().Summary, slices.Concat(frames...)
	for _, seed := range [][]byte{joined, joined[:40], joined[1:], slices.Concat(frames[1], frames[0]), slices.Concat(joined, testFrame(8, 0, 0))} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := summary.Open(data); (err == nil) != bytes.Equal(data, joined) {
			t.Errorf("Open = %v", err)
		}
	})
}

// FuzzReference checks that a reference has one encoding.
func FuzzReference(f *testing.F) {
	w := newWorld(f, withReferences)
	f.Add(w.reference(w.next(0, testFrame(40, 1, 2)).Data())[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		raw := append([]byte{byte(KindReference)}, data...)
		if tx, err := w.Decode(raw); err == nil && !bytes.Equal(References([][]byte{raw})[0].Reference(tx.reference.receipts), raw) {
			t.Error("a reference has two encodings")
		}
	})
}

func BenchmarkDecodeReference(b *testing.B) {
	w := newWorld(b, withReferences)
	raw := w.reference(w.next(0, testFrame(40, 1, 2)).Data())
	for b.Loop() {
		if _, err := w.Decode(raw); err != nil {
			b.Fatal(err)
		}
	}
}

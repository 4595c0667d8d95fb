package ledger

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
)

func TestNoRootCountsUntilItsDataIsSealedAndFixed(t *testing.T) { // fault G9
	w := newWorld(t)
	one, two, three := w.chunk(0, testFrame(3000, 2, 2)), w.chunk(0, testFrame(50, 1, 1)), w.chunk(0, testFrame(60, 1, 1))
	backing := w.back(alice, w.genesis.Game.MinBond, 1, merkle.Hash{1})
	w.rejects(ErrGap, one, three)
	w.rejects(ErrStale, one, one)
	w.refuses(game.ErrBatch, backing)

	leaves := w.block(three, one, one).Leaves
	expect(t, "frames while a chunk is missing", len(leaves), 1)
	w.refuses(ErrStale, one)
	w.refuses(game.ErrBatch, backing)
	leaves = append(leaves, w.block(two).Leaves...)
	w.runUntil(func() bool { return w.Sealed() == 1 })
	want := Batch{Number: 1, Frames: merkle.Root(leaves), Count: 3, Height: 15, Posted: 4, Chain: w.id, Image: oldImage}

	w.refuses(ErrStale, w.sign(operator, &Chunk{Number: 1, Frames: [][]byte{testFrame(70, 1, 1)}}))
	w.block(backing, w.chunk(0, testFrame(80, 1, 1)))
	got, _ := w.Batch(1)
	expect(t, "the batch", got, want)
}

func TestOnlyNewDataSealsABatch(t *testing.T) {
	w := newWorld(t)
	w.block(w.chunk(0))
	w.runUntil(func() bool { return w.height == 50 })
	expect(t, "batches", w.Sealed(), 0)
	expect(t, "sealed at", w.seal().Height, 60)
}

func TestBadChunksAreRefusedByName(t *testing.T) { // fault V4
	w := newWorld(t)
	first := func(frames ...[]byte) []byte { return w.sign(operator, &Chunk{Number: 1, Frames: frames}) }
	w.refuses(ErrNotOperator, w.sign(alice, &Chunk{Number: 1}))
	w.refuses(ErrBrokenLink, w.sign(operator, &Chunk{Number: 1, Prev: merkle.Hash{1}}))
	w.refuses(ErrGap, w.sign(operator, &Chunk{Number: MaxPooledChunks + 1}))
	w.refuses(ErrMalformed, first(testFrame(100, 1, 1)[:99]))
	w.refuses(ErrMalformed, first([]byte{1, 2, 3}))
	w.refuses(ErrMalformed, first(testFrame(frame.MaxFrameSize+1, 1, 1)))
	w.refuses(ErrMalformed, first(testFrame(100, frame.MaxSignatures+1, 1)))
	w.refuses(ErrMalformed, first(testFrame(100, 1, frame.MaxFrameWork+1)))
	w.refuses(ErrTooLarge, first(slices.Repeat([][]byte{testFrame(8, 0, 0)}, 60_000)...))
	w.refuses(ErrTooLarge, first(slices.Repeat([][]byte{testFrame(8, 1, frame.MaxFrameWork)}, 1000)...))
	w.refuses(ErrTooLarge, first(slices.Repeat([][]byte{testFrame(frame.MaxFrameSize, 1, 1)}, 32)...))
}

func TestAProposalCannotBorrowAPooledSignature(t *testing.T) {
	w := newWorld(t)
	raw := w.chunk(0, testFrame(1500, 1, 1), testFrame(20, 1, 1))
	w.submit(raw)
	for i := range raw {
		forged := bytes.Clone(raw)
		if forged[i] ^= 1; w.Validate([][]byte{forged}) == nil {
			t.Fatalf("a chunk with byte %d changed is valid", i)
		}
	}
}

func TestHeavyChunksAreSpreadOverBlocks(t *testing.T) {
	for name, frames := range map[string][][]byte{
		"frames":     slices.Repeat([][]byte{testFrame(8, 0, 0)}, 9000),
		"signatures": slices.Repeat([][]byte{testFrame(8, frame.MaxSignatures, 0)}, 1100),
		"work":       slices.Repeat([][]byte{testFrame(8, 0, frame.MaxFrameWork)}, int(newWorld(t, floorless).Limits().BlockWork/2/frame.MaxFrameWork)+1),
	} {
		w := newWorld(t, floorless)
		one, two := w.chunk(0, frames...), w.chunk(0, frames...)
		w.rejects(ErrBlockFull, one, two)
		expect(t, name+": chunks in the first block", len(w.block(one, two).Chunks), 1)
		expect(t, name+": chunks in the second", len(w.block().Chunks), 1)
	}
}

func TestAMarkerPlacesEachItemOnce(t *testing.T) { // fault B4
	placeEachItemOnce(t, newWorld(t, onEdition3), 1<<63)
	placeEachItemOnce(t, newWorld(t), Stamp{Basis: 3, Lead: 1}.Marker(1<<63))
}

func placeEachItemOnce(t *testing.T, w *world, pastTheEnd uint64) {
	e := w.block(w.sign(alice, deposits(0, 3)), w.chunk(3))
	expect(t, "frames for items of the same block", len(e.Frames), 0)
	expect(t, "escrow", w.Escrows()[teu], Escrow{Held: opening + 15, Deposited: opening + 15})

	e = w.block(w.chunk(2, testFrame(frame.DepositSize, 0, 0)))
	expect(t, "the chunk's frames", [2]int{e.Chunks[0].Start, e.Chunks[0].End}, [2]int{2, 3})
	expect(t, "the kind of the operator's frame", e.Frames[2].Kind, frame.Sequenced)
	var item frame.DepositItem
	item.Decode(e.Frames[0].Bytes)
	expect(t, "the deposit", item, frame.DepositItem{Account: 7, Refund: addressOf(alice), Asset: teu, Amount: 5})

	expect(t, "frames for a stale marker", len(w.block(w.chunk(2), w.chunk(1)).Frames), 0)
	expect(t, "frames for a marker past the end", len(w.block(w.chunk(pastTheEnd)).Frames), 1)
	w.block(w.sign(alice, deposits(1, 1)))
	expect(t, "frames for an item that no marker has seen", len(w.block().Frames), 0)
}

func TestASilentOperatorDelaysAnItemByThirtyBlocks(t *testing.T) {
	w := newWorld(t)
	arrived := w.block(w.sign(alice, w.forced(0, 1))).Height
	w.runUntil(func() bool { return w.InboxPlaced() == 1 })
	expect(t, "placed at", w.height, arrived+30)
}

// The harness checks each deadline and each cap after every block.
func TestAFullInboxIsOnTimeInFullBlocks(t *testing.T) {
	w := newWorld(t)
	heaviest := slices.Repeat([][]byte{testFrame(8, 1, frame.MaxFrameWork)}, int(ChunkLimit(w.genesis.Limits).Work/frame.MaxFrameWork))
	const blocks = 70
	for n := range uint64(blocks) {
		marker := uint64(0)
		if n == 40 {
			marker = w.InboxAdded() // thirty blocks' worth at once
		}
		full := []*Inbox{deposits(n, 1024), w.forced(n, 64)}[n%3%2]
		w.rejects(ErrBlockFull, w.sign(alice, full), w.sign(bob, deposits(0, 1)))
		e := w.block(w.sign(alice, full), w.chunk(marker, heaviest...), w.chunk(0, heaviest[:42]...))
		if len(e.Chunks) == 0 || len(e.Inbox) == 0 {
			t.Fatalf("block %d took %d chunks and %d items", e.Height, len(e.Chunks), len(e.Inbox))
		}
	}
	w.restart()
	w.runUntil(func() bool { return w.InboxPlaced() == w.InboxAdded() })
}

func TestBadInboxTransactionsAreRefusedByName(t *testing.T) {
	w := newWorld(t)
	w.refuses(ErrMalformed, w.sign(alice, &Inbox{}))
	w.refuses(ErrMalformed, w.sign(alice, &Inbox{Deposits: []Deposit{{Asset: 2, Amount: 1}}}))
	w.refuses(ErrMalformed, w.sign(alice, &Inbox{Deposits: []Deposit{{}}}))
	w.refuses(ErrMalformed, w.sign(alice, &Inbox{Forced: [][]byte{make([]byte, 100)}}))
	w.refuses(ErrTooLarge, w.sign(alice, deposits(0, 1025)))
	w.refuses(ErrTooLarge, w.sign(alice, w.forced(0, 65)))
	w.refuses(ErrFunds, w.sign(pauper, w.forced(0, 1)))
}

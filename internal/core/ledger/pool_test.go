package ledger

import (
	"errors"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// smallBlocks keeps the tests that fill blocks quick.
func smallBlocks(g *genesis.Genesis) {
	l := &g.Limits
	g.Game.Tables.Moves, g.Game.Tables.Seats, g.Game.Tables.Backings = 400, 20, 40
	l.GameLane.Bytes, l.ChunkBytes, l.Floor = 2<<20, 0, genesis.Floor{}
	l.TxBytes, l.DataLane.Bytes, l.OrdinaryLane.Bytes, l.BlockBytes = 64<<10, 1<<20, 1<<20, 4<<20
}

func TestBlocksStopExactlyAtTheByteCap(t *testing.T) { // fault C3
	for over, carried := range map[int]int{-1: 0, 0: 0, 1: 1} {
		w := newWorld(t, smallBlocks)
		var raws [][]byte
		for range 63 {
			raws = append(raws, w.sized(64<<10))
		}
		raws = append(raws, w.sized(32<<10), w.sized(32<<10+over))
		if carried > 0 {
			w.rejects(ErrTooLarge, raws...)
		}
		expect(t, "chunks in the first block", len(w.block(raws...).Chunks), 65-carried)
		expect(t, "chunks carried over", len(w.block().Chunks), carried)
	}
}

func TestBlocksStopAtTheSlotCap(t *testing.T) {
	w := newWorld(t)
	var raws [][]byte
	for range 301 {
		raws = append(raws, w.chunk(0))
	}
	w.rejects(ErrTooLarge, raws...)
	expect(t, "chunks", len(w.block(raws...).Chunks), 300)
}

// fillUp offers transactions until one is refused, which must be for lack of room.
func (w *world) fillUp(next func(n uint64) []byte) (taken int) {
	w.Helper()
	for ; ; taken++ {
		if err := w.offer(next(uint64(taken))); errors.Is(err, ErrPoolFull) {
			return taken
		} else if err != nil {
			w.Fatal(err)
		}
	}
}

func TestAFullPoolSaysSoAndEachLaneKeepsItsShare(t *testing.T) { // fault C4
	w := newWorld(t, smallBlocks)
	batch := w.seal().Number
	const chunks = 100
	for range chunks {
		w.submit(w.sized(16 << 10))
	}
	sends := w.fillUp(func(n uint64) []byte { return w.sign(alice, &Send{Sequence: n, To: addressOf(bob), Amount: 1}) })
	w.submit(w.sign(carol, &Send{To: addressOf(bob), Amount: 1}))
	for tag := range uint32(250) {
		entries := []game.Entry{{Batch: batch, Parent: w.Final().Root, Root: merkle.Hash{1}}}
		w.submit(w.sign(bob, &Play{&game.Back{Tag: tag, Amount: w.genesis.Game.MinBond, Entries: entries, Until: w.until()}}))
	}
	expect(t, "waiting", w.pool.Len(), [Lanes]int{250, 0, sends + 1})

	e := w.block()
	expect(t, "slots", [Lanes]int{e.Lanes[GameLane].Slots, e.Lanes[DataLane].Slots, e.Lanes[OrdinaryLane].Slots}, [Lanes]int{200, 48, 52})
	expect(t, "sends of the quiet signer", w.Sequence(addressOf(carol)), 1)

	w.runUntil(func() bool { return w.pool.Len() == [Lanes]int{} && len(w.waiting) == 0 })
	last, _ := w.LastChunk()
	expect(t, "chunks posted", int(last), 1+chunks)
	expect(t, "sends made", int(w.Sequence(addressOf(alice))), sends)
	expect(t, "decoded transactions still held", len(w.pooled), 0)
}

func TestOneSequenceNumberHoldsOneTransaction(t *testing.T) {
	w := newWorld(t)
	w.submit(w.sign(alice, &Send{To: addressOf(bob), Amount: 1}))
	if err := w.offer(w.sign(alice, deposits(0, 1))); !errors.Is(err, ErrConflict) {
		t.Errorf("Add = %v, want %v", err, ErrConflict)
	}
}

func TestSkipKeepsATransactionForLater(t *testing.T) {
	w := newWorld(t)
	w.pool.Skip = func(tx *Tx) bool { return tx.Signer == addressOf(alice) }
	expect(t, "transactions", len(w.block(w.sign(alice, deposits(0, 1)), w.chunk(0)).Txs), 1)
	w.pool.Skip = nil
	expect(t, "items", len(w.block().Inbox), 1)
}

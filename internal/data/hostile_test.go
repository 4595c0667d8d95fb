package data

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Consensus needs the store's lock for every block. The operator fills the room with a run that leads
// nowhere, and a faulty peer reports thousands of chunks that follow it. None may cost a walk down the run.
func TestALongRunThatLeadsNowhereIsWalkedOnce(t *testing.T) { // assumption A2
	w := newWorld(t)
	last := chunk{Number: 1, Hash: merkle.Hash{1}}
	for last.Number < ledger.MaxPooledChunks-1 {
		last = w.after(last, 0, 0)
		e := w.entry(last.Label) // as Put does, without the disk
		w.charge(e)
		w.hold(e, last.data)
	}
	w.put(w.after(chunk{}, chunkFrames, 1))
	for rival := range uint64(maxReported) {
		summary := (&ledger.Chunk{Number: last.Number + 1, Prev: last.Hash, Inbox: rival}).Data().Summary
		w.setReceipt(w.entry(ledger.Label{Summary: summary, Signer: last.Signer}), 6, new(receipt))
	}
	began := time.Now()
	_, found, _ := w.NextFetch(6, time.Now())
	t.Log("held the lock for", time.Since(began))
	require.False(t, found)
	require.Len(t, w.linked, ledger.MaxPooledChunks-2, "each of the run is judged once, and remembered")
}

func TestAChunkFollowsOnceTheGapBeforeItIsFilled(t *testing.T) {
	w := newWorld(t)
	first := w.first(1)
	second := w.after(first, 1, 2)
	third := w.after(second, 1, 3)
	w.put(second)
	require.False(t, w.follows(third.Summary))
	w.put(first)
	require.True(t, w.follows(third.Summary))
	w.blocks(ledger.ReceiptBlocks + 1)
	require.False(t, w.follows(third.Summary), "the run has been dropped")
}

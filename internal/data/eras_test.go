package data

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
)

func keysOf(numbers ...int) (keys []ed25519.PrivateKey) {
	for _, n := range numbers {
		keys = append(keys, keyOf(n))
	}
	return keys
}

// act applies the block of an act that leaves these validators, each of whom votes, as do the founders.
func (w *world) act(kind era.Kind, members ...int) {
	run, err := w.state.DraftAct(kind, w.state.Era().Number+1, merkle.Hash{}, merkle.Hash{1}, nil)
	require.NoError(w.t, err)
	last, voters := &run[len(run)-1], keysOf(0, 1, 2, 3, 4, 5, 6)
	last.Validators = eratest.SetOf(keysOf(members...)...)
	for _, n := range members {
		if n >= validators {
			voters = append(voters, keyOf(n))
		}
	}
	*last = eratest.Voted(*last, voters...)
	w.block(ledger.ActTx(run))
}

func TestAChunkThatWaitsAtAChangeOfValidatorsIsPostedWithTheNewOnesReceipts(t *testing.T) {
	w := newWorld(t)
	w.block()
	c := w.first(1)
	w.put(c)
	w.hear(c, 1, 2, 3, 4)
	require.Len(t, w.ready(), 1)

	members := []int{1, 2, 3, 4, 7, 6, 0}
	w.act(era.Resume, members...)
	require.Empty(t, w.ready(), "the old receipts name other places")
	notes, _ := w.Notes()
	require.EqualValues(t, 6, notes[0].Receipt.Validator)
	for place, n := range members[1:5] {
		w.Hear(Note{c.Label, c.Receipt(keyOf(n), w.state.SigningID(), uint8(place+1), w.state.Height())})
	}
	references := w.Ready(nobody, time.Now())
	require.Len(t, references, 1)
	w.block(references...)
}

func TestANodeThatHasLeftTheValidatorsKeepsChunksAndSignsForNone(t *testing.T) {
	w := newWorld(t)
	w.block()
	c := w.first(1)
	w.put(c)
	w.act(era.Resume, 7, 1, 2, 3, 4, 5, 6)
	next := w.after(c, 1, 2)
	w.put(next)
	w.block()
	require.True(t, w.onDisk(c) && w.onDisk(next))
	require.False(t, w.promised(c) || w.promised(next))
	w.blocks(ledger.ReceiptBlocks)
	require.False(t, w.onDisk(c) || w.onDisk(next))
}

func TestARestoreDropsTheChunksThatWait(t *testing.T) {
	w := newWorld(t)
	w.block()
	c := w.first(1)
	w.put(c)
	w.act(era.Restore, 0, 1, 2, 3, 4, 5, 6)
	require.False(t, w.onDisk(c))
	require.Equal(t, ledger.Code(ledger.ErrSignature), w.Offer([]ledger.Label{c.Label}, time.Now())[0].Code)
}

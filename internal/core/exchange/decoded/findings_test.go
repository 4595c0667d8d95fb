package decoded_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
)

func TestADecoderChecksTheKeysThatAFramePaysFor(t *testing.T) {
	const height = 5
	good, smallOrder := [32]byte(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)), [32]byte{1}
	keys := [][32]byte{good, good, smallOrder, good, good}
	var ops []frame.Op
	for _, key := range keys {
		ops = append(ops, frame.Op{Kind: frame.OpenAccount, PublicKey: key})
	}
	expired, live := frame.AppendExpiringBody(nil, 0, 0, height-1, ops[:1]), frame.AppendExpiringBody(nil, 0, 1, height, ops[1:])
	var f decoded.Frame
	f.Decode(&frame.Placed{Height: height, Bytes: workload.ForgeFrame([][]byte{expired, live}, 3*exchange.KeyWork)}, true)

	for n := range keys {
		usable, known := f.UsableKey(uint32(n), &keys[n])
		require.Equal(t, slices.Contains([]int{1, 2, 3}, n), known, "operation %d", n)
		require.Equal(t, known && keys[n] == good, usable, "operation %d", n)
	}
	_, known := f.UsableKey(1, &smallOrder)
	require.False(t, known, "a verdict is for one key only")

	f.Decode(&frame.Placed{Kind: frame.Deposit}, true)
	_, known = f.UsableKey(1, &good)
	require.False(t, known, "and for one frame")
}

func TestADecoderHashesTheReferencesThatAFramePaysFor(t *testing.T) {
	ops := []frame.Op{{Kind: frame.Transfer, Amount: 1, Reference: frame.NewReference("A-1")}, {Kind: frame.Transfer, Amount: 1, Reference: frame.NewReference("A-2")}}
	var f decoded.Frame
	f.Decode(&frame.Placed{Bytes: workload.ForgeFrame([][]byte{frame.AppendBody(nil, 0, 0, ops)}, exchange.ReferenceWork)}, true)
	for n := range uint32(2) {
		for k := range ops {
			_, _, found := f.Name(n, &ops[k].Reference)
			require.Equal(t, n == 0 && k == 0, found, "reference %d at operation %d", k, n)
		}
	}
}

func TestADecoderChecksTheKeysOfTransactionsThatAreInNoFrame(t *testing.T) {
	smallOrder := [32]byte{1}
	tx, err := frame.ParseBody(frame.AppendBody(nil, 0, 0, []frame.Op{{Kind: frame.OpenAccount, PublicKey: smallOrder}}))
	require.NoError(t, err)
	var f decoded.Frame
	f.DecodeTxs([]frame.Tx{tx})
	usable, known := f.UsableKey(0, &smallOrder)
	require.True(t, known && !usable)
}

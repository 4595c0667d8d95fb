package era_test

import (
	"bytes"
	"testing"

	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
	"github.com/tidewell/quayside/internal/core/merkle"
)

func TestAHeaderNeedsOverTwoThirdsOfItsErasValidators(t *testing.T) {
	e, tx := era.First(founded(6)), types.Tx("a transaction")
	for round := range int32(3) {
		h := eratest.Header(e, uint64(1+round*200), merkle.Hash{7}, tx)
		got, err := e.Header(eratest.Sign(h, round, pick(0, 1, 2, 4, 5)...))
		require.NoError(t, err)
		require.Equal(t, []any{uint64(h.Height), h.Time, merkle.Hash{7}, merkle.Hash(h.Hash()), round == 0}, []any{got.Height, got.Time, got.AppHash, got.Hash, got.Opens})
		require.True(t, got.Holds([][]byte{tx.Hash()}))
		require.False(t, got.Holds(nil))
	}
	h, other := eratest.Header(e, 7, merkle.Hash{}), eratest.Header(e, 7, merkle.Hash{})
	other.ChainID = "another"
	for name, encoded := range map[string][]byte{
		"two thirds":     eratest.Sign(h, 0, keys[:4]...),
		"one vote twice": eratest.Sign(h, 0, pick(0, 1, 2, 3, 3)...),
		"another chain":  eratest.Sign(other, 0, keys[:6]...),
		"nothing":        nil,
	} {
		_, err := e.Header(encoded)
		require.Error(t, err, name)
	}
}

// Whatever bytes pass must say what the validators signed. The seeds flip each byte.
func FuzzHeader(f *testing.F) {
	e := era.First(founded(1))
	honest := eratest.Sign(eratest.Header(e, 7, merkle.Hash{7}), 1, keys[0])
	want, err := e.Header(honest)
	require.NoError(f, err)
	for i := range honest {
		flipped := bytes.Clone(honest)
		flipped[i] ^= 1
		f.Add(flipped)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if got, err := e.Header(encoded); err == nil {
			require.Equal(t, want, got)
		}
	})
}

package frame_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
)

func readExtras(data []byte) (extras []uint32, edition uint32, ok bool) {
	var entries []frame.Entry
	r := frame.NewReader(frame.Sequenced, data)
	for tx := (frame.Entry{Extra: 9}); r.Next(&tx); {
		entries = append(entries, tx)
	}
	if !r.Done() {
		return nil, 0, false
	}
	r.ReadExtras(entries)
	for _, tx := range entries {
		extras = append(extras, tx.Extra)
	}
	return extras, r.Edition(), true
}

func TestAFrameDeclaresExtraWorkForAllItsTransactionsOrNone(t *testing.T) {
	tx := append(frame.AppendBody(nil, 1, 0, []frame.Op{{Kind: frame.CancelAll}}), make([]byte, frame.SignatureSize)...)
	bare := frame.AppendFrame(nil, [][]byte{tx, tx, tx}, &[32]byte{7}, 50)
	require.Equal(t, bare, frame.AppendDeclared(nil, bare, 50, []uint32{0, 0, 0}))
	for edition, want := range map[uint32][]uint32{0: {0, 0, 0}, 2: {8, 0, frame.TxWork}} {
		data := frame.AppendDeclared([]byte("before"), bare, 50, want)[6:]
		got, needs, ok := readExtras(data)
		require.True(t, ok)
		require.Equal(t, []any{want, edition, frame.S(bare)}, []any{got, needs, frame.S(data)})
	}
	for _, bad := range [][]uint32{{8}, {8, 8, 8, 8}, {0, 0, frame.TxWork + 1}} {
		require.False(t, frame.WellFormed(frame.Sequenced, frame.AppendDeclared(nil, bare, 50, bad)), "%v", bad)
	}
	zeros := frame.AppendDeclared(nil, bare, 50, []uint32{0, 0, 1})
	zeros[len(zeros)-frame.ScalarSize-1] = 0
	require.False(t, frame.WellFormed(frame.Sequenced, zeros))
	require.False(t, frame.WellFormed(frame.Forced, slices.Insert(tx, len(tx)-frame.ScalarSize, 1)), "a forced frame has none")
}

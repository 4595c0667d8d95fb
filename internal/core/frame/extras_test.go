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

func turnOf(data []byte) frame.Turn {
	r := frame.NewReader(frame.Sequenced, data)
	for r.Next(new(frame.Entry)) {
		continue
	}
	return r.Turn()
}

func TestATurnStandsBeforeTheExtras(t *testing.T) {
	tx := append(frame.AppendBody(nil, 1, 0, []frame.Op{{Kind: frame.CancelAll}}), make([]byte, frame.SignatureSize)...)
	bare := frame.AppendFrame(nil, [][]byte{tx, tx}, &[32]byte{7}, 50)
	for _, want := range [][]uint32{{0, 0}, {frame.TxWork, 8}} {
		for _, turn := range []frame.Turn{{Txs: 1}, {Txs: 2, Spare: frame.TxWork}} {
			data := frame.AppendTurn(nil, bare, 50, turn, want)
			got, needs, ok := readExtras(data)
			require.Equal(t, []any{true, want, uint32(2), turn}, []any{ok, got, needs, turnOf(data)})
			require.LessOrEqual(t, len(data), len(frame.AppendDeclared(nil, bare, 50, want))+frame.MaxTurnSize)
		}
	}
	for _, bad := range []frame.Turn{{Txs: 3}, {Txs: 1, Spare: frame.TxWork + 1}} {
		require.False(t, frame.WellFormed(frame.Sequenced, frame.AppendTurn(nil, bare, 50, bad, nil)), "%v", bad)
	}
}

func TestATransactionHasADeskOnlyIfAllItsOperationsShareOne(t *testing.T) {
	deskOf := func(ops ...frame.Op) frame.Desk {
		tx, err := frame.ParseBody(frame.AppendBody(nil, 1, 0, ops))
		require.NoError(t, err)
		return tx.Desk
	}
	order, cancel, pay := frame.Op{Kind: frame.PlaceOrder, Market: 300}, frame.Op{Kind: frame.Cancel, Market: 300}, frame.Op{Kind: frame.Transfer, Asset: 300}
	require.Equal(t, []any{true, uint16(300)}, []any{deskOf(cancel, order).IsMarket(), deskOf(cancel, order).Number()})
	require.Equal(t, []any{false, uint16(300)}, []any{deskOf(pay, pay).IsMarket(), deskOf(pay, pay).Number()})
	for _, ops := range [][]frame.Op{
		{order, pay, order}, {order, {Kind: frame.Cancel}}, {{Kind: frame.CancelAfter}, order},
		{{Kind: frame.Transfer, Reference: frame.NewReference("a")}, {Kind: frame.Transfer}},
	} {
		require.Equal(t, frame.NoDesk, deskOf(ops...), "%v", ops)
	}
}
